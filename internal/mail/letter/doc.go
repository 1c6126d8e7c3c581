// Package letter defines what a sender and a destination say to each other.
//
// A letter is an accepted message. Its number is the mark of the record that accepted it.
//
// A sender sends a [Request], and the destination an [Answer]. A request with no items is a question, which asks only for
// the era and the last. Each has a long form that v0.4 reads, and a short one for peers that have said Current.
// Unknown kinds of datagrams, items, reports and fields are skipped.
package letter

// Package copies has all that a log does with its friends.
//
//   - [Friends] has a session with each, and the list of them. It decides nothing about batches.
//   - The [Copier] decides who gets which batch, and knows how far each has come.
//   - The [Guard] decides whether the log is open. While it is behind, the guard runs a catchUp.
//
// The copier and the catch-up return their requests, so scripts can test them. Friends seals and sends those.
//
// A catch-up is in doubt if something Safe is missing, or if some friend cannot vouch for what it held, as when it admits
// a loss or is given up. The calls of [past.Evidence.Doubts] are the cases. The new term then begins a new era. With no
// doubt, nobody has seen the verdicts that lie past a hole, so they are ignored and their letters come again.
// A blind catch-up (blind.go) is a weaker case: mail may have passed with no record but on the lost disk.
//
// A friend that lies is limited by claim.go. It can claim a batch that the node lacks, which delays one start, but cannot
// make a sound node catch up or stop as a clone. It can misreport its clock, so that time spent switched off does not
// count, if no other friend has timed that. It cannot hide what another friend holds. Of a batch it learns the size, the
// timing, and which of the bodies that it relayed are in it.
package copies

// Package directory turns names into addresses and keys.
//
// Some nodes elect themselves landmarks, whose fields reach everyone. Every node widens its own small field until
// it reaches its nearest landmarks, its anchors, and gives them its record. Each landmark lists the nodes that it
// anchors on a page, and copies the other pages and records from landmarks near it. In a large network it copies only
// those of its own group of names. So a look-up goes no further than the nearest landmark of a group.
//
// A page has a line for each change in a node's listing. A landmark's book is its copies of all pages, with the records
// of the nodes on them. A node's anchors are the landmarks in reach whose pages list it, so a piece that is cut off needs
// nothing from outside. message.go lists the verbs. The bodies are encoded in record.go, page.go, news.go and poll.go,
// and the flags of a look-up's number are in answer.go.
//
// Records are signed, and the asker checks them. Hellos and pages are not. So a member that lies can make up landmarks, or
// list nodes wrongly or not at all. Wrong lines in a copy of a page last until that page's landmark rewrites it,
// as it does once the liar is revoked. Look-ups and pages do not go round a relay that drops them.
package directory

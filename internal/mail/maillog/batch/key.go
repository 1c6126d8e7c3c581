package batch

import "harborline.example/voltmesh/internal/mail/mark"

// A key orders marks as the log does. It is the mark itself, except on the own branch of a fork.

// The keys of a term's first branch are its places and firstBranch. Those of each further one are higher by branchSize.
const (
	firstBranch  = mark.MaxPlace / 2
	MostBranches = 128
	BranchSize   = firstBranch / MostBranches
)

// MarkOf returns the mark that has that key.
func MarkOf(key mark.Mark) mark.Mark {
	key.Place %= BranchSize
	return key
}

// OnOwnBranch reports whether a key is that of a mark on the own branch of some fork.
func OnOwnBranch(key mark.Mark) bool { return key.Place >= firstBranch }

// OnOneBranch reports whether two keys are of one term, and on the own branch of one fork or of none.
func OnOneBranch(a, b mark.Mark) bool {
	return a.Term == b.Term && a.Place/BranchSize == b.Place/BranchSize
}

// KeyOn returns the key of a mark on a branch, before which its term has so many.
func KeyOn(earlier uint64, m mark.Mark) mark.Mark {
	m.Place += firstBranch + earlier*BranchSize
	return m
}

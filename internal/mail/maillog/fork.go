package maillog

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A branch is what a node wrote on an old disk with no sign, beside what its term had already. It comes after that in the log.
type branch struct {
	term  mark.Term
	place uint64 // its first
	boots []uint32
}

// offABranch is among the boots of a branch that has parted from an earlier one. No boot is even.
const offABranch = 2

func (b branch) has(m mark.Mark) bool {
	return m.Term == b.term && b.place <= m.Place && m.Place < branchSize && slices.Contains(b.boots, m.Boot)
}

// The keys of a term's first branch are its places and firstBranch. Those of each further one are higher by branchSize.
const (
	firstBranch  = mark.MaxPlace / 2
	mostBranches = 128
	branchSize   = firstBranch / mostBranches
)

// branches are those of all terms, in the order in which they came to light.
type branches []branch

// index returns that of the branch on which a mark lies, or -1.
func (all branches) index(m mark.Mark) int {
	for i, b := range slices.Backward(all) {
		if b.has(m) {
			return i
		}
	}
	return -1
}

func (all branches) count(of mark.Term) (n uint64) {
	for _, b := range all {
		if b.term == of {
			n++
		}
	}
	return n
}

func (t *term) key(m mark.Mark) mark.Mark {
	if i := t.forks.index(m); i >= 0 {
		m.Place += firstBranch + t.forks[:i].count(m.Term)*branchSize
	}
	return m
}

// Key orders marks as the log does. It is the mark itself, except on the own branch of a fork.
func (l *Log) Key(m mark.Mark) mark.Mark { return l.state.term.key(m) }

// MarkOf undoes Key.
func MarkOf(key mark.Mark) mark.Mark {
	key.Place %= branchSize
	return key
}

// OnOwnBranch reports whether a key is that of a mark on the own branch of some fork.
func OnOwnBranch(key mark.Mark) bool { return key.Place >= firstBranch }

// OnOneBranch reports whether two keys are of one term, and on the own branch of one fork or of none.
func OnOneBranch(a, b mark.Mark) bool {
	return a.Term == b.Term && a.Place/branchSize == b.Place/branchSize
}

// A Fork is where a term has two branches: the lost one, and the one that the node's disk had. If the term had forked
// before, the lost one is all of that.
type Fork struct {
	all branches
	own int
}

// Forks lists all that the log has had.
func (l *Log) Forks() (forks []Fork) {
	for i := range l.state.term.forks {
		forks = append(forks, Fork{l.state.term.forks, i})
	}
	return forks
}

// Own reports whether a mark is on the branch that the node's disk had.
func (f Fork) Own(m mark.Mark) bool { return f.all.index(m) == f.own }

// Lost reports whether a mark is on the other branch.
func (f Fork) Lost(m mark.Mark) bool {
	start, i := f.Start(), f.all.index(m)
	return m.Term == start.Term && i < f.own && (i >= 0 || m.Place >= start.Place)
}

// Start is above the keys before the fork, and below those of both branches.
func (f Fork) Start() mark.Mark {
	own := f.all[f.own]
	start := mark.Mark{Term: own.term, Place: own.place}
	for _, b := range f.all[:f.own] {
		if b.term == own.term && slices.Contains(own.boots, offABranch) {
			start.Place = min(start.Place, b.place)
		}
	}
	return start
}

// Spliced reports whether a term has forked or lacked what turned up later, or a later term has.
func (l *Log) Spliced(in mark.Term) bool {
	t := &l.state.term
	return slices.ContainsFunc(t.forks, func(b branch) bool { return in <= b.term }) || slices.ContainsFunc(t.tails, func(t tail) bool { return in < t.in })
}

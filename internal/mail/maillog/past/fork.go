package past

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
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
	return m.Term == b.term && b.place <= m.Place && m.Place < batch.BranchSize && slices.Contains(b.boots, m.Boot)
}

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

// Key orders marks as the log does. [batch.MarkOf] undoes it.
func (t *Term) Key(m mark.Mark) mark.Mark {
	if i := t.forks.index(m); i >= 0 {
		return batch.KeyOn(t.forks[:i].count(m.Term), m)
	}
	return m
}

// A Fork is where a term has two branches: the lost one, and the one that the node's disk had. If the term had forked
// before, the lost one is all of that.
type Fork struct {
	all branches
	own int
}

// Forks lists all that the log has had.
func (t *Term) Forks() (forks []Fork) {
	for i := range t.forks {
		forks = append(forks, Fork{t.forks, i})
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
func (t *Term) Spliced(in mark.Term) bool {
	return slices.ContainsFunc(t.forks, func(b branch) bool { return in <= b.term }) || slices.ContainsFunc(t.tails, func(late tail) bool { return in < late.in })
}

package copies

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// While no friend can write, not even a mark can stand in for a batch. A record may then become Safe because someone
// else would show that it is missing. No friend could tell a catch-up of that. So nothing from there on
// counts as copied until a friend has the mark.

// Stranded reports whether friends are in reach, and each has said that it can store nothing, or has long said nothing.
// As for [Copier.Alone], a catch-up must be bound to hear of it.
func (c *Copier) Stranded() bool {
	r := c.roster
	return r.answering|r.mute != 0 && r.answering&r.those(func(f *friend) bool { return !f.answered || f.writable() }) == 0 && r.wouldBeBlind()
}

// A witnessNote is a record at one place, which lets those up to another become Safe once it is Durable.
type witnessNote struct{ at, upTo uint64 }

// HasWitness reports whether such a note reaches a place.
func (c *Copier) HasWitness(upTo uint64) bool {
	n := len(c.witnessing)
	return upTo <= c.witnessed || n > 0 && upTo <= c.witnessing[n-1].upTo
}

// NoteWitness takes one that the log has appended.
func (c *Copier) NoteWitness(at, upTo uint64) {
	c.witnessing = append(c.witnessing, witnessNote{at, upTo})
}

// Unmarked reports whether a Safe record could be lost, or lie past a hole, with no friend the wiser.
func (c *Copier) Unmarked(key mark.Mark) bool {
	return key.Term == c.row.Head.Term && c.passed.Less(key) && c.owesMark()
}

// HasCopy reports whether a record is Safe, and no mark stands in for it or a later one.
func (c *Copier) HasCopy(key mark.Mark) bool {
	return c.row.Reached(batch.Safe, key) && c.row.Marked.Less(key)
}

// SafeAlone reports whether some record is Safe with no copy, while no friend can store even a term or a mark.
func (c *Copier) SafeAlone() bool {
	return c.logIsOpen() && !c.row.Marked.None() && c.Stranded()
}

// owesMark reports whether no friend is known to have the mark for a batch that became Safe with no copy.
func (c *Copier) owesMark() bool {
	r := c.row
	return len(c.roster.friends) > 0 && r.Marked.Term == r.Head.Term && r.Marked.Place > 0 && c.passed.Less(r.Marked)
}

// excused reports whether the records up to a mark of this term need no copy to be Safe.
func (c *Copier) excused(m mark.Mark) bool {
	return len(c.roster.friends) == 0 || !c.passed.Less(m) || m.Place <= c.witnessed
}

// noteUnsafe keeps a new term from making Safe what never was, and fits at no friend, if they may have the term only in memory.
func (c *catchUp) noteUnsafe() {
	c.inMemory = slices.ContainsFunc(c.roster.friends, func(f *friend) bool { return f.answered && !f.writable() })
	if !c.inMemory || c.Doubt != "" { // in doubt, nobody knows what was Safe
		return
	}
	var noted uint64
	if c.own.Term.ID == c.Newest.ID {
		noted = c.own.Safe
	}
	c.CallUncopiedUnsafe(c.Safe, noted)
}

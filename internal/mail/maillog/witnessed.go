package maillog

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
)

// While no friend can write, not even a mark can stand in for a batch. A record may then become Safe because someone
// else would show that it is missing. No friend could tell a catch-up of that. So nothing from there on
// counts as copied until a friend has the mark.

// Stranded reports whether friends are in reach, and each has said that it can store nothing, or has long said nothing.
// As for [Log.Alone], a catch-up must be bound to hear of it.
func (l *Log) Stranded() bool {
	r := &l.roster
	return r.answering|r.mute != 0 && r.answering&r.those(func(f *friend) bool { return !f.answered || f.writable() }) == 0 && r.wouldBeBlind()
}

// A witnessNote is a record at one place, which lets those up to another become Safe once it is Durable.
type witnessNote struct{ at, upTo uint64 }

// Witnessed lets the batches before that of a key become Safe with no friend. The zero key stands for the next record.
// The log first notes that, if it can in the last of those batches. So a catch-up that finds them past a hole is in doubt,
// and keeps their verdicts.
func (l *Log) Witnessed(now time.Duration, before mark.Mark) {
	c, upTo := &l.copier, l.head.Place
	if !before.None() {
		upTo = before.Place - 1
	}
	if n := len(c.witnessing); upTo <= c.witnessed || n > 0 && upTo <= c.witnessing[n-1].upTo {
		return
	}
	if l.filling == nil {
		l.beginIn(now, &batch{}, mark.Mark{})
	}
	at := l.head.Place + 1
	if before.None() {
		upTo = at
	}
	l.Join()
	l.AppendLazily(now, binary.AppendUvarint([]byte{kindWitnessed}, upTo))
	c.witnessing = append(c.witnessing, witnessNote{at, upTo})
}

// Unmarked reports whether a Safe record could be lost, or lie past a hole, with no friend the wiser.
func (l *Log) Unmarked(key mark.Mark) bool {
	return key.Term == l.head.Term && l.copier.passed.Less(key) && l.copier.owesMark()
}

// SafeAlone reports whether some record is Safe with no copy, while no friend can store even a term or a mark.
func (l *Log) SafeAlone() bool { return l.phase == open && !l.marked.None() && l.Stranded() }

// owesMark reports whether no friend is known to have the mark for a batch that became Safe with no copy.
func (c *copier) owesMark() bool {
	r := c.row
	return len(c.roster.friends) > 0 && r.marked.Term == r.head.Term && r.marked.Place > 0 && c.passed.Less(r.marked)
}

// excused reports whether the records up to a mark of this term need no copy to be Safe.
func (c *copier) excused(m mark.Mark) bool {
	return len(c.roster.friends) == 0 || !c.passed.Less(m) || m.Place <= c.witnessed
}

// LastDurable is a mark of this term that the log will have for as long as its disk lasts.
func (l *Log) LastDurable() mark.Mark {
	return mark.Max(l.last(Durable), mark.Mark{Term: l.head.Term, Boot: l.boot})
}

// JustBefore reports whether a mark is of the term before this one, and each cursor can show whether it passed it there.
func (l *Log) JustBefore(m mark.Mark) bool {
	t := &l.state.term
	if len(t.ends) == 0 || t.ends[len(t.ends)-1].term != m.Term || t.forks.count(m.Term) > 0 {
		return false
	}
	// A boot of which nothing was found may be on another branch, if the node has worked on an old disk.
	return l.descends(m.Term) && (t.lastOf(m.Term, m.Boot) > 0 || l.knewOfIt) && l.Rewind(m, nil) == m
}

// noteUnsafe keeps a new term from making Safe what never was, and fits at no friend, if they may have the term only in memory.
func (c *catchUp) noteUnsafe() {
	c.inMemory = slices.ContainsFunc(c.roster.friends, func(f *friend) bool { return f.answered && !f.writable() })
	if !c.inMemory || c.doubt != "" { // in doubt, nobody knows what was Safe
		return
	}
	var marked uint64
	for _, m := range c.safe {
		if m.Term == c.newest.id {
			marked = max(marked, m.Place)
		}
	}
	safe := marked
	if c.found.state.term.id == c.newest.id {
		safe = max(safe, c.found.state.safe)
	}
	latest := slices.DeleteFunc(slices.Clone(c.kept), func(f *finding) bool { return f.Term != c.newest.id })
	for _, f := range latest {
		safe = max(safe, f.safe, f.witnessed)
	}
	pastHole := false
	for _, run := range c.proposal.replaced { // a full disk trims before it is Safe
		if run.Term == c.newest.id && run.Last > safe {
			run.Place, pastHole = safe+1, true
			c.proposal.unsafe.Add(run)
		}
	}
	copied := safe
	for _, f := range latest {
		if pastHole = pastHole || f.holders == 0 && f.Last > marked; pastHole && f.Last > safe {
			c.proposal.callUnsafe(f, copied)
		} else if !pastHole { // its copy may have made it Safe with no later note
			copied = max(copied, f.Last)
		}
	}
}

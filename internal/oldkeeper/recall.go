package keeper

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// History is how much of its past a node has found since it booted. Complete and Final never turn false again.
type History struct {
	// Complete says that the disk now has every fact that an earlier boot confirmed. Until Final, that leaves out
	// what was confirmed while the [Trace] was not known.
	Complete bool
	// Roster is the newest that the friends knew, if that came before Final.
	Roster uint64
	// Backed is the disk's own last roster, once a keeper that has heard of no later one has answered with a whole copy.
	// The disk then has all that was confirmed under that roster.
	Backed uint64
	// Tied says that only half of the friends had answered then. The other half may have served a boot just as well.
	Tied bool
	// Final says that every friend has answered. If the history is not complete by then, part of it is lost.
	Final bool
	// Behind says that the disk is known to be empty, damaged or old.
	Behind bool
	// Fetches counts the friends' copies that have been merged.
	Fetches int
	// Fetching says that a copy is on its way to the disk.
	Fetching bool
	// Flowing says that one is, from a friend whose link is up.
	Flowing bool
}

// Concluded reports whether the node need wait for no more friends.
func (h History) Concluded() bool { return h.Complete || h.Final }

// An Origin describes the copy that a fact came back from.
type Origin struct {
	Friend identity.Name
	Roster uint64 // that made the friend a keeper, if its copy is whole
	Spoilt bool   // it may have one fact of a batch and lack another
}

// History reports what is known as of the last Advance.
func (s *Store) History() History { return s.recall.History }

type recall struct {
	History
	hadKeeper bool     // as the disk said at boot
	version   uint64   // of the roster, as the disk said at boot
	lastKeys  []string // that the disk changed last, and that keepers may not have confirmed
	quorumAt  time.Duration
}

// A fetch brings a friend's copy back, a page at a time.
type fetch struct {
	pull pull
	page assembly
}

// onFirstReport starts to fetch the friend's copy, unless the disk has all of it.
func (s *Store) onFirstReport(f *friend) {
	f.heard, f.first, f.fetch = true, f.report.holding, nil
	if !s.recall.Behind {
		defer func() {
			if s.recall.Behind {
				s.doubtHoldings()
			}
		}()
	}
	at := f.first.place.mark
	if h := f.first; s.started == 0 && h.whole && h.keeper && h.version >= s.recall.version && s.ledger.find(at.boot) < 0 {
		s.offerRetraction(f)
	}
	if s.ledger.covers(at) {
		f.mergedAt = 1
		s.recall.Behind = s.recall.Behind || f.first.version > s.recall.version
		return
	}
	s.recall.Behind, s.ledger.suspect = true, s.started == 0
	f.fetch = &fetch{pull: pull{serial: s.nextPull()}}
	if i := s.ledger.find(at.boot); i >= 0 && f.first.whole {
		f.fetch.pull.since = s.ledger.boots[i]
	}
}

// nextPull numbers a pull. Numbers start at random, so that a late page for an earlier boot is not taken.
func (s *Store) nextPull() uint32 {
	s.serial++
	return uint32(s.boot>>32 + s.serial)
}

func (s *Store) offerRetraction(witness *friend) {
	keys := s.recall.lastKeys
	if s.recall.lastKeys = nil; len(keys) == 0 || !s.retract(keys) {
		return
	}
	l := &s.ledger
	l.boots, l.base, l.suspect, l.dirty = l.boots[len(l.boots)-1:], mark{}, true, true
	for _, f := range s.friends {
		if f.heard && f != witness {
			f.answered, f.mergedAt = false, 0
			s.onFirstReport(f)
		}
	}
}

func (s *Store) onPage(now time.Duration, f *friend, fr frame) bool {
	ft := f.fetch
	if ft == nil || f.unsure || uint32(fr.id>>32) != ft.pull.serial {
		return true
	}
	had := ft.page.have
	whole := ft.page.add(fr)
	if whole == nil {
		if ft.page.have >= ft.pull.frame+frameWindow {
			f.request = request{}
		} else if ft.page.have > had {
			f.request.at, f.request.tries = now+s.patience(f), 0
		}
		return true
	}
	pg, err := decodePage(whole)
	if err != nil || pg.more && bytes.Compare(pg.next[:], ft.pull.from[:]) <= 0 {
		return false
	}
	sound, from := true, Origin{Friend: f.name, Spoilt: f.first.place.serial == 0}
	if f.first.keeper && f.first.whole {
		from.Roster = f.first.version
	}
	for _, rec := range pg.records {
		if key, value, ok := s.sealer.open(rec); ok {
			s.merge(key, value, from)
		} else {
			f.first.whole, f.first.refilling, sound = false, false, false
		}
	}
	ft.pull.serial, ft.pull.from, f.request = s.nextPull(), pg.next, request{}
	if !pg.more {
		if f.first.whole {
			s.ledger.absorb(f.first.place.mark)
		}
		f.fetch, f.mergedAt, f.fetched = nil, s.building, true
		s.ledger.dirty = true
	}
	return sound
}

// overtaken reports whether a spoilt copy went further than that mark, which suggests that its holder was rolled back.
func (s *Store) overtaken(m mark) bool {
	return slices.ContainsFunc(s.friends, func(f *friend) bool {
		at := f.first.place
		return at.serial == 0 && at.boot == m.boot && at.ticket > m.ticket
	})
}

// judgeHistory decides from the friends' first answers whether the history is complete.
//
// A node with a single friend in reach has that friend as its only keeper, so only an answer from every friend
// finds everything. Half of them find the last roster that more than half knew, or a later one. If it includes
// a keeper of that roster with a whole copy, it finds all that was confirmed while the [Trace] was known.
//
// A change that is on its way as the roster stops being known is confirmed by the rest alone. With two friends one
// quiet keeper is enough for that, so a disk that is known to be behind needs more than half.
func (s *Store) judgeHistory(now time.Duration) {
	r := &s.recall
	answers, witnesses, newest := 0, 0, uint64(0)
	r.Fetching, r.Flowing = false, false
	for _, f := range s.friends {
		if !f.answered && f.mergedAt != 0 && f.mergedAt <= s.durable {
			f.answered = true
			if f.fetched {
				r.Fetches++
			}
		}
		if f.answered {
			if answers++; !f.report.refusing && (f.first.version > 0 || !r.Behind) { // else it may have missed a roster
				witnesses++
			}
		}
		fetching := f.fetch != nil || f.fetched && !f.answered // a scan does not see the last page before it is durable
		r.Fetching, r.Flowing = r.Fetching || fetching, r.Flowing || fetching && f.up
		newest = max(newest, f.first.version)
	}
	if r.Final {
		return
	}
	friends := len(s.friends)
	keepers := 0 // of the newest roster; one that had lost its copy would have lost the roster too
	var anyCopy, anyWhole, vouched, level, near bool
	for _, f := range s.friends {
		h := f.first
		if r.Behind && h.version == newest { // settings from an old backup may lack some
			friends = max(friends, h.friends)
		}
		current := h.keeper && h.version == newest
		if h.keeper && h.version == r.version && h.whole && !s.overtaken(h.place.mark) && f.answered {
			r.Backed = r.version
		}
		if current {
			keepers++
			level = level || f.answered && (h.place.serial != 0 || h.place.boot == 0) && !s.overtaken(h.place.mark)
		}
		near = near || !f.answered && (f.up || s.office.Beside(f.name))
		anyCopy = anyCopy || h.place.boot != 0
		anyWhole = anyWhole || (h.whole || h.refilling) && !s.overtaken(h.place.mark)
		vouched = vouched || current && h.whole && !s.overtaken(h.place.mark) && f.answered && newest >= r.version
	}
	// A disk that no answer is ahead of needs no whole copy, as when keepers died one after another just before it.
	// Changes reach a new keeper first, and nothing is shown under a roster that most friends have not heard of.
	vouched = vouched || !r.Behind && r.hadKeeper && newest > 0 && (level || newest < r.version)
	tied := 2*witnesses == friends
	switch {
	case answers == friends:
		r.Final = true
		neverKept := !r.hadKeeper && !anyCopy && (newest == 0 || !r.Behind)
		r.Complete = r.Complete || neverKept || !r.Behind && anyCopy || anyWhole && keepers > 0
	case !r.Complete && !r.Fetching && vouched && (2*witnesses > friends || tied && !r.Behind):
		grace := quorumGrace
		// This keeper's disk may be old too, and the other may be alive. A disk that is behind is sure of itself only once all have answered.
		if near && (keepers < wantedKeepers || r.Behind) {
			grace = keeperGrace
		}
		r.quorumAt = min(r.quorumAt, now)
		if r.Complete = s.due(now, r.quorumAt+grace); r.Complete {
			r.Roster, r.Tied = newest, tied
		}
	default:
		r.quorumAt = wire.Never
	}
}

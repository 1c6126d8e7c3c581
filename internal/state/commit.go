package state

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/maillog/copies"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A Change takes effect whole or not at all, whatever is lost. Its parts apply in the order of its fields.
type Change struct {
	// Delete hides the rows in those ranges for good, and has their values purged from the disk.
	Delete []Range
	// Drop removes rows and leaves no tombstone, so a disk that comes back may bring them again. It is for rows
	// that their application would then just drop once more.
	Drop []Key
	Put  []Put
	// Free are entries of the inbox. Past mostFreed, a crash may keep the change and yet leave some of them.
	Free []mail.Entry
	// Heir says that mail is about to be freed because these rows have what it said. They are too many for one change with
	// that. A friend that is full takes them, as it would otherwise take the freeing alone.
	Heir bool
	// Notice is for one tiny Local row that stands in for an Heir which had no room. Like the freeing, it needs none.
	Notice bool
	// Bulk is for one of thousands of changes that only put rows. They share batches, each of which takes more memory than a row.
	Bulk bool
}

// mostFreed entries always fit in the batch of a change.
const mostFreed = 128

// A Put writes a row. Its value replaces the one that Get gives.
type Put struct {
	Key
	Value []byte
	// Born is the birth of a new row, if that is not now. A row that is made from a message is born at that message's
	// entry, so making it again cannot undo its deletion: the Put is then skipped.
	Born mark.Mark
	// Renew has the row born now even if it is there, so that it outlasts a deletion which the node has lost.
	Renew bool
}

// A pending is a change that has been admitted once, and may have to wait.
type pending struct {
	Change
	overtaken error
	stages    []*copies.Stage // for each chunk, or none
	start     func(now time.Duration)
	refuse    func(error) // instead
}

// Commit makes a change. It calls done exactly once, perhaps before it returns: with a refusal, or when the change and all
// earlier ones have their copies. So an empty change confirms what a call that was cut off has written.
func (s *Store) Commit(now time.Duration, c Change, done func(error)) {
	p := &pending{Change: c, refuse: done}
	p.start = func(now time.Duration) {
		both := mail.AfterBoth(done)
		if _, err := s.write(now, p, both); err != nil {
			done(err)
			return
		}
		if s.last.None() {
			both(nil)
		} else {
			s.calls.Await(s.log, s.last, both)
		}
	}
	s.begin(now, p)
}

// Send makes a change together with the letter of an offer. If either is refused, so is the other. The repeat of an
// idempotency key changes nothing, since the first try has made its change.
func (s *Store) Send(now time.Duration, c Change, offer mail.Offer, done func(mail.Accepted, error)) {
	if len(c.Free) > mostFreed {
		done(mail.Accepted{}, ErrTooLarge)
		return
	}
	p := &pending{Change: c, refuse: func(err error) { done(mail.Accepted{}, err) }}
	offer.Along = func(now time.Duration, letter func()) error {
		wrote, err := s.write(now, p, func(error) {}) // the letter's answer covers its whole batch
		if err != nil {
			return err
		}
		if wrote {
			s.log.Join()
		}
		letter()
		return nil
	}
	p.start = func(now time.Duration) {
		s.config.Mail.Send(now, offer, func(accepted mail.Accepted, err error) {
			s.finish(p)
			done(accepted, err)
		})
	}
	s.begin(now, p)
}

// write logs all of a change or nothing. Unless it refuses, it calls freed once, when the entries are freed with their copies.
// That is nil if there are none, and nobody waits.
func (s *Store) write(now time.Duration, p *pending, freed func(error)) (wrote bool, _ error) {
	if err := cmp.Or(s.admit(&p.Change), p.overtaken); err != nil {
		s.finish(p)
		return false, err
	}
	s.overtake(p)
	firstChunks := s.writeChunks(now, p)
	s.finish(p)
	before := s.log.Head()
	s.log.Together(p.size(), p.Bulk, func() {
		s.writeDeletions(now, p.Delete)
		s.writeDrops(now, p.Drop)
		for i := range p.Put {
			if w := s.index.composeWrite(&p.Put[i], s.log.Head()); w != nil {
				w.chunks, w.firstChunk = chunksOf(w.tail), firstChunks[i]
				w.tail = w.tail[w.chunks*MaxReservedValue:]
				s.appendWrite(now, w, p.Heir)
			}
		}
		if freed != nil {
			s.config.Mail.Free(now, p.Free, freed)
		}
	})
	if slices.ContainsFunc(firstChunks, func(m mark.Mark) bool { return !m.None() }) {
		s.index.dropStrays(s.log.MayTurnUp) // those of a Put that was skipped
	}
	return s.log.Head() != before, nil
}

// spans are the keys that the change touches.
func (c *Change) spans() (all []span) {
	for _, r := range c.Delete {
		all = append(all, r.span)
	}
	for _, k := range c.Drop {
		all = append(all, Only(k).span)
	}
	for _, put := range c.Put {
		all = append(all, Only(put.Key).span)
	}
	return all
}

// overtake is for a change that is being written. An earlier one that still waits would undo it, if they share a key.
func (s *Store) overtake(p *pending) {
	for _, earlier := range s.waiting[:slices.Index(s.waiting, p)] {
		for _, a := range earlier.spans() {
			if slices.ContainsFunc(p.spans(), func(b span) bool { return a.includes(b) || b.includes(a) }) {
				earlier.overtaken = ErrOvertaken
			}
		}
	}
}

// finish is for a change that is written, or never will be.
func (s *Store) finish(p *pending) {
	for _, stage := range p.stages {
		s.log.Copier.Unstage(stage)
	}
	p.stages, s.waiting = nil, slices.DeleteFunc(s.waiting, func(other *pending) bool { return other == p })
}

func (s *Store) writeDeletions(now time.Duration, ranges []Range) {
	for _, r := range ranges {
		s.append(now, s.index.composeDeletion(r, s.log.Head()), s.index.homesIn(r.span)...)
	}
	if slices.ContainsFunc(ranges, Range.purges) {
		s.log.Purge(now)
	}
}

func (s *Store) writeDrops(now time.Duration, keys []Key) {
	var all drop
	var homes []maillog.Home
	for _, k := range keys {
		one := s.index.composeDrop(k.stored())
		if all, homes = append(all, one...), append(homes, s.index.homesIn(Only(k).span)...); one != nil && k.Table.Class == Local {
			s.log.Ended(s.log.Key(one[0].versions[0])) // see Store.Blank
		}
	}
	if all != nil {
		s.append(now, all, homes...)
	}
}

func (x *index) homesIn(s span) (homes []maillog.Home) {
	add := func(home maillog.Home) {
		if len(homes) == 0 || homes[len(homes)-1] != home {
			homes = append(homes, home)
		}
	}
	for _, r := range x.rowsIn(s) {
		for v := range x.versions(r) {
			for at := range v.chunkPositions {
				if c := x.chunks[at]; c != nil {
					add(c.home)
				}
			}
			add(v.home)
		}
	}
	return homes
}

// append logs a record and enters it, just as a replay would. A friend that is full takes it if it ends what that holds.
func (s *Store) append(now time.Duration, r record, ends ...maillog.Home) maillog.Record {
	return s.enter(s.log.AppendEnd(now, r.encode(startOf(s.log.Head())), ends...))
}

func (s *Store) appendWrite(now time.Duration, w *write, heir bool) {
	if heir {
		s.enter(s.log.AppendHeir(now, w.encode(startOf(s.log.Head()))))
	} else {
		s.append(now, w)
	}
}

func (s *Store) enter(logged maillog.Record) maillog.Record {
	s.index.apply(logged, decode(logged.Mark, logged.Data))
	s.last = logged.Mark
	return logged
}

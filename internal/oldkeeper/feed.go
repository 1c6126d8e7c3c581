package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// A feed keeps one keeper's copy up to date. Changes gather behind the parcel that is on its way. If they are many,
// the next parcel follows its last frame, since the ways would stand idle until the keeper had synced and answered.
//
// A new keeper is sent the latest changes first, so that it can confirm them at once. Older facts follow in the
// room that is left, and the former keeper holds on to its copy until they are all there.
type feed struct {
	at      place
	through Ticket // the changes that the keeper has synced
	whole   bool
	begun   bool
	listed  bool   // in the roster
	copyKey string // the next old fact to send
	step    int    // bytes of old facts in a parcel

	transfer
	ways
}

func (s *Store) resumable(f *friend) bool {
	return f.report.whole && s.ledger.reachesBase(f.report.place.mark)
}

func (s *Store) newFeed(f *friend) *feed {
	fd := &feed{at: f.report.place, step: minCopyStep, ways: newWays()}
	if !s.resumable(f) {
		return fd
	}
	fd.whole, fd.begun = true, true
	if boots := s.ledger.boots; fd.at.boot == s.boot {
		fd.through = fd.at.ticket
	} else if fd.at.mark == boots[len(boots)-2] {
		fd.through = 1
	}
	return fd
}

func (s *Store) onFeedReport(now time.Duration, f *friend) {
	fd, r := f.feed, f.report
	switch i := slices.IndexFunc(fd.shipments, func(sh *shipment) bool { return sh.to == r.place }); {
	case i >= 0:
		if fd.step /= 2; now-fd.shipments[i].sentAt < quickParcel {
			fd.step *= 4
		}
		fd.step = min(max(fd.step, minCopyStep), maxCopyStep)
		fd.at, fd.through, fd.whole = r.place, r.place.ticket, r.whole
		s.noteProgress(now, f)
		fd.end(i + 1)
		if !fd.whole {
			fd.end(len(fd.shipments)) // they were packed for a whole copy
		}
		if !s.ledger.hadKeeper {
			s.ledger.hadKeeper, s.ledger.dirty = true, true
		}
	case r.place != fd.at, fd.whole && !r.whole:
		f.feed = s.newFeed(f) // its disk is not the one that we wrote to
		f.feed.listed = true
		return
	}
	for _, sh := range fd.shipments {
		if p, ok := r.progressOf(sh.to.serial); ok {
			s.onProgress(now, f, sh, p)
		}
	}
}

func (s *Store) runFeed(now time.Duration, f *friend) {
	fd := f.feed
	if !fd.busy() {
		if fd.whole && fd.through >= s.log.head {
			return
		}
		s.noteMove(now, f)
		s.pack(now, fd, fd.at, fd.through)
	}
	s.sendFrames(now, f)
	last := fd.last()
	if gathered := s.log.added - last.logged; fd.whole && (gathered >= fullParcel || gathered >= largeBatch && last.reach == len(last.frames)) {
		s.pack(now, fd, last.to, last.to.ticket)
		s.sendFrames(now, f)
	}
}

// pack adds a parcel for a copy at that place, which has the changes through that ticket. It never splits a batch.
func (s *Store) pack(now time.Duration, fd *feed, from place, through Ticket) {
	p := parcel{from: from, ticket: s.log.head, begins: !fd.begun}
	var changed []string
	if fd.whole && through >= s.started && s.log.bytes > fullParcel {
		p.ticket, changed = s.log.firstPart(through)
	} else {
		changed = s.log.keysAfter(through)
	}
	for _, key := range changed {
		p.records = append(p.records, s.sealer.seal(key, s.disk.Get(key)))
	}
	class := post.Keeping
	if len(changed) == 0 || through < s.started && s.log.head <= s.started {
		class = post.Upkeep
	}
	if !fd.whole && (fd.begun || class == post.Upkeep) {
		p.ends = true
		room := fd.step
		for key, value := range s.disk.Scan(Facts, fd.copyKey) {
			if room <= 0 {
				fd.copyKey, p.ends = key, false
				break
			}
			if _, packed := slices.BinarySearch(changed, key); !packed {
				p.records = append(p.records, s.sealer.seal(key, value))
				room -= len(key) + len(value) + recordOverhead
			}
		}
	}
	s.serial++
	whole := p.encode()
	fd.begun, fd.shipments = true, append(fd.shipments, &shipment{
		to: place{mark{s.boot, p.ticket}, s.serial}, parcel: whole, class: class, frames: make([]flight, frameCount(whole)),
		logged: s.log.addedThrough(p.ticket), sentAt: now,
	})
}

// firstPart returns the keys that changed after a ticket, up to a later one. It stops before a large batch, so
// that no change waits for a large one that came after it. Only the latest values can be read, so it never stops
// between two changes to one key.
func (l *changeLog) firstPart(after Ticket) (through Ticket, keys []string) {
	last, sizes := map[string]Ticket{}, map[Ticket]int{}
	for _, e := range l.entries {
		last[e.key], sizes[e.ticket] = e.ticket, sizes[e.ticket]+e.size
	}
	through, taken := l.head, 0
	var needed Ticket
	for _, e := range l.entries {
		if e.ticket <= after {
			continue
		}
		if needed != 0 && e.ticket > needed && taken+sizes[e.ticket] > fullParcel && sizes[e.ticket] > largeBatch {
			through = needed
			break
		}
		keys, needed, taken = append(keys, e.key), max(needed, last[e.key]), taken+e.size
	}
	slices.Sort(keys)
	return through, slices.Compact(keys)
}

package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// A feed keeps one keeper's copy up to date. One parcel is on its way at a time, and changes gather behind it.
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

	parcel      []byte
	class       post.Class
	to          place
	sent, acked int // frames
	sentAt      time.Duration
	movedAt     time.Duration // when the keeper last showed progress
	resendAt    time.Duration

	// In the office's count of datagrams for this friend:
	gone      uint64 // as last seen
	lastOut   uint64 // the last frame that was sent
	lastFresh uint64 // the last that was not a repeat
	everSent  int    // frames
}

func (s *Store) resumable(f *friend) bool {
	return f.report.whole && s.ledger.reachesBase(f.report.place.mark)
}

func (s *Store) newFeed(f *friend) *feed {
	fd := &feed{at: f.report.place, step: minCopyStep}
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
	switch {
	case fd.parcel != nil && r.place == fd.to:
		s.slowness = recentMax(s.slowness, now-fd.movedAt)
		if fd.step /= 2; now-fd.sentAt < quickParcel {
			fd.step *= 4
		}
		fd.step = min(max(fd.step, minCopyStep), maxCopyStep)
		fd.at, fd.through, fd.whole, fd.parcel = fd.to, fd.to.ticket, r.whole, nil
		if !s.ledger.hadKeeper {
			s.ledger.hadKeeper, s.ledger.dirty = true, true
		}
	case r.place != fd.at, fd.whole && !r.whole:
		f.feed = s.newFeed(f) // its disk is not the one that we wrote to
		f.feed.listed = true
	case fd.parcel != nil && r.parcel == fd.to.serial && r.have > fd.acked && r.have <= frameCount(fd.parcel):
		s.slowness = recentMax(s.slowness, now-fd.movedAt)
		fd.acked, fd.movedAt, fd.resendAt = r.have, now, now+s.patience(f)
	}
}

// watchLink counts it as the keeper's progress while its link works through a parcel, however slowly.
func (s *Store) watchLink(now time.Duration, f *friend) {
	fd := f.feed
	if fd == nil || fd.parcel == nil {
		return
	}
	_, gone := s.office.Carried(f.name)
	if gone > fd.gone && fd.gone < fd.lastFresh && fd.lastFresh-fd.gone > 1 {
		fd.movedAt, fd.resendAt = now, now+s.patience(f)
	}
	fd.gone = gone
}

func (s *Store) runFeed(now time.Duration, f *friend) {
	fd := f.feed
	if fd.parcel == nil {
		if fd.whole && fd.through >= s.log.head {
			return
		}
		s.pack(fd)
		fd.sent, fd.everSent, fd.acked, fd.sentAt, fd.movedAt, fd.resendAt = 0, 0, 0, now, now, now+s.patience(f)
	}
	given, gone := s.office.Carried(f.name)
	if now >= fd.resendAt {
		fd.resendAt = now + s.patience(f)
		// Frames that still wait for the link are not lost. A keeper that has restarted has lost even those that
		// it acknowledged.
		if gone >= fd.lastOut {
			if fd.sent = fd.acked; f.report.parcel != fd.to.serial {
				fd.sent, fd.acked = 0, 0
			}
		}
	}
	// Frames of a parcel that was given up count against the window too, or each new try would only wait longer.
	for ; fd.sent < min(frameCount(fd.parcel), fd.acked+frameWindow) && given-gone <= frameWindow; fd.sent++ {
		s.office.Send(now, f.name, fd.class, appendFrame(s.header(kindParcel), fd.to.serial, fd.parcel, fd.sent))
		given, _ = s.office.Carried(f.name)
		if fd.lastOut = given; fd.sent == fd.everSent {
			fd.everSent, fd.lastFresh = fd.sent+1, given
		}
	}
	if fd.gone = gone; fd.sent == 0 { // the whole parcel waits behind other datagrams
		fd.lastFresh = given
	}
	s.due(now, fd.resendAt)
}

// pack makes the next parcel. It has every change that the keeper lacks, so it never splits a batch.
func (s *Store) pack(fd *feed) {
	p := parcel{from: fd.at, ticket: s.log.head, begins: !fd.begun}
	changed := s.log.keysAfter(fd.through)
	for _, key := range changed {
		p.records = append(p.records, s.sealer.seal(key, s.disk.Get(key)))
	}
	fd.class = post.Keeping
	if len(changed) == 0 || fd.through < s.started && s.log.head <= s.started {
		fd.class = post.Upkeep
	}
	if !fd.whole && (fd.begun || fd.class == post.Upkeep) {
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
	fd.parcel, fd.to, fd.begun = p.encode(), place{mark{s.boot, p.ticket}, s.serial}, true
}

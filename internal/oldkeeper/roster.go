package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// A request is the one question that is open with a friend. It is repeated until the answer makes it needless.
type request struct {
	kind   kind
	tries  int
	at     time.Duration
	unsent bool // the friend's link is down, and there was no other way to it
}

func (s *Store) onReport(now time.Duration, f *friend, r report) {
	if r.serial <= f.report.serial {
		return
	}
	if r.owner != s.boot { // an earlier boot's ask came late, and the friend takes no parcel until this one asks again
		f.unsure = true
		return
	}
	if f.overdue {
		s.noteAnswer(now, f.owesSince)
		f.overdue = false
	}
	moved := r.place != f.report.place
	f.report, f.unsure = r, false
	switch {
	case !f.heard:
		s.onFirstReport(f)
	case f.fetch != nil && moved:
		s.onFirstReport(f) // the copy changed under the fetch
	case f.feed != nil:
		s.onFeedReport(now, f)
	case s.started == 0 && !r.whole && !r.refilling:
		f.first.whole, f.first.refilling = false, false // it has found that its own disk is old
	}
}

// spare returns the best friend that could become a keeper: one whose copy can be carried on, or else the cheapest.
// A friend's copy is never written over before it has been merged.
func (s *Store) spare(now time.Duration) (best *friend) {
	for _, f := range s.friends {
		if f.feed != nil || !f.up || !f.answered || f.unsure || f.report.refusing || s.keepers > 0 && !s.due(now, f.droppedAt+f.rest) {
			continue
		}
		if best == nil || s.resumable(f) && !s.resumable(best) || s.resumable(f) == s.resumable(best) && f.cost < best.cost {
			best = f
		}
	}
	return best
}

// chooseKeepers drops the keepers that are gone, quiet or full, and fills their places.
func (s *Store) chooseKeepers(now time.Duration) {
	changed := false
	for _, f := range s.friends {
		if f.feed != nil && (!f.up || f.report.refusing || s.quiet(now, f) || !changed && s.outbid(now, f)) {
			f.drop(now)
			changed = true
			s.keepers--
		}
	}
	for s.keepers < wantedKeepers {
		f := s.spare(now)
		if f == nil {
			break
		}
		f.feed = s.newFeed(f)
		s.keepers++
	}
	if s.keepers == 0 {
		return // the last roster still says where the newest copies are
	}
	l := &s.ledger
	version := l.version
	stale := changed || s.keepers != l.keepers
	for _, f := range s.friends {
		h := f.report.holding
		version = max(version, h.version)
		stale = stale || h.version > l.version || h.version == l.version && f.heard && (h.keeper != (f.feed != nil) || h.friends != len(s.friends))
		if f.feed != nil && !f.feed.listed {
			f.feed.listed, stale = true, stale || h.version != l.version
		}
	}
	if stale {
		l.version, l.keepers, l.dirty = version+1, s.keepers, true
		s.rosterAt, s.rosterSince = s.building, now
		for _, f := range s.friends {
			if f.request.kind == kindRoster {
				f.request = request{}
			}
		}
	}
}

// outbid reports whether a keeper should make way for a much cheaper friend.
func (s *Store) outbid(now time.Duration, f *friend) bool {
	if now < s.rosterSince+rosterHold || s.keepers < wantedKeepers || !s.CopiesWhole() {
		return false
	}
	spare := s.spare(now)
	return spare != nil && 2*spare.cost+quickParcel/5 < f.cost
}

// CopiesWhole reports whether there are keepers, and each has a whole copy.
func (s *Store) CopiesWhole() bool {
	for _, f := range s.friends {
		if f.feed != nil && !f.feed.whole {
			return false
		}
	}
	return s.keepers > 0
}

// confirm moves Safe and Kept on.
func (s *Store) confirm(now time.Duration) {
	through, anyUp, expected := s.durable, false, false
	for _, f := range s.friends {
		anyUp = anyUp || f.up
		if f.feed != nil {
			through = min(through, f.feed.through)
		} else if s.keepers == 0 && s.awaited(now, f) {
			expected = true
		}
	}
	if s.keepers > 0 {
		s.lonelySince = wire.Never
		s.trimLog(through)
		if through = s.durable; len(s.log.entries) > 0 {
			through = s.log.entries[0].before
		}
		s.safe, s.kept = max(s.safe, through), max(s.kept, through)
		return
	}
	if s.log.bytes > maxIdleLog && (s.started == 0 || !expected) {
		s.trimLog(s.durable)
	}
	if s.started == 0 || s.durable < s.started && !s.failing {
		return
	}
	if s.lonelySince = min(s.lonelySince, now); !anyUp {
		s.lonelySince = wire.Never
	}
	if expected && !s.failing {
		return
	}
	s.safe = s.durable
	if len(s.friends) == 0 || anyUp && s.due(now, s.lonelySince+lonelyGrace) {
		s.kept = s.durable
	}
}

// releasable reports whether a friend has a copy that the keepers have made needless.
func (s *Store) releasable(f *friend) bool {
	return f.feed == nil && f.report.place.boot != 0 && f.mergedAt <= s.kept && s.keepers == wantedKeepers && s.CopiesWhole()
}

// need is the kind of request that is called for, or 0.
func (s *Store) need(f *friend) kind {
	switch {
	case f.fetch != nil && !f.unsure:
		return kindPull
	case !f.heard, f.unsure && (f.up || !f.answered), f.report.refusing && (s.keepers < wantedKeepers || !s.trace.Unanimous):
		return kindAsk
	case s.keepers == 0 || !f.answered || f.report.refusing || s.rosterAt > s.durable:
		return 0
	case f.feed != nil && (!f.feed.whole && f.report.whole || f.report.version == 0 && f.report.place.boot == 0):
		return 0 // its stale copy or wiped disk would pass for a keeper's, until the first parcel is there
	case f.feed == nil && !slices.ContainsFunc(s.friends, func(k *friend) bool { return k.feed != nil && k.report.version >= s.ledger.version }):
		return 0 // a roster that none of its keepers knows would look as if they had lost their disks
	case f.report.version < s.ledger.version, s.releasable(f):
		return kindRoster
	}
	return 0
}

// worthDetour reports whether a request should go through the mesh to a friend whose own link is down.
func (s *Store) worthDetour(k kind) bool {
	up := 0
	for _, f := range s.friends {
		if f.up {
			up++
		}
	}
	if k == kindRoster {
		return up > 0 && 2*up <= len(s.friends)
	}
	return up > 0 && !s.recall.Final
}

func (s *Store) makeRequest(now time.Duration, f *friend) {
	k, q := s.need(f), &f.request
	if k != q.kind {
		*q = request{kind: k}
	}
	if k == 0 || k == kindPull && s.Backlog() > maxIdleLog {
		return
	}
	if !f.up && (q.tries >= maxMeshTries || !s.worthDetour(k) || !s.due(now, f.upSince+meshDelay)) {
		return
	}
	if !s.due(now, q.at) {
		return
	}
	wait := s.patience(f)
	// A friend whose field has gone is most likely off. In a blackout, looking up all of those would fill the links
	// that are left, and a roster can wait.
	if !f.up && k == kindRoster && !s.office.Beside(f.name) {
		q.at, q.tries = now+min(meshDelay<<q.tries, maxRetry), q.tries+1
		s.due(now, q.at)
		return
	}
	if !f.up {
		wait = meshDelay
		if q.tries > 0 && !q.unsent {
			s.office.Unanswered(now, f.name)
		}
		_, located := s.office.Locate(now, f.name)
		q.unsent = !located
	}
	q.at = now + min(wait<<min(q.tries*2/3, 8), maxRetry)
	q.tries++
	s.due(now, q.at)
	message := s.header(k)
	switch k {
	case kindPull:
		f.fetch.pull.frame = f.fetch.page.have
		message = f.fetch.pull.append(message)
	case kindRoster:
		r := roster{version: s.ledger.version, keeper: f.feed != nil, friends: len(s.friends)}
		if s.releasable(f) {
			r.release = f.report.place
		}
		message = r.append(message)
	}
	s.office.Send(now, f.name, post.Upkeep, message)
}

package post

import (
	"maps"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// The field of a node that is off goes within seconds, and its anchors then stop listing it. So if a name seems to be up and
// stays silent, a member may be posing as it. If a friend stays above this node in its own field, no answer may get here,
// not even a landmark's. The relay then calls for the name. Everyone hears a call, so the wait is long, and doubles each time.
const (
	callAfter = 20 * time.Second
	// The wait begins again while the silence has an excuse: a thin or loaded way, lag, or no sign of the name but its
	// listing, which outlasts a cut. A poser can bring those about, so they count only for this long.
	mostExcused = 100 * time.Second
	// A name that has not been tried for this long starts afresh.
	suspectedFor = 30 * time.Second
	// An honest friend stays above a node in its own field for a few seconds. After this long the node does not wait for a
	// long silence, since a poser that draws only part of the current causes none.
	posedAfter = 15 * time.Second
	// One that poses as an anchor is above nobody. It is known by more short silences than these, on a clear way.
	lapseBurst = 6
	lapseGap   = time.Minute
)

// A suspect is a name that seems to be up, and has not answered.
type suspect struct {
	since, excusedAt, triedAt time.Duration
	wait                      time.Duration // for the next call
	excused                   bool          // at the last look
}

// look takes whether the silence has an excuse now. The time between two looks counts only if neither finds one.
func (n *suspect) look(now time.Duration, excused bool) {
	if excused || n.excused {
		n.excusedAt = now
	}
	n.excused = excused
}

func (n *suspect) callAt() time.Duration { return min(n.excusedAt, n.since+mostExcused) + n.wait }

type suspects struct {
	names   map[wire.ID]*suspect
	sweptAt time.Duration

	lookedAt, onTopAt time.Duration // at this node's own field, and when it was last seen to be the highest there
}

// lookForPoser sets no timer. It starts afresh after a pause and under lag, when adverts may be stale.
func (s *Service) lookForPoser(now time.Duration) {
	ss := &s.suspects
	if now < ss.lookedAt+time.Second {
		return
	}
	if now > ss.lookedAt+posedAfter/2 || !s.relay.Outshone() || !s.Directory.Unhurried(now) {
		ss.onTopAt = now
	}
	if ss.lookedAt = now; s.Directory.Hidden() {
		s.relay.Show(now)
	}
}

func (ss *suspects) tried(now time.Duration, id wire.ID) *suspect {
	if now >= ss.sweptAt+suspectedFor {
		maps.DeleteFunc(ss.names, func(_ wire.ID, n *suspect) bool { return now >= n.triedAt+suspectedFor })
		ss.sweptAt = now
	}
	if len(ss.names) == 0 {
		ss.names = map[wire.ID]*suspect{}
	}
	n := ss.names[id]
	if n == nil || now >= n.triedAt+suspectedFor {
		n = &suspect{since: now, excusedAt: now, wait: callAfter}
		ss.names[id] = n
	}
	n.triedAt = now
	return n
}

// suspect follows each try of a name that has failed.
func (s *Service) suspect(now time.Duration, name identity.Name, id wire.ID) {
	n := s.suspects.tried(now, id)
	if !s.stillSuspect(now, name, id) || s.Directory.Waiting(id) {
		return
	}
	if s.callIfPosed(now, name, id) || now >= n.callAt() && s.relay.Call(now, id) {
		n.since, n.excusedAt, n.wait = now, now, min(2*n.wait, relay.TrailLife)
	} else if s.relay.CallAgain(now, id, n.excusedAt) {
		n.since, n.excusedAt = now, now
	}
}

// tryNewTrails has mail that waits for an answer try each new trail at once.
func (s *Service) tryNewTrails(now time.Duration) {
	ids := s.relay.Rerouted
	s.relay.Rerouted = nil
	for _, id := range ids {
		if p := s.peers.get(id); p != nil {
			s.User.Reachable(now, p.Name)
		}
	}
}

// callIfPosed follows the loss of a datagram to or from a name that is up. It reports whether it has called.
func (s *Service) callIfPosed(now time.Duration, name identity.Name, id wire.ID) bool {
	if s.suspects.lookedAt < s.suspects.onTopAt+posedAfter || s.relay.Called(now, id) {
		return false
	}
	if limit, _ := s.Way(now, name); limit != (field.Limit{}) {
		return false
	}
	called := s.relay.Call(now, id)
	if !called { // it has too many names to call for, and one beacon can bring all their answers
		s.relay.Show(now)
	}
	return called
}

// countLapse follows a timeout, and calls for a peer whose silences keep ending and beginning again.
func (s *Service) countLapse(now time.Duration, p *peer) {
	if p.lapsed {
		return
	}
	p.lapsed = true
	if limit, _ := s.Way(now, p.Name); limit == (field.Limit{}) && s.Directory.Unhurried(now) &&
		p.lapses.Take(now, 1, lapseBurst, lapseGap) > 0 && !s.relay.Called(now, p.address.ID) {
		s.relay.Call(now, p.address.ID)
	}
}

// stillSuspect is also asked whenever fields change, since tries may be so far apart that a name goes and comes back between two.
func (s *Service) stillSuspect(now time.Duration, name identity.Name, id wire.ID) bool {
	n := s.suspects.names[id]
	if n == nil {
		return false
	}
	outshone := s.relay.Outshone() || s.Directory.Hidden() || s.Directory.Ignored(id)
	if id == s.id || !s.Directory.SeemsUp(id) && (!outshone || s.Directory.Absent(id)) {
		delete(s.suspects.names, id)
		return false
	}
	limit, _ := s.Way(now, name)
	n.look(now, limit != (field.Limit{}) || !s.Directory.Unhurried(now) || !outshone && s.relay.Fields.Level(id) == field.None)
	return true
}

// meetOnTrail takes a stranger's key from its beacon, or returns nil.
func (s *Service) meetOnTrail(now time.Duration, id wire.ID) *peer {
	certificate, ok := s.relay.Followed(now, id)
	if !ok {
		return nil
	}
	p := s.meet(certificate)
	if p != nil {
		s.peers.put(p)
	}
	return p
}

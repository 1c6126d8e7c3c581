package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A node that refuses a flood must still take letters that would not cross the flooded link. So it can ask its nearest
// landmarks for their own pages. Each answers unless the question met a long queue. An answer that comes back over
// a link with this price the other way is ignored.
const (
	hotPrice = 3.0
	// An answer can cross a link that is not hot yet. Its landmark then moves this much further off, or more.
	hotGrowth     = 8 * field.Neper
	rollLandmarks = 16
	rollLife      = time.Minute
	rollRetry     = 2 * time.Second // and doubling; the first seconds of a flood are hot everywhere
	rollCalls     = 5
	rollPage      = mostBody / wire.IDSize
)

// A sighting is the nearest anchor that has listed a node, and how far off it was then.
type sighting struct {
	anchor   wire.ID
	distance field.Level
}

type vicinity struct {
	near     map[wire.ID]sighting
	answered map[wire.ID]bool // landmarks
	calls    int
	calledAt time.Duration
}

// Near reports whether a node is known to be anchored on this side of any hot link. The first calls say no.
func (d *Directory) Near(now time.Duration, id wire.ID) bool {
	r := &d.vicinity
	if r.near == nil || now-r.calledAt > rollLife {
		if r.near == nil || now-r.calledAt > 2*rollLife { // else it is in use, and is only added to
			r.near = map[wire.ID]sighting{}
		}
		r.answered, r.calls = map[wire.ID]bool{}, 0
	}
	if r.calls == 0 || r.calls < rollCalls && now-r.calledAt > rollRetry<<(r.calls-1) {
		r.calls, r.calledAt = r.calls+1, now
		nearest := slices.SortedStableFunc(slices.Values(d.landmarks), d.byDistance)
		for _, landmark := range nearest[:min(len(nearest), rollLandmarks)] {
			if !r.answered[landmark] {
				d.send(now, relay.Address{ID: landmark}, message{verb: verbCallRoll, anchors: d.Anchors()})
			}
		}
	}
	s, ok := r.near[id]
	return ok && d.distance(s.anchor) < s.distance+hotGrowth
}

func (d *Directory) hearCallRoll(now time.Duration, p *relay.Packet, caller relay.Anchors) {
	if p.Congested {
		return
	}
	for page := range slices.Chunk(d.book.roll.listed(), rollPage) {
		m := message{verb: verbRoll, subject: p.To.ID}
		for _, id := range page {
			m.body = wire.AppendID(m.body, id)
		}
		d.send(now, relay.Address{ID: p.From, Anchors: caller}, m)
	}
}

func (d *Directory) hearRoll(m message, hot bool) bool {
	r, in := &d.vicinity, wire.NewReader(m.body)
	if !m.subject.Landmark() || in.Len()%wire.IDSize != 0 {
		return false
	}
	for !hot && r.near != nil && in.Len() > 0 && len(r.near)+len(r.answered) < rollLandmarks*mostOnRoll {
		id := in.ID()
		if old, ok := r.near[id]; !ok || old.anchor == m.subject || d.distance(m.subject) < d.distance(old.anchor) {
			r.near[id] = sighting{m.subject, d.distance(m.subject)}
		}
		r.answered[m.subject] = true
	}
	return true
}

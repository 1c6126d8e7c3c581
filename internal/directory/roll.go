package directory

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A town whose bridges are flooded must still find its own names, whose homes are mostly on the far side.
// So a node that needs to can call the roll at its nearest landmarks. Each answers with the nodes that it anchors,
// unless the call met a long queue. An answer that comes back over a link with this price the other way is ignored.
const (
	hotPrice      = 3.0
	rollLandmarks = 16
	rollLife      = time.Minute
	rollRetry     = 2 * time.Second // the first seconds of a flood are hot everywhere
	rollCalls     = 8
	mostOnRoll    = 4096 // at one anchor; a fair share in a network of 400,000 is about 1,300
	rollPage      = relay.MaxPayload/wire.IDSize - 8
)

type roll struct {
	anchored map[wire.ID]time.Duration // as a landmark: when each last said hello

	near     map[wire.ID]wire.ID // as a caller: an anchor of each node
	answered map[wire.ID]bool
	calls    int
	calledAt time.Duration
}

func (r *roll) enter(now time.Duration, id wire.ID) {
	if r.anchored == nil {
		r.anchored = map[wire.ID]time.Duration{}
	}
	if len(r.anchored) >= mostOnRoll {
		r.anchored = map[wire.ID]time.Duration{} // the roll is only a hint, and fills again as anchors confirm
	}
	r.anchored[id] = now
}

// Near reports whether a node is known to be anchored on this side of any hot link. The first calls say no.
func (d *Directory) Near(now time.Duration, id wire.ID) bool {
	r := &d.roll
	if r.near == nil || now-r.calledAt > rollLife {
		if r.near == nil || now-r.calledAt > 2*rollLife { // else it is in use, and is only added to
			r.near = map[wire.ID]wire.ID{}
		}
		r.answered, r.calls = map[wire.ID]bool{}, 0
	}
	if r.calls == 0 || r.calls < rollCalls && now-r.calledAt > rollRetry {
		r.calls, r.calledAt = r.calls+1, now
		nearest := slices.SortedStableFunc(slices.Values(d.landmarks), d.byDistance)
		for _, landmark := range nearest[:min(len(nearest), rollLandmarks)] {
			if !r.answered[landmark] {
				d.send(now, relay.Address{ID: landmark}, message{verb: verbCallRoll, anchors: d.Anchors()})
			}
		}
	}
	return r.near[id] != 0
}

func (d *Directory) hearCallRoll(now time.Duration, p *relay.Packet, caller relay.Anchors) {
	if p.Congested || !p.To.ID.Landmark() {
		return
	}
	maps.DeleteFunc(d.roll.anchored, func(_ wire.ID, at time.Duration) bool { return now-at > 3*reconfirmEvery })
	for page := range slices.Chunk(slices.Sorted(maps.Keys(d.roll.anchored)), rollPage) {
		m := message{verb: verbRoll, subject: p.To.ID}
		for _, id := range page {
			m.record = wire.AppendID(m.record, id)
		}
		d.send(now, relay.Address{ID: p.From, Anchors: caller}, m)
	}
}

func (d *Directory) hearRoll(m message, hot bool) bool {
	r, in := &d.roll, wire.NewReader(m.record)
	if !m.subject.Landmark() || in.Len()%wire.IDSize != 0 {
		return false
	}
	for !hot && r.near != nil && in.Len() > 0 && len(r.near)+len(r.answered) < rollLandmarks*mostOnRoll {
		r.near[in.ID()], r.answered[m.subject] = m.subject, true
	}
	return true
}

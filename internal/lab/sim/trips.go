package sim

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/breakdown"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// A hop is a step of a traced packet at a station.
type hop struct {
	node.Hop
	station *station
	at      time.Duration
	bytes   int // of the datagram that brought it
}

func (s *station) tap(h node.Hop) {
	if h.Step == relay.Arrived && h.Kind != relay.Directory && h.Kind != relay.Bulk {
		s.warmMail()
	}
	if p := s.net.play; p != nil && (p.samples(h) || s.net.options.FollowAll) {
		s.shard.hops = append(s.shard.hops, hop{h, s, s.shard.now - p.origin, s.receiving})
	}
}

func (s *station) tapSync(began, ends time.Duration) {
	if p := s.net.play; p != nil && s.net.options.FollowAll {
		s.shard.syncs = append(s.shard.syncs, breakdown.Sync{Node: s.index, Began: began - p.origin, Ended: ends - p.origin})
	}
}

// Followed returns what Options.FollowAll has traced.
func (n *Network) Followed() (trips []breakdown.Trip, syncs []breakdown.Sync) {
	for _, s := range n.shards {
		syncs = append(syncs, s.syncs...)
	}
	return n.trips(func(node.Hop) bool { return true }), syncs
}

func (n *Network) trips(wanted func(node.Hop) bool) (trips []breakdown.Trip) {
	var hops []*hop
	for _, s := range n.shards {
		for i := range s.hops {
			if wanted(s.hops[i].Hop) {
				hops = append(hops, &s.hops[i])
			}
		}
	}
	slices.SortStableFunc(hops, func(a, b *hop) int {
		return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.at, b.at), a.Hops-b.Hops, a.station.index-b.station.index)
	})
	nodes := map[wire.ID]int{}
	for _, s := range n.stations {
		nodes[s.name.ID()] = s.index
	}
	for len(hops) > 0 {
		end := 1
		for end < len(hops) && hops[end].Tag == hops[0].Tag {
			end++
		}
		trips, hops = append(trips, tripsOf(hops[:end], nodes)...), hops[end:]
	}
	return trips
}

// A traveller is one copy of a packet. A detour can make a second.
type traveller struct {
	breakdown.Trip
	sending int
	step    relay.Step // its last
	at      time.Duration
}

// tripsOf makes a trip of each sending of one packet: that of the copy which arrived first, or else of the last seen.
func tripsOf(hops []*hop, nodes map[wire.ID]int) (trips []breakdown.Trip) {
	type place struct {
		at, toward *station
		hops       int
	}
	travellers := map[place]traveller{}
	for _, h := range hops {
		here := place{at: h.station, hops: h.Hops}
		t, known := travellers[here]
		switch h.Step {
		case relay.Sent:
			t, known = h.traveller(len(trips), nodes), true
			trips = append(trips, t.Trip)
		case relay.Came, relay.Escorted:
			t, known = travellers[place{h.station.portTo(h.Friend).peer, h.station, h.Hops - 1}]
		}
		if !known { // it was sent before time 0
			continue
		}
		t.take(h)
		if travellers[here] = t; h.Step == relay.Left {
			travellers[place{h.station, h.station.portTo(h.Friend).peer, h.Hops}] = t
		}
		if trips[t.sending].Lost {
			trips[t.sending] = t.Trip
		}
	}
	return trips
}

func (h *hop) traveller(sending int, nodes map[wire.ID]int) traveller {
	to, known := nodes[h.To]
	if !known {
		to = breakdown.Landmark
	}
	path := []breakdown.Stop{{Node: h.station.index, At: h.at}}
	return traveller{Trip: breakdown.Trip{Kind: h.Kind, To: to, Bytes: h.Bytes, Path: path, Lost: true}, sending: sending, at: h.at}
}

// take finds the cause of the time since the last step.
func (t *traveller) take(h *hop) {
	spent, cause := h.at-t.at, breakdown.Queue
	switch {
	case h.Step == relay.Came, h.Step == relay.Escorted:
		l := h.station.portTo(h.Friend).link
		t.Spent[breakdown.LeastDelay] += l.Delay
		t.Spent[breakdown.Airtime] += l.Airtime(h.bytes)
		t.Path = append(slices.Clip(t.Path), breakdown.Stop{Node: h.station.index, At: h.at})
		if spent -= l.Delay + l.Airtime(h.bytes); spent > 2*l.Delay+l.Airtime(h.bytes) {
			cause = breakdown.Resent
		}
	case t.step == relay.Stranded:
		cause = breakdown.Stranded
	case t.step == relay.Detoured || h.Step == relay.Detoured:
		cause = breakdown.DeadLink
	case h.Step == relay.Arrived:
		t.To, t.Lost = h.station.index, false
	}
	t.Spent[cause] += spent
	t.step, t.at = h.Step, h.at
}

package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// Links on one medium have its capacity between them, and on a half-duplex one so have their two directions.

// channelLoads is the capacity of some links that are all on one medium: that of the best, while any is up.
func (o *overload) channelLoads(m *scenario.Medium, links []int) []load {
	var best float64
	var ups []load
	for _, link := range links {
		if l := o.s.Links[link]; l.Usable() {
			best, ups = max(best, m.KbitPerS*1000/8*(1-l.Loss)), append(ups, o.linkLoads(link, 1)...)
		}
	}
	var loads []load
	up, rate := 0.0, 0.0
	for _, l := range inOrder(ups) {
		up += l.capacity
		if now := best * min(1, max(0, up)); now != rate {
			loads, rate = append(loads, load{at: l.at, capacity: now - rate}), now
		}
	}
	return loads
}

// searchMedia makes the queue of each half-duplex medium on a path between two nodes at a time known, and reports whether
// that added one.
func (o *overload) searchMedia(from, to int, at time.Duration) (added bool) {
	if len(o.s.Media) == 0 {
		return false
	}
	for _, link := range o.anyPath(from, to, at) {
		number := o.s.Links[link].Medium
		if number > 0 && o.s.Media[number-1].HalfDuplex() && !slices.ContainsFunc(o.shared, func(c sharedCut) bool { return c.medium == number }) {
			o.shared, added = append(o.shared, o.cutAtMedium(number, at)), true
		}
	}
	return added
}

// A sharedCut is a half-duplex medium as one queue, for all the mail between the pieces that only it joined at some time.
type sharedCut struct {
	medium int     // as links number it
	piece  []int32 // of each node, from 1; or 0 if it reached no node on the medium
	queues queues
}

func (c *sharedCut) parts(a, b int) bool {
	return c.piece[a] != c.piece[b] && c.piece[a] > 0 && c.piece[b] > 0
}

func (o *overload) cutAtMedium(number int, at time.Duration) sharedCut {
	m, c := &o.s.Media[number-1], sharedCut{medium: number, piece: make([]int32, len(o.s.Nodes))}
	otherWay := func(e scenario.Edge) bool {
		l := o.s.Links[e.Link]
		return l.Medium != number && l.Usable() && o.timeline.Links[e.Link].UpAt(at)
	}
	for i, member := range m.Nodes {
		if c.piece[member] > 0 {
			continue
		}
		for v, reached := range spread(o.edges, member, otherWay) {
			if reached {
				c.piece[v] = int32(i + 1)
			}
		}
	}
	var own, rows []int
	var loads []load
	for link, l := range o.s.Links {
		if l.Medium == number {
			own = append(own, link)
		} else if c.piece[l.A] != c.piece[l.B] { // it was down then, and has room both ways whenever it is up
			loads = append(loads, o.linkLoads(link, 2*goodput(l))...)
		}
	}
	for row, r := range o.s.Traffic {
		if c.parts(r.From, r.To) {
			rows = append(rows, row)
		}
	}
	c.queues = o.playRows(append(loads, o.channelLoads(m, own)...), rows, func(r *scenario.Row) (bytes float64, copied bool) {
		alone := !slices.ContainsFunc(o.edges[r.From], func(e scenario.Edge) bool { return o.s.Links[e.Link].Medium != number })
		return m.LeastTime(wireBytes(r.Bytes)).Seconds() * m.KbitPerS * 1000 / 8, alone
	})
	return c
}

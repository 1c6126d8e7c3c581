package scenario

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// A Span is the time from From until just before To.
type Span struct {
	From, To time.Duration
}

// Outages are the spans in which something is down. They are in order, and don't overlap. One that never ends
// lasts until Forever. One may be empty: a node that is killed and started at the same time was still down.
type Outages []Span

// Next returns the first outage that ends after at, or an empty one at Forever.
func (o Outages) Next(at time.Duration) Span {
	if i := sort.Search(len(o), func(i int) bool { return o[i].To > at }); i < len(o) {
		return o[i]
	}
	return Span{Forever, Forever}
}

// UpAt reports whether no outage covers the time.
func (o Outages) UpAt(at time.Duration) bool { return o.Next(at).From > at }

// UpThrough reports whether no outage touches the times from first to last, both included.
func (o Outages) UpThrough(first, last time.Duration) bool { return o.Next(first).From > last }

func (o Outages) set(at time.Duration, down bool) Outages {
	switch open := len(o) > 0 && o[len(o)-1].To == Forever; {
	case down && !open:
		return append(o, Span{at, Forever})
	case open && !down:
		o[len(o)-1].To = at
	}
	return o
}

func (o Outages) union(other Outages) Outages {
	if len(other) == 0 {
		return o
	}
	all := slices.Concat(o, other)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	merged := all[:1]
	for _, span := range all[1:] {
		if last := &merged[len(merged)-1]; span.From <= last.To {
			last.To = max(last.To, span.To)
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}

// A Timeline says when each node and link is down. It is safe for concurrent use.
type Timeline struct {
	Nodes []Outages // killed or paused
	Links []Outages // cut, or with an end that is killed or paused
}

// Timeline plays the faults.
func (s *Scenario) Timeline() *Timeline {
	t := &Timeline{Nodes: make([]Outages, len(s.Nodes)), Links: make([]Outages, len(s.Links))}
	for _, f := range s.Faults {
		switch f.Action {
		case Cut, Restore:
			t.Links[f.Target] = t.Links[f.Target].set(f.At, f.Action == Cut)
		case Kill, Start, Pause, Resume:
			t.Nodes[f.Target] = t.Nodes[f.Target].set(f.At, f.Action == Kill || f.Action == Pause)
		}
	}
	for i, l := range s.Links {
		t.Links[i] = t.Links[i].union(t.Nodes[l.A]).union(t.Nodes[l.B])
	}
	return t
}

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

// Union returns the times that either list covers. The lists may be in any order, and may overlap.
func (o Outages) Union(other Outages) Outages {
	all := slices.Concat(o, other)
	if len(all) == 0 {
		return nil
	}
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
	Links []Outages // cut either way, missing from an end's settings, too lossy for a path, or with an end that is killed or paused
}

// Timeline plays the faults.
func (s *Scenario) Timeline() *Timeline {
	t := &Timeline{Nodes: make([]Outages, len(s.Nodes)), Links: make([]Outages, len(s.Links))}
	lossy := s.Spells(len(s.Links), func(f Fault) (bool, bool) {
		return f.Action == Disturb || f.Action == Calm, f.Air.Loss > MaxPathLoss
	})
	moves := make([]Outages, len(s.Nodes))
	for _, f := range s.Faults {
		switch f.Action {
		case Move: // a path through the old address ends, and another begins
			moves[f.Target] = append(moves[f.Target], Span{f.At, f.At})
		case Cut, Restore:
			t.Links[f.Target] = t.Links[f.Target].set(f.At, f.Action == Cut)
		case Kill, Start, Pause, Resume:
			t.Nodes[f.Target] = t.Nodes[f.Target].set(f.At, f.Action == Kill || f.Action == Pause)
		}
	}
	unlisted := [...][]Outages{s.Unlisted(0), s.Unlisted(1)}
	for i, l := range s.Links {
		t.Links[i] = t.Links[i].Union(slices.Concat(lossy[i], unlisted[0][i], unlisted[1][i], t.Nodes[l.A], t.Nodes[l.B], moves[l.A], moves[l.B]))
	}
	return t
}

// Unlisted gives, for each link, the times in which the settings of that side lacked the other.
func (s *Scenario) Unlisted(side int) []Outages {
	spells := make([]Outages, len(s.Links))
	for i, l := range s.Links {
		spells[i] = spells[i].set(-MaxTime, l.Later)
	}
	for _, f := range s.Faults {
		if f.Action.ChangesFriends() && f.Way.From(side) {
			spells[f.Target] = spells[f.Target].set(f.At, f.Action == Unfriend)
		}
	}
	return spells
}

// Spells lists, for each of that many targets, the times in which a condition held. The function says whether a
// fault bears on the condition, and if so whether it holds from then on.
func (s *Scenario) Spells(targets int, effect func(Fault) (bears, holds bool)) []Outages {
	spells := make([]Outages, targets)
	for _, f := range s.Faults {
		if bears, holds := effect(f); bears {
			spells[f.Target] = spells[f.Target].set(f.At, holds)
		}
	}
	return spells
}

// Early returns the timeline with every outage starting earlier by a lead. What is up in it stays up for that long.
func (t *Timeline) Early(lead time.Duration) *Timeline {
	shift := func(all []Outages) []Outages {
		early := make([]Outages, len(all))
		for i, outages := range all {
			for _, o := range outages {
				early[i] = append(early[i], Span{o.From - lead, o.To})
			}
			early[i] = early[i].Union(nil)
		}
		return early
	}
	return &Timeline{shift(t.Nodes), shift(t.Links)}
}

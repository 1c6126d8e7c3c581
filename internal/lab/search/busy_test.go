package search

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

const (
	busyFor     = 98 * time.Second
	cutAt       = 14 * time.Second
	cutFor      = 44 * time.Second
	lastTrouble = 62 * time.Second
)

// busyCoast has one name, with nine links of 250 kbit/s and one of 1,000, that takes or sends perSecond messages.
// They are 600 bytes on average, since one in 200 has 64 KiB. A third of the coast is cut off meanwhile.
func busyCoast(seed uint64, perSecond float64, sends bool) (s *scenario.Scenario, busy int, err error) {
	if s, err = gen.Coast(gen.Options{Nodes: 180, Weather: "calm", Load: 2, Seconds: int(busyFor.Seconds()), Seed: seed}); err != nil {
		return nil, 0, err
	}
	d, edges := newDice(seed), s.Edges()
	byPlace := d.Perm(len(s.Nodes))
	slices.SortStableFunc(byPlace, func(a, b int) int { return cmp.Compare(s.Nodes[a].X, s.Nodes[b].X) })
	mainland, island := byPlace[:120], byPlace[120:]
	busy = mainland[slices.IndexFunc(mainland, func(v int) bool { return len(edges[v]) == 10 })]
	for _, e := range edges[busy] {
		s.Links[e.Link].KbitPerS = 250
	}
	s.Links[draw.OneOf(d, edges[busy]...).Link].KbitPerS = 1000

	for i := range int(perSecond * busyFor.Seconds()) {
		row := scenario.Row{
			At: d.Within(busyFor).Round(ms), From: (busy + 1 + d.IntN(len(s.Nodes)-1)) % len(s.Nodes), To: busy,
			Bytes: d.Count(32, 1000), Deadline: draw.OneOf(d, 45*time.Second, 10*time.Minute, time.Hour),
		}
		if i%200 == 0 {
			row.Bytes = scenario.MaxBody
		}
		if sends {
			row.From, row.To = row.To, row.From
		}
		s.Traffic = append(s.Traffic, row)
	}
	scenario.SortRows(s.Traffic)

	outage := func(begin, end scenario.Action, target int, at, length time.Duration) {
		s.Faults = append(s.Faults, scenario.Fault{At: at, Action: begin, Target: target}, scenario.Fault{At: at + length, Action: end, Target: target})
	}
	for i, l := range s.Links {
		if slices.Contains(island, l.A) != slices.Contains(island, l.B) {
			outage(scenario.Cut, scenario.Restore, i, cutAt, cutFor)
		}
	}
	for i, v := range d.Perm(len(s.Nodes))[:30] {
		length := d.Duration(time.Second, 10*time.Second).Round(ms)
		if at := d.Within(lastTrouble - length).Round(ms); i%2 == 0 {
			outage(scenario.Kill, scenario.Start, v, at, length)
		} else {
			outage(scenario.Pause, scenario.Resume, v, at, length)
		}
	}
	scenario.SortFaults(s.Faults)
	return s, busy, nil
}

// estrange leaves none of a node's friends linked to another.
func estrange(s *scenario.Scenario, node int) {
	friends := s.Edges()[node]
	isFriend := func(v int) bool {
		return slices.ContainsFunc(friends, func(e scenario.Edge) bool { return e.Friend == v })
	}
	for i, l := range s.Links {
		if isFriend(l.A) && isFriend(l.B) {
			s.Links[i].Loss = 1
		}
	}
}

// All of its mail goes to two keepers, and is more than one of its slow links can carry.
func TestABusyNameOnSlowLinksResumesInTime(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct{ sends, estranged bool }{
		"it takes": {}, "no friends in common": {estranged: true}, "it sends": {sends: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const seed = 3
			s, busy, err := busyCoast(seed, 32, c.sends)
			if err != nil {
				t.Fatal(err)
			}
			if c.estranged {
				estrange(s, busy)
			}
			h, err := sim.Run(s, sim.Options{Seed: seed, Workers: 1})
			if err != nil {
				t.Fatal(err)
			}
			r, err := check.Judge(s, h)
			if err != nil {
				t.Fatal(err)
			}
			if broken := r.Violations.ByKey(); len(broken) > 0 || r.Exempt > 0 {
				t.Errorf("violations %v, and %d rows exempt: %v", broken, r.Exempt, r.Examples)
			}
		})
	}
}

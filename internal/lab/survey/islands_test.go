package survey

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// islands are two meshes of lossy radios, with two of 96 kbit/s between them. Those are cut for 45 s, and return to a burst.
// Strangers write across them at that rate, and three times as fast in the burst.
func islands(seed uint64, perSecond float64) *scenario.Scenario {
	const each, cut, heal, burst, end = 200, 5 * time.Second, 50 * time.Second, 15 * time.Second, 90 * time.Second
	d, s := draw.New(seed, 0), &scenario.Scenario{Towns: []string{"west", "east"}}
	for v := range 2 * each {
		s.Nodes = append(s.Nodes, scenario.Node{Name: fmt.Sprint("house-", v), Town: v / each})
	}
	for town := range 2 {
		draw.Grid(each, 14, func(a, b int) {
			s.Links = append(s.Links, scenario.Link{A: town*each + a, B: town*each + b, Delay: d.During(3*time.Millisecond, 15*time.Millisecond),
				KbitPerS: draw.OneOf(d, 500, 1000, 4000), Loss: draw.OneOf(d, 0.01, 0.02, 0.05)})
		})
	}
	for _, foot := range []int{76, 119} {
		s.Links = append(s.Links, scenario.Link{A: foot, B: each + foot, Delay: 7 * time.Millisecond, KbitPerS: 96, Loss: 0.02})
		s.Faults = append(s.Faults, scenario.Fault{At: cut, Action: scenario.Cut, Target: len(s.Links) - 1},
			scenario.Fault{At: heal, Action: scenario.Restore, Target: len(s.Links) - 1})
	}
	write := func(at time.Duration) {
		from := d.IntN(2 * each)
		s.Traffic = append(s.Traffic, scenario.Row{At: at, From: from, To: (1-from/each)*each + d.IntN(each), Bytes: int(d.Scaled(100, 700)), Deadline: time.Hour})
	}
	for at := range d.Arrivals(perSecond, end) {
		write(at)
	}
	for at := range d.Arrivals(2*perSecond, burst) {
		write(heal + at)
	}
	scenario.SortRows(s.Traffic)
	scenario.SortFaults(s.Faults)
	return s
}

// What speeds mail up on an idle radio must not take the room of a full one. Version 0.6 has none of that.
func TestFullRadiosBetweenIslandsCarryLittleButMail(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		perSecond float64
		cut       bool
		most      uint64 // bytes for each letter; version 0.6 needs 850 and 790
	}{"a burst": {28, false, 950}, "a heal into a burst": {16, true, 880}} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, ", ", seed), func(t *testing.T) {
				t.Parallel()
				s := islands(seed+1, c.perSecond)
				if !c.cut {
					s.Faults = nil
				}
				r := must(check.Judge(s, must(sim.Run(s, sim.Options{Seed: 1, Workers: 1}))))
				each := r.LinkBytes.Bridges.Total() / uint64(r.Delivered)
				if r.Violations.Total() > 0 || r.Delivered < r.Accepted || each > c.most {
					t.Errorf("%d of %d letters arrived, with %d bytes each, and %+v", r.Delivered, r.Accepted, each, r.Violations)
				}
			})
		}
	}
}

// Version 0.6 refuses a tenth of these letters, and has none late.
func TestIslandsThatHealIntoAFloodDeliverInTime(t *testing.T) {
	knownissue.Expect(t, "Mail across a slow or flooded link can be over 30 s late")
	s := islands(1, 24)
	if r := must(check.Judge(s, must(sim.Run(s, sim.Options{Seed: 1, Workers: 1})))); r.Violations.Total() > 0 {
		t.Errorf("%+v", r.Violations)
	}
}

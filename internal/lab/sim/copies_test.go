package sim

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// The hub b accepts a letter at 1 s for d, which is off. Some disks are wiped at 5 s.
func TestTheDisksAreRead(t *testing.T) {
	for name, c := range map[string]struct {
		wiped  []int
		erased bool
	}{
		"its own":          {[]int{1}, false},
		"and one friend's": {[]int{1, 0}, false},
		"both friends'":    {[]int{0, 2}, false},
		"all three":        {[]int{0, 1, 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := &scenario.Scenario{
				Towns: []string{""}, Nodes: []scenario.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}},
				Traffic: []scenario.Row{{At: time.Second, From: 1, To: 3, Bytes: 100, Deadline: time.Hour}},
				Faults:  []scenario.Fault{{Action: scenario.Kill, Target: 3}},
			}
			for v := range 3 {
				s.Links = append(s.Links, scenario.Link{A: v, B: v + 1, KbitPerS: 1000})
			}
			for _, v := range c.wiped {
				s.Faults = append(s.Faults, scenario.Fault{At: 5 * time.Second, Action: scenario.Kill, Target: v},
					scenario.Fault{At: 5 * time.Second, Action: scenario.Wipe, Target: v})
			}
			h, err := Run(s, Options{Seed: 1, Workers: 1, CountCopies: true})
			if err != nil {
				t.Fatal(err)
			}
			disks, offer := h.Measures.Disks, h.Offers[0]
			if offer.Copies != 3 || disks.CopiesCounted != 1 || len(disks.FalseCopies) != 0 {
				t.Errorf("%+v, and the disks show %+v", offer, disks)
			}
			var found history.Erasure
			for _, e := range disks.Erasures {
				if e.Node == 1 && e.First <= offer.Answered && e.Last >= offer.At {
					found = e
				}
			}
			if (found.Copies == 2) != c.erased || (found.At == 5*time.Second) != c.erased {
				t.Errorf("the disks show %+v", disks.Erasures)
			}
		})
	}
}

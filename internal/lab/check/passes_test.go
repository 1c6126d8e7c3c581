package check

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Four towns form a chain, and n1 floods the third. The links behind that town are narrower than the one into it.
func TestAFloodExcusesMailThatMustPassThroughItsTown(t *testing.T) {
	for name, c := range map[string]struct {
		from, to int
		wayRound bool
		want     []string
	}{
		"through it":           {0, 4, false, nil},
		"against the flood":    {4, 0, false, []string{"late_resume"}},
		"from behind it":       {2, 4, false, []string{"late_resume"}},
		"there is a way round": {0, 4, true, []string{"late_resume"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := line(6)
			r.s.Links, r.s.Towns = nil, []string{"first", "before", "flooded", "last"}
			for v, town := range []int{0, 1, 2, 3, 3, 2} {
				r.s.Nodes[v].Town = town
			}
			for _, l := range [][3]int{{0, 1, 1000}, {1, 2, 40}, {2, 3, 20}, {3, 4, 10}, {2, 5, 1000}} {
				r.link(l[0], l[1], l[2])
			}
			if c.wayRound {
				r.link(0, 3, 1000)
			}
			for range 20 {
				r.send(40, 1, 5).sized(1000).deliver(45)
			}
			r.offer(42, c.from, c.to, history.Busy)
			r.expect(t, c.want...)
		})
	}
}

// Two links carry 20,000 bytes a second, and a letter costs 1,200 each time that it crosses.
func TestASendersLinksAlsoCarryOneCopy(t *testing.T) {
	for perSecond, want := range map[int][]string{8: {"late_resume"}, 10: nil} {
		r := line(3)
		r.s.Links = nil
		r.link(0, 1, 80)
		r.link(0, 2, 80)
		r.link(1, 2, 1000)
		for i := range 10 * perSecond {
			at := 40 + float64(i)/float64(perSecond)
			r.send(at, 0, 1).sized(1000).deliver(at + 3)
		}
		r.offer(50, 0, 1, history.Busy)
		r.expect(t, want...)
	}
}

func TestASenderWithOneFriendInReachNeedsNoSecondCopy(t *testing.T) {
	r := line(3)
	r.s.Links = nil
	r.link(0, 1, 160)
	r.link(0, 2, 160)
	r.fault(0, scenario.Kill, 2)
	for i := range 100 {
		at := 40 + float64(i)/10
		r.send(at, 0, 1).sized(1000).deliver(at + 3)
	}
	r.offer(50, 0, 1, history.Busy)
	r.expect(t, "late_resume")
}

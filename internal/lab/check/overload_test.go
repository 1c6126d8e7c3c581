package check

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Fibre joins the shelter n0 to n1. Four radios lead from n1 to a ring, n2 to n5, and each of those has a sender behind
// one more radio, n6 to n9. So no sender's narrowest cut is more than its own link. n10 has a thin one to n1 alone.
func islandCoast() run {
	r := line(11)
	r.s.Links = nil
	r.link(0, 1, 20_000)
	for v := 2; v < 6; v++ {
		r.link(1, v, 100)
	}
	for v := 2; v < 6; v++ {
		r.link(v, 2+(v-1)%4, 1000)
		r.link(v, v+4, 250)
	}
	r.link(1, 10, 20)
	return r
}

func TestManySendersFillTheCutRoundAnIsland(t *testing.T) {
	// The four radios carry 50,000 bytes a second. Each sender offers a body every 100 ms, from 40 s.
	flood := func(r run, bytes, seconds int) {
		for tick := range 10 * seconds {
			for from := 6; from < 10; from++ {
				at := 40 + float64(tick)/10
				r.send(at, from, 0).sized(bytes).deliver(at + 1)
			}
		}
	}
	const fits, overflows = 840, 1100 // 41,600 and 60,000 bytes a second
	for name, c := range map[string]struct {
		bytes, seconds int
		then           func(r run)
		exempt         bool
	}{
		"a flooder is refused":          {overflows, 10, func(r run) { r.offer(50, 6, 0, history.Busy) }, true},
		"another that must cross it":    {overflows, 10, func(r run) { r.offer(50, 2, 1, history.Busy) }, true},
		"a wait behind 5 s of work":     {overflows, 30, func(r run) { r.send(70, 6, 0).deliver(101) }, true},
		"a wait behind less":            {overflows, 10, func(r run) { r.send(50, 6, 0).deliver(81) }, false},
		"the flood fits":                {fits, 10, func(r run) { r.offer(50, 6, 0, history.Busy) }, false},
		"it fits only all four radios":  {fits, 20, func(r run) { r.outage(scenario.Cut, 1, 1, 100); r.offer(60, 7, 0, history.Busy) }, true},
		"after the queue has drained":   {overflows, 10, func(r run) { r.offer(53, 6, 0, history.Busy) }, false},
		"from inside the island":        {overflows, 10, func(r run) { r.offer(50, 1, 0, history.Busy) }, false},
		"from another side":             {overflows, 30, func(r run) { r.offer(70, 10, 0, history.Busy) }, false},
		"out of the island":             {overflows, 10, func(r run) { r.offer(50, 0, 6, history.Busy) }, false},
		"between two flooders":          {overflows, 10, func(r run) { r.offer(50, 6, 7, history.Busy) }, false},
		"a fast way in has room for it": {overflows, 10, func(r run) { r.link(1, 2, 1000); r.offer(50, 6, 0, history.Busy) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := islandCoast()
			flood(r, c.bytes, c.seconds)
			if c.then(r); !c.exempt {
				r.expect(t, "late_resume")
			} else if j := r.expect(t); j.Exempt != 1 {
				t.Errorf("%d exempt", j.Exempt)
			}
		})
	}
}

// Mail for a name that is cut off on the senders' own side never comes to the four radios.
func TestMailThatIsStrandedElsewhereFillsNoIslandsCut(t *testing.T) {
	r := islandCoast()
	const cutOff, itsLink = 9, 12
	r.outage(scenario.Cut, itsLink, 1, 1000)
	for tick := range 100 {
		for from := 6; from < 8; from++ {
			r.offer(40+float64(tick)/10, from, cutOff, history.Busy).sized(3000)
		}
	}
	r.offer(50, 8, 0, history.Busy)
	r.expect(t, "late_resume")
}

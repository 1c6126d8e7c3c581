package check

import (
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// n0, n4 and n5 hang on n1. The link n1-n2 carries 1,200 bytes a second, and n3 lies behind it.
func thinBridge() run {
	r := line(6)
	r.s.Links, r.h.End = nil, sec(600)
	for _, l := range [][2]int{{0, 1}, {1, 2}, {2, 3}, {4, 1}, {5, 1}} {
		r.link(l[0], l[1], 10_000)
	}
	r.s.Links[1].KbitPerS, r.s.Links[1].Loss = 12, 0.2
	return r
}

func TestStrandedMailTakesTheTimeThatItsBytesNeed(t *testing.T) {
	// While an outage lasts, until 100 s, n0 and n4 each accept 50 letters that take a second of the bridge.
	strand := func(r run, first, last float64) {
		for i := range 100 {
			r.send(float64(10+i/2), 4*(i%2), 3).sized(1000).deadline(1000).deliver(first + (last-first)*float64(i)/99)
		}
	}
	for outage, begin := range map[string]func(run){
		"at the bridge": func(r run) { r.outage(scenario.Cut, 1, 1, 100) },
		"behind it":     func(r run) { r.outage(scenario.Kill, 3, 1, 100) },
	} {
		for name, c := range map[string]struct {
			then func(r run)
			late int
			why  excuse
		}{
			"30 s after the queue":      {then: func(r run) { strand(r, 130, 229.9) }},
			"later":                     {func(r run) { strand(r, 130, 230.1) }, 1, pastBacklog},
			"it begins late":            {func(r run) { strand(r, 130.1, 200) }, 2, standstill},
			"a light sender is quick":   {then: func(r run) { strand(r, 101, 220); r.send(120, 5, 3).deliver(150) }},
			"a light sender waits":      {func(r run) { strand(r, 101, 220); r.send(120, 5, 3).deliver(150.1) }, 1, lightSender},
			"a light sender gets 429":   {func(r run) { strand(r, 101, 220); r.offer(140, 5, 3, history.Busy) }, 1, lightSender},
			"a heavy one waits":         {then: func(r run) { strand(r, 101, 220); r.send(120, 5, 3).sized(3000).deadline(1000).deliver(220) }},
			"more behind one's own":     {then: func(r run) { strand(r, 101, 220); r.send(120, 0, 3).deadline(1000).deliver(221) }},
			"429 behind one's own":      {then: func(r run) { strand(r, 101, 220); r.offer(140, 0, 3, history.Busy) }},
			"the other way is not full": {func(r run) { strand(r, 101, 220); r.send(120, 3, 0).sized(3000).deliver(151) }, 1, none},
		} {
			t.Run(outage+"/"+name, func(t *testing.T) {
				r := thinBridge()
				begin(r)
				c.then(r)
				j := r.judge(t)
				if j.Violations.Total() != c.late || j.Violations.LateResume != c.late || c.late > 0 && !strings.HasSuffix(j.Examples[0].What, string(c.why)) {
					t.Error(j.Verdict())
				}
			})
		}
	}
}

// The letter needs 66 s of the bridge, which is up for 40 s in each 100. A perfect queue has passed it at 126 s.
func TestWhatHasCrossedIsKept(t *testing.T) {
	for arrives, want := range map[float64][]string{230: nil, 230.1: {"late_resume"}} {
		r := thinBridge()
		for at := 40.0; at < 500; at += 100 {
			r.outage(scenario.Cut, 1, at, at+60)
		}
		r.send(0, 0, 3).sized(scenario.MaxBody).deadline(1000).deliver(arrives)
		r.expect(t, want...)
	}
}

func TestMailForANameThatIsCutOffIsNoFlood(t *testing.T) {
	r := thinBridge()
	r.fault(1, scenario.Kill, 3)
	for range 100 {
		r.send(40, 0, 3).sized(1000).deadline(1000)
	}
	r.offer(41, 4, 2, history.Busy)
	r.expect(t, "late_resume")
}

package check

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// share puts links on a channel of 1,000 bytes a second that needs no key-up.
func (r run) share(links ...int) {
	m := scenario.NewMedium("air", scenario.Bridge, 8)
	m.KeyUp = 0
	r.s.Share(m, links)
}

// Each flow fits a link of its own, and two do not fit one channel. The last letter of the first is 35 s late.
func TestLinksOnAMediumHaveItsCapacityBetweenThem(t *testing.T) {
	for name, test := range map[string]struct {
		other  [2]int
		shared []int
		exempt bool
	}{
		"a link of its own":      {[2]int{1, 0}, nil, false},
		"both directions":        {[2]int{1, 0}, []int{0}, true},
		"another pair":           {[2]int{2, 3}, []int{0, 2}, true},
		"a pair on another link": {[2]int{2, 3}, []int{0}, false},
	} {
		r := line(4)
		for i := range r.s.Links {
			r.s.Links[i].KbitPerS = 8
		}
		if test.shared != nil {
			r.share(test.shared...)
		}
		for at := 1.0; at < 60; at++ {
			r.send(at, 0, 1).sized(600).deliver(at + 1)
			r.send(at, test.other[0], test.other[1]).sized(600).deliver(at + 1)
		}
		r.send(60, 0, 1).deliver(95)
		r.h.Scenario = r.s.Fingerprint()
		if got, err := Judge(r.s, r.h); err != nil || got.Passed() != test.exempt || (got.Exempt == 1) != test.exempt {
			t.Errorf("%s: %v\n%s", name, err, got.Verdict())
		}
	}
}

func TestTheFloorAndTheUseOfAMedium(t *testing.T) {
	r := line(2)
	r.share(0)
	r.send(1, 0, 1).sized(920).deliver(3)
	r.h.Measures.Flows = []history.Flow{{Control: 20_000}, {Back: true, Control: 30_000}}
	plain := r.expect(t)
	r.s.Media[0].KeyUp = 100 * time.Millisecond
	figures(t, map[string][2]*float64{
		"use":    {plain.BusiestLink, new(0.25)},
		"floor":  {plain.FloorP50Ms, new(15 + 1000 + 2*80.0)},
		"key-up": {r.expect(t).FloorP50Ms, new(15 + 1000 + 2*80 + 3*100.0)},
	})
}

func TestMailAcrossAThinLinkIsAlsoTimedFromTheEndOfItsOutage(t *testing.T) {
	r := line(2)
	r.link(0, 1, 5)
	r.fault(5, scenario.Cut, 0)
	r.outage(scenario.Cut, 1, 20, 60)
	r.outage(scenario.Cut, 1, 63, 70)
	r.send(1, 0, 1).deliver(1.1)
	r.send(10, 0, 1).deliver(13)
	r.send(17, 0, 1).deliver(74)
	r.send(30, 1, 0).deliver(75)
	got := r.expect(t).Thin
	figures(t, map[string][2]*float64{
		"with outages": {got.Crossing.P99Ms, new(57000.0)}, "count": {new(float64(got.SinceUp.Eligible)), new(3.0)},
		"p50": {got.SinceUp.P50Ms, new(4000.0)}, "p99": {got.SinceUp.P99Ms, new(5000.0)},
	})
}

func TestMailThatMustCrossAThinLinkIsTimedApart(t *testing.T) {
	r := line(3)
	r.link(0, 2, 5)
	r.fault(70, scenario.Cut, 1)
	r.send(10, 0, 2).deliver(10.1)
	r.send(100, 0, 2).deliver(109)
	r.send(140, 2, 0).deliver(143)
	r.send(150, 0, 1).deliver(150.2)
	r.h.Measures.Channels = [][3]report.Air{{2: {Mail: report.Cost{Bytes: 600}, Busy: 10 * time.Second, ControlBusy: time.Second}}}
	got := r.expect(t).Thin
	figures(t, map[string][2]*float64{
		"crossing": {got.Crossing.P99Ms, new(9000.0)}, "first minute": {got.CrossingFirstMinute.P50Ms, new(9000.0)},
		"later": {got.CrossingLater.P99Ms, new(3000.0)}, "clear": {got.Clear.P99Ms, new(200.0)},
		"use": {got.Channels[0].Later.Use, new(0.25)}, "control": {got.All.Later.ControlUse, new(0.025)}, "bytes": {got.BytesPerCrossing, new(600.0)},
	})

	r = line(2)
	r.share(0)
	r.send(30, 0, 1).deliver(31)
	r.h.Measures.Channels = make([][3]report.Air, 1)
	if got := r.expect(t).Thin; got.BytesPerCrossing != nil || got.All.Later.Use != nil {
		t.Errorf("a run that ends in its first minute has %+v", got)
	}
}

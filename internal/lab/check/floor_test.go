package check

import (
	"math"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestTheFloor(t *testing.T) {
	// 1,000 bytes with their header take 32 ms of a link, and a header alone 2.56. The way round is 10 ms longer.
	r := line(3)
	r.link(0, 2, 250)
	r.s.Links[0].Delay, r.s.Links[1].Delay, r.s.Links[2].Delay = 3*time.Millisecond, 2*time.Millisecond, 27*time.Millisecond
	r.outage(scenario.Cut, 2, 50, 60)
	r.send(1, 0, 2).sized(920).deliver(1.2)
	r.send(2, 2, 2).deliver(2.001)
	r.send(3, 0, 2).sized(1001).deliver(4)
	r.send(55, 0, 2).sized(920).deliver(55.3)
	const direct = 15 + 27 + 32 + 2*(2+2.56)
	j := r.expect(t)
	figures(t, map[string][2]*float64{
		"p50": {j.FloorP50Ms, new(direct)}, "p99": {j.FloorP99Ms, new(direct + 10)},
		"ratio of p50": {j.P50OverFloor, new(200 / direct)}, "ratio of p99": {j.P99OverFloor, new(300 / (direct + 10))},
	})
}

// A link that loses a twentieth loses some packet of three once in seven times, and two once in seventy.
func TestTheFloorResendsAfterARoundTrip(t *testing.T) {
	r := line(2)
	r.s.Links[0] = scenario.Link{B: 1, KbitPerS: scenario.MaxKbitPerS, Delay: 10 * time.Millisecond, Loss: 0.05}
	for range 10_000 {
		r.send(1, 0, 1).deliver(2)
	}
	if j := r.expect(t); math.Round(*j.FloorP50Ms) != 45 || math.Round(*j.FloorP99Ms) != 45+2*20 {
		t.Error(*j.FloorP50Ms, *j.FloorP99Ms)
	}
}

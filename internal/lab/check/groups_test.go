package check

import (
	"testing"
	"time"
)

func TestEachDeadlineHasItsOwnFigures(t *testing.T) {
	r := line(2)
	r.send(1, 0, 1).deliver(2)
	r.send(3, 0, 1).deliver(7)
	r.s.Traffic[0].Deadline, r.s.Traffic[1].Deadline = 90500*time.Millisecond, 30*time.Minute
	by := r.expect(t).ByDeadline
	figures(t, map[string][2]*float64{"short": {by["90.5"].P99Ms, new(1000.0)}, "long": {by["1800"].P50Ms, new(4000.0)}})
	if len(by) != 2 || by["1800"].Offered != 1 || by["1800"].Refused != 0 {
		t.Errorf("got %+v", by)
	}
}

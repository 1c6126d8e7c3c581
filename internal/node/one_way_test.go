package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
)

// The link was quick 20 s before the letter. Clocks drift by at most 0.4 s in that time, so this is no limit.
func TestAnAgeIsRightJustAfterALinkHasSlowedOneWay(t *testing.T) {
	for name, c := range map[string]struct{ quickFor, back time.Duration }{
		"before a reading": {290 * time.Second, 3 * time.Second},
		"between readings": {time.Minute, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			net, err := sim.New([]sim.Link{cable("home", "n0", ms, 10_000), cable("n1", "clinic", ms, 10_000), cable("n0", "n1", ms, 10_000)}, sim.Options{Seed: 1, Workers: 1})
			if err != nil {
				t.Fatal(err)
			}
			net.Run(c.quickFor)
			net.ChangeOneWay("n1", "n0", func(r *radio.Conditions) { r.Delay = c.back })
			net.Run(20 * time.Second)
			accepted := net.Now()
			net.Send("home", offer("clinic", 1))
			net.Run(time.Minute)
			m := net.Inbox("clinic")[0]
			if wrong := m.Age - (m.At - accepted); wrong.Abs() > time.Second {
				t.Errorf("its age is wrong by %s", wrong)
			}
		})
	}
}

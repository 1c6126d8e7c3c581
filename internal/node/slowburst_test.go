package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
)

// The links are quick, and the clinic acknowledges every piece at once. Only its verdicts are slow.
func TestABurstForASlowDiskIsRefusedOrOnTime(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		write   time.Duration
		known   bool // the office has written before
		atLeast int
	}{{5 * ms, false, 1000}, {2 * time.Second, true, 250}, {2 * time.Second, false, 250}, {6 * time.Second, true, 60}} {
		net := settled(t, 1, cable("office", "left", ms, 100_000), cable("office", "right", ms, 100_000),
			cable("clinic", "left", ms, 100_000), cable("clinic", "right", ms, 100_000))
		net.SetDiskDelay("clinic", c.write)
		earlier := 0
		if c.known {
			deliver(t, net, "office", "clinic", resumption)
			net.Run(resumption / 2)
			earlier = len(net.Inbox("clinic"))
		}
		var answers []*sim.Answer
		for range 1000 {
			answers = append(answers, net.Send("office", offer("clinic", 8000)))
			net.Run(2 * ms)
		}
		net.Run(resumption)
		accepted, arrived := taken(answers), len(net.Inbox("clinic"))-earlier
		if arrived < accepted || accepted < c.atLeast {
			t.Errorf("%+v: %d of %d letters have arrived", c, arrived, accepted)
		}
	}
}

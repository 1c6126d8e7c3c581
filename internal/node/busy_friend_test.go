package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/long"
)

// The cut loses a part of the clinic's copies. Its replies to the home's copies then always have one on the link.
func TestACopyThatACutLostIsRepeatedToABusyFriend(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		for cut := 1800 * ms; cut < 5*time.Second; cut += 400 * ms {
			net := settled(t, seed, cable("home", "clinic", 5*ms, 10_000))
			deliver(t, net, "home", "clinic", resumption)
			net.Run(time.Second)
			net.Cut("home", "clinic")
			net.Run(500 * ms)
			net.Send("clinic", offer("home", 30))
			net.Run(cut / 2)
			net.Send("clinic", offer("home", 30))
			net.Run(cut / 2)
			net.Restore("home", "clinic")
			for began := net.Now(); len(net.Inbox("clinic")) < 500; net.Run(3 * ms) {
				if net.Send("home", offer("clinic", 10)); net.Now() > began+10*time.Second {
					t.Fatalf("%d letters can be read 10 s after a cut of %s", len(net.Inbox("clinic")), cut)
				}
			}
		}
	})
}

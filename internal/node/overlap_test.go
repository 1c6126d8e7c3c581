package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
)

func TestOnIdleLinksALongBodyAddsLittleToTheWaitAndCrossesOnce(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		var links []sim.Link
		for i := range 6 {
			links = append(links, cable(nth(i), nth(i+1), 10*ms, 250))
		}
		net := settled(t, seed, links...)
		wait := func(size int) time.Duration {
			net.Run(2 * time.Second)
			began, read := net.Now(), len(net.Inbox(nth(6)))
			net.Send(nth(0), offer(nth(6), size))
			for len(net.Inbox(nth(6))) == read && net.Now() < began+time.Minute {
				net.Run(ms)
			}
			return net.Now() - began
		}
		const airtime = 6 * 700 * 8 * ms / 250
		if _, short, long := wait(1), wait(1), wait(700); long > short+airtime/3 {
			t.Errorf("one byte took %v, and 700 took %v", short, long)
		}
		if m := net.Node(nth(0)).Status().Mail; m.Pieces != 3 || m.PieceCopies != 3 {
			t.Errorf("%d pieces went %d times", m.Pieces, m.PieceCopies)
		}
	})
}

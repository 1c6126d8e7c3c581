package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
)

func TestFiveNodesOnOneSlowChannelCarryTheirMail(t *testing.T) {
	for seed := range uint64(3) {
		var links []sim.Link
		var leaves []identity.Name
		for i := range 4 {
			l := cable("hub", nth(i), 10*ms, 100_000)
			l.UnknownRate = true
			links, leaves = append(links, l), append(leaves, nth(i))
		}
		net, err := sim.New(links, sim.Options{Seed: seed, Workers: 1})
		if err != nil {
			t.Fatal(err)
		}
		net.ShareChannel(5.5, 100*ms)
		if _, ok := net.Settle(sim.SettleLimit); !ok {
			t.Fatalf("seed %d has not settled", seed)
		}
		for round := range 4 {
			began := net.Now()
			for i, leaf := range leaves {
				net.Send(leaf, offer(leaves[(i+1)%len(leaves)], 60))
			}
			arrive(t, net, 30*time.Second, round+1, leaves...)
			net.Run(began + 30*time.Second - net.Now())
		}
	}
}

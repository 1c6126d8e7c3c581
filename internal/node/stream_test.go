package node_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// The towns are rings, so the bridges' feet are at different distances from the two ends.
func TestOneStreamFillsFourUnequalBridges(t *testing.T) {
	long.Test(t)
	const town, size, peak = 40, 800, 200 // letters a second; the widest bridge takes about 130, and all of them 260
	for seed := range uint64(3) {
		dice := rand.New(rand.NewPCG(seed, 2))
		var links []sim.Link
		for v := range 2 * town {
			for _, step := range []int{1, 7} {
				links = append(links, cable(nth(v), nth(v/town*town+(v+step)%town), time.Duration(1+dice.IntN(5))*ms, 10_000))
			}
		}
		for i, kbitPerS := range []float64{250, 1000, 250, 500} {
			links = append(links, cable(nth(1+10*i+dice.IntN(9)), nth(town+1+dice.IntN(town-1)), 8*ms, kbitPerS))
		}
		net := settled(t, seed, links...)
		var offered, waits []time.Duration
		for start := net.Now(); net.Now() < start+40*time.Second; {
			offered = append(offered, net.Now())
			net.Send(nth(0), offer(nth(town), size))
			net.Run(time.Second / min(peak, 40+6*(net.Now()-start)/time.Second))
		}
		net.Run(2 * time.Second)
		for i, m := range net.Inbox(nth(town)) {
			waits = append(waits, m.At-offered[i])
		}
		if slices.Sort(waits); len(waits) != len(offered) || waits[len(waits)*99/100] > time.Second {
			t.Errorf("seed %d: %d of %d have arrived, with a p99 of %v", seed, len(waits), len(offered), waits[len(waits)*99/100])
		}
	}
}

package node_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// The network is large enough to find names through books. The new node is at its other end, and links lose packets.
func TestANameIsReplacedElsewhereUnderSteadyMail(t *testing.T) {
	long.Test(t)
	const side, home = 13, identity.Name("home")
	for seed := range uint64(2) {
		dice, there, here := rand.New(rand.NewPCG(seed, 2)), nth(0), nth(side*side-1)
		links := append(grid(side), cable(home, there, 5*ms, 1000), cable(home, here, 5*ms, 1000))
		net := settled(t, seed, links...)
		net.Cut(home, here)
		for _, l := range links {
			net.Change(l.A, l.B, func(c *radio.Conditions) { c.Loss = 0.1 * dice.Float64() })
		}
		net.Run(30 * time.Second)
		type sending struct {
			from identity.Name
			at   time.Duration
			*sim.Answer
		}
		var all []sending
		traffic := func(span time.Duration) {
			for end := net.Now() + span; net.Now() < end; net.Run(100 * ms) {
				from := nth(dice.IntN(side * side))
				all = append(all, sending{from, net.Now(), net.Send(from, mail.Offer{To: home, Body: make([]byte, 1500), Deadline: 40 * time.Second})})
			}
		}
		traffic(10 * time.Second)
		net.Kill(home)
		traffic(time.Duration(dice.IntN(10_000)) * ms)
		net.Replace(home)
		net.Cut(home, there)
		net.Restore(home, here)
		net.Start(home)
		started := net.Now()
		traffic(20 * time.Second)
		net.Run(30 * time.Second)
		fates := map[string]int{}
		for _, s := range all {
			if s.Err != nil {
				t.Fatalf("seed %d: %v", seed, s.Err)
			}
			fate, times := fate(net, s.from, s.Answer), timesRead(net, home, s.Answer)
			if fates[fate]++; (fate != "delivered" || times != 1) && (fate != "unknown" || times > 1 || s.at > started+10*time.Second) {
				t.Errorf("seed %d: a message offered %v after the start is %s, and was read %d times", seed, s.at-started, fate, times)
			}
		}
		t.Log(seed, fates)
	}
}

package search

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
)

// By the time that the node is back, its sender asks for it only every 8 s, and each time at another home.
func TestMailSoonFindsANodeThatWasLongOff(t *testing.T) {
	const nodes = 6
	nth := func(i int) identity.Name { return identity.Name(fmt.Sprint("n", i)) }
	var links []sim.Link
	for i := range nodes - 1 {
		links = append(links, sim.Link{A: nth(i), B: nth(i + 1), Conditions: radio.Conditions{Delay: 250 * ms, KbitPerS: 1000, Loss: 0.1}})
	}
	for seed := range uint64(12) {
		net, err := sim.New(links, sim.Options{Seed: seed})
		if err != nil {
			t.Fatal(err)
		}
		if _, ok := net.Settle(sim.SettleLimit); !ok {
			t.Fatal("the network did not settle")
		}
		last := nth(nodes - 1)
		net.Kill(last)
		net.Run(5 * time.Second)
		send(net, nth(0), last, "hello", time.Hour)
		net.Run(time.Duration(50+2*seed) * time.Second)
		net.Start(last)
		if !net.RunUntil(20*time.Second, func() bool { return len(net.Inbox(last)) == 1 }) {
			t.Errorf("seed %d: the message had not arrived after 20 s", seed)
		}
	}
}

func TestAnOfferThatAPauseInterruptsStillGetsItsCopies(t *testing.T) {
	for _, pause := range []time.Duration{6 * time.Second, 20 * time.Second} {
		net := network(t, 1, "a", "b", "a", "c")
		answer := send(net, "a", "b", strings.Repeat("x", 20_000), time.Hour)
		net.Run(50 * ms)
		net.Pause("a")
		net.Run(pause)
		net.Resume("a")
		if net.Run(10 * time.Second); answer.Err != nil || answer.Copies != 3 {
			t.Errorf("after a pause of %s: %+v", pause, *answer)
		}
	}
}

package search

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
)

// The keeper needs over 30 s for what the node accepted alone. The short letter's destination is off, or it would arrive.
func TestADeadlineDoesNotWaitForABacklogToReachTheKeeper(t *testing.T) {
	slow := radio.Conditions{Delay: 5 * ms, KbitPerS: 64}
	net, err := sim.New([]sim.Link{{A: "a", B: "b", Conditions: slow}, {A: "b", B: "c", Conditions: slow}}, sim.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	net.Settle(sim.SettleLimit)
	net.Cut("a", "b")
	net.Run(10 * time.Second)
	net.Kill("c")
	short := send(net, "a", "c", "soon due", 20*time.Second)
	for range 4 {
		send(net, "a", "b", strings.Repeat("x", 60_000), time.Hour)
	}
	net.Run(time.Second)
	net.Kill("a")
	net.Restore("a", "b")
	net.Start("a")
	net.Run(30 * time.Second)
	wantFates(t, net, short, "unconfirmed")
	net.Start("c")
	net.Run(5 * time.Minute)
	wantFates(t, net, short, "unconfirmed", "expired")
	if len(net.Inbox("b")) != 4 {
		t.Errorf("%d messages arrived", len(net.Inbox("b")))
	}
}

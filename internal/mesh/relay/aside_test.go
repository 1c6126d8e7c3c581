package relay_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// chains joins each row of names with links of that delay.
func chains(delay time.Duration, rows ...string) (links []sim.Link) {
	for _, row := range rows {
		names := strings.Fields(row)
		for i := 1; i < len(names); i++ {
			links = append(links, sim.Link{A: identity.Name(names[i-1]), B: identity.Name(names[i]), Conditions: radio.Conditions{Delay: delay, KbitPerS: 1000}})
		}
	}
	return links
}

// The way through the faulty relay is far the best, so no current takes the other.
func TestMailGetsPastARelayThatPassesOnNoBodies(t *testing.T) {
	const near, far = 2 * time.Millisecond, 30 * time.Millisecond
	for shape, links := range map[string][]sim.Link{
		"beside the sender":     append(chains(near, "a bad z"), chains(far, "a b c z")...),
		"further on":            append(chains(near, "a b c d bad e z", "d leaf"), chains(far, "d f g e")...),
		"the way round is back": append(chains(near, "a b c bad z"), chains(far, "b d e f z")...),
	} {
		for fault, strike := range map[string]func(*relay.Relay, time.Duration){"shut": (*relay.Relay).ShutGate, "swallows": (*relay.Relay).Swallow} {
			for seed := range uint64(3) {
				t.Run(fmt.Sprint(shape, ", ", fault, ", ", seed), func(t *testing.T) {
					net, err := sim.New(links, sim.Options{Seed: seed})
					if err != nil {
						t.Fatal(err)
					}
					net.Settle(sim.SettleLimit)
					tamper(net, "bad", strike)
					net.Run(time.Second)
					for i := range 10 {
						net.Send("a", mail.Offer{To: "z", Body: make([]byte, 100+i%2*8000)})
						if !net.RunUntil(30*time.Second, func() bool { return len(net.Inbox("z")) > i }) {
							t.Fatalf("message %d has not arrived", i)
						}
					}
				})
			}
		}
	}
}

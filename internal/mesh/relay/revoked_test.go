package relay_test

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// The liar is the only way to the end of the coast where the clinic starts, and alters the pages that it relays.
func TestWrongCopiesOfPagesDoNotOutlastARevokedLiar(t *testing.T) {
	const verbLines = 7
	clinic := wire.AppendID(nil, identity.Name("clinic").ID())[:wire.IDSize-1]
	for seed := range uint64(2) {
		net := coastWith(t, sim.Options{Seed: seed}, 5*time.Millisecond, "n0 clinic", "n17 liar n18")
		net.Kill("clinic")
		net.Cut("n17", "n18")
		net.Run(5 * time.Minute)
		tamper(net, "liar", func(r *relay.Relay, _ time.Duration) {
			r.Alter(func(p *relay.Packet) {
				if p.Kind == relay.Directory && p.Payload[0] == verbLines {
					p.Payload = bytes.ReplaceAll(p.Payload, clinic, make([]byte, len(clinic)))
				}
			})
		})
		net.Start("clinic")
		net.Run(time.Minute)
		net.Restore("n17", "n18")
		net.Run(30 * time.Second)
		if err := net.Announce("n30", net.Revoke("liar")); err != nil {
			t.Fatal(err)
		}
		net.Run(3 * time.Minute)
		for i := 20; i < villages; i++ {
			expectLetter(t, net, village(i), "clinic", 3*time.Second)
		}
	}
}

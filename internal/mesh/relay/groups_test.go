package relay_test

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

const extendedVerb = 0x80

func dividedCoast(t *testing.T, seed uint64) *sim.Network {
	return coastWith(t, sim.Options{Seed: seed, Groups: 2}, 20*time.Millisecond, "n20 liar")
}

// expectFirstLetters has strangers write to each other for five minutes, and calls between before each.
func expectFirstLetters(t *testing.T, net *sim.Network, between func(round int)) {
	for i := range villages / 2 {
		between(i)
		expectLetter(t, net, village(i), village(i+villages/2), 10*time.Second)
		net.Run(15 * time.Second)
	}
}

func TestForgedDepthsAndLeasesMakeNoMailLate(t *testing.T) {
	long.Test(t)
	const verbNews, knowsGroups = 4, 8
	for name, lie := range map[string]struct {
		depth, minutes byte
		every          int
	}{"the deepest": {8, 0, 1}, "whole for ever": {1, 255, 1}, "whole and divided by turns": {8, 1, 7}} {
		t.Run(name, func(t *testing.T) {
			news := append(wire.AppendID([]byte{verbNews | extendedVerb}, 1), 0, 0, 2, lie.depth, lie.minutes, knowsGroups, 0, 0, 0, 1, 0, 0)
			for seed := range uint64(3) {
				net := dividedCoast(t, seed)
				net.Run(time.Minute)
				expectFirstLetters(t, net, func(round int) {
					tamper(net, "liar", func(r *relay.Relay, now time.Duration) {
						for id := range r.Fields.Landmarks() {
							if round%lie.every == 0 {
								r.Send(now, &relay.Packet{Kind: relay.Directory, To: relay.Address{ID: id}, Payload: news})
							}
						}
					})
				})
			}
		})
	}
}

// A relay in the middle turns each pointer that it passes on into one to another node.
func TestForgedPointersMakeNoMailLate(t *testing.T) {
	const verbLines = 7
	var swaps []string
	for i := range villages {
		for _, id := range []wire.ID{village(i).ID(), village((i + 13) % villages).ID()} {
			swaps = append(swaps, string([]byte{byte(id >> 17), byte(id >> 9), byte(id >> 1)}))
		}
	}
	swapper := strings.NewReplacer(swaps...)
	for seed := range uint64(3) {
		net, forged := dividedCoast(t, seed), 0
		net.Run(time.Second)
		tamper(net, "n20", func(r *relay.Relay, _ time.Duration) {
			r.Alter(func(p *relay.Packet) {
				if lie := swapper.Replace(string(p.Payload)); p.Kind == relay.Directory && p.Payload[0] == verbLines && lie != string(p.Payload) {
					p.Payload, forged = []byte(lie), forged+1
				}
			})
		})
		if net.Run(time.Minute); forged == 0 {
			t.Fatal("no pointer has passed the liar")
		}
		expectFirstLetters(t, net, func(int) {})
	}
}

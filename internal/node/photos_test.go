package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// The photos come quickly, and wait in the clinic's memory for its uplinks to copy them.
func TestAShortLetterWaitsForNoRoundOfPhotos(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		writeAmongPhotos(t, 1+seed, 20_000, 6*time.Second)
	}
}

// Its question and its body then also wait for a piece of each photo. A round takes 30 s.
func TestAShortLetterWaitsForNoRoundOfPhotosThatFillItsWay(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		writeAmongPhotos(t, 1+seed, 512, 12*time.Second)
	}
}

func writeAmongPhotos(t *testing.T, seed uint64, downKbitPerS float64, within time.Duration) {
	for _, c := range []struct{ homes, each, size int }{{24, 1, 64_000}, {12, 2, 64_000}, {30, 3, 16_000}} {
		homes, hubs := numbered("home", c.homes), numbered("hub", 2)
		links := []sim.Link{cable(hubs[0], hubs[1], ms, 20_000), cable("light", hubs[0], ms, 20_000)}
		for i, home := range homes {
			links = append(links, cable(home, hubs[i%2], ms, 20_000))
		}
		for _, hub := range hubs {
			links = append(links, cable("clinic", hub, 5*ms, 512))
			links[len(links)-1].OnlyAKnowsRate = true
		}
		net := settled(t, seed, links...)
		for _, hub := range hubs {
			net.ChangeOneWay(hub, "clinic", func(c *radio.Conditions) { c.KbitPerS = downKbitPerS })
		}
		deliverSize(t, net, "light", "clinic", 64_000, 30*time.Second) // that must not count against it
		for i := range c.homes * c.each {
			net.Send(homes[i%c.homes], offer("clinic", c.size))
		}
		for all := c.homes*c.each + 1; len(net.Inbox("clinic")) < all; all++ {
			net.Run(time.Second)
			a := net.Send("light", offer("clinic", 20))
			if !net.RunUntil(within, func() bool { return timesRead(net, "clinic", a) > 0 }) {
				t.Fatalf("seed %d, %+v: a short letter has waited %v, with %d of %d letters read", seed, c, within, len(net.Inbox("clinic")), all)
			}
		}
	}
}

package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

// The sender's own link has no rate, and adverts show none for the bridge.
func TestABurstIsTakenOnlyAsFarAsAFarBridgeCarriesIt(t *testing.T) {
	for seed, c := range []struct {
		kbitPerS             float64
		size, atOnce, offers int
	}{{250, 60_000, 8, 200}, {250, 60_000, 1, 200}, {250, 60_000, 100, 200}, {600, 20_000, 8, 600}, {250, 1000, 50, 5000}, {100_000, 60_000, 8, 200}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			own := cable("home", "mast", ms/10, 1_000_000)
			own.UnknownRate = true
			net := settled(t, uint64(seed), own, cable("mast", "harbour", 10*ms, c.kbitPerS), cable("harbour", "clinic", ms, 100_000))
			deliverSize(t, net, "home", "clinic", 12, 30*time.Second)
			began, accepted, refused, dice := net.Now(), 0, false, rand.NewChaCha8([32]byte{})
			for accepted < c.offers && !refused {
				var answers []*sim.Answer
				for range c.atOnce {
					body := make([]byte, c.size)
					dice.Read(body)
					answers = append(answers, net.Send("home", mail.Offer{To: "clinic", Body: body, Deadline: time.Hour}))
				}
				for _, a := range answers {
					if net.RunUntil(time.Minute, func() bool { return a.Done }); a.Err == nil {
						accepted++
					}
					refused = refused || a.Err != nil
				}
			}
			t.Log(accepted, "were accepted in", net.Now()-began)
			if fits := int(10 * c.kbitPerS * 100 / float64(c.size)); accepted < min(fits, c.offers) {
				t.Errorf("the bridge carries %d in 10 s", fits)
			}
			arrive(t, net, 30*time.Second, 1+accepted, "clinic")
		})
	}
}

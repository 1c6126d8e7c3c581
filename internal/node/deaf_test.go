package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

// Its own offers keep the node's second copies seconds behind, since one of its two links is thin.
func TestANodeThatSendsHardStillTakesLetters(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := settled(t, seed, cable("busy", "a", 5*ms, 250), cable("busy", "b", 5*ms, 1000), cable("a", "b", 5*ms, 1000))
		var letters []*sim.Answer
		for i := range 400 {
			net.Send("busy", mail.Offer{To: "b", Body: make([]byte, 16_000)})
			if i%10 == 0 && i < 200 {
				letters = append(letters, net.Send("a", mail.Offer{To: "busy", Body: make([]byte, 200)}))
			}
			net.Run(150 * ms)
		}
		if slowest := slowestOf(net, letters); slowest > 30*time.Second {
			t.Errorf("a letter took %s", slowest)
		}
	})
}

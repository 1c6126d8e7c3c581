package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

// textsOverALossyLink sends one every 3 s between two friends, and returns how long each took to be called delivered.
func textsOverALossyLink(t *testing.T, seed uint64, delay time.Duration, loss float64) (took []time.Duration) {
	net := settled(t, seed, cable("home", "clinic", delay, 1000))
	net.Change("home", "clinic", func(c *radio.Conditions) { c.Loss = loss })
	offers := map[*sim.Answer]time.Duration{}
	for range 40 {
		offers[net.Send("home", mail.Offer{To: "clinic", Body: []byte("need insulin"), Deadline: time.Hour})] = net.Now()
		net.Run(3 * time.Second)
	}
	net.Run(2 * time.Minute)
	for answer, at := range offers {
		i := slices.IndexFunc(net.Outcomes("home"), func(o sim.Outcome) bool { return o.ID == answer.ID })
		if i < 0 {
			t.Fatalf("seed %d: the text of %s has no outcome; its offer got %v", seed, at, answer.Err)
		}
		took = append(took, net.Outcomes("home")[i].At-at)
	}
	return took
}

// Each round trip takes 0.6 s, and nearly two in three fail.
func TestTextsLeaveHalfOfTheir30SecondsToSpareOnALongLossyLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		if slowest := slices.Max(textsOverALossyLink(t, seed, 300*ms, 0.4)); slowest > 15*time.Second {
			t.Errorf("seed %d: a text took %s", seed, slowest)
		}
	}
}

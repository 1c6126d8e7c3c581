package node_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func TestAShortOfferIsAnsweredWhileALargeLetterIsCopied(t *testing.T) {
	net, photo := settled(t, 1, cable("home", "hub", 20*ms, 16), cable("hub", "far", ms, 10_000)), make([]byte, 60_000)
	rand.NewChaCha8([32]byte{}).Read(photo)
	net.Send("home", mail.Offer{To: "far", Body: photo, Deadline: time.Hour})
	net.Run(time.Second)
	answer := net.Send("home", mail.Offer{To: "hub", Body: []byte("need insulin"), Deadline: time.Hour, Urgent: true})
	if !net.RunUntil(20*time.Second, func() bool { return answer.Done }) {
		t.Error("the offer has had no answer in 20 s")
	}
}

package node_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

func TestABodyDoesNotGoBackToTheFriendThatRelayedItAndOutlastsALostDisk(t *testing.T) {
	for _, from := range []identity.Name{"far", "hub"} {
		for _, size := range []int{2000, 20_000} {
			net := settled(t, 1, cable("home", "hub", 5*ms, 250), cable("hub", "far", 5*ms, 1000))
			deliver(t, net, from, "home", resumption)
			net.Run(time.Second)
			net.IgnoreInbox("home", true)
			letter, before := offer("home", size), net.Counters("home", "hub").OtherBytes
			rand.NewChaCha8([32]byte{}).Read(letter.Body)
			a := net.Send(from, letter)
			net.Run(5 * time.Second)
			if back := int(net.Counters("home", "hub").OtherBytes - before); fate(net, from, a) != "delivered" || back > size/2 {
				t.Errorf("%d bytes from %s are %s, and the home has sent %d for them", size, from, fate(net, from, a), back)
			}
			for _, name := range net.Names() {
				net.Kill(name)
			}
			net.Wipe("home")
			net.Start("hub")
			net.Start("home")
			net.IgnoreInbox("home", false)
			arrive(t, net, resumption, 2, "home")
			if !bytes.Equal(net.Inbox("home")[1].Body, letter.Body) {
				t.Errorf("%d bytes from %s came back changed", size, from)
			}
		}
	}
}

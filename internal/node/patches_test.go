package node_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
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

func farmAndClinic(t *testing.T) (*sim.Network, mail.Offer) {
	net := settled(t, 1, cable("farm", "hub", 20*ms, 32), cable("hub", "mast", 5*ms, 1000), cable("mast", "clinic", 20*ms, 32))
	deliver(t, net, "farm", "clinic", resumption)
	net.Run(3 * time.Second)
	photo := offer("clinic", 20_000)
	photo.Fields.Type = "image/jpeg"
	rand.NewChaCha8([32]byte{}).Read(photo.Body)
	return net, photo
}

func TestABodyCrossesEachThinLinkOnce(t *testing.T) {
	net, photo := farmAndClinic(t)
	net.IgnoreInbox("clinic", true)
	a := net.Send("farm", photo)
	net.Run(20 * time.Second)
	for _, l := range [][2]identity.Name{{"farm", "hub"}, {"mast", "clinic"}} {
		if sum := net.Counters(l[0], l[1]).OtherBytes + net.Counters(l[1], l[0]).OtherBytes; fate(net, "farm", a) != "delivered" || sum > 36_000 {
			t.Errorf("it is %s, and has taken %d bytes between %s", fate(net, "farm", a), sum, l)
		}
	}
	net.Kill("farm")
	net.Kill("clinic")
	net.Wipe("clinic")
	net.Start("clinic")
	net.IgnoreInbox("clinic", false)
	if arrive(t, net, resumption, 2, "clinic"); !bytes.Equal(net.Inbox("clinic")[1].Body, photo.Body) {
		t.Error("it came back changed")
	}
}

func TestALetterWhosePiecesAFriendFillsInOutlastsALostDisk(t *testing.T) {
	for _, loser := range []identity.Name{"farm", "hub"} {
		for _, after := range []time.Duration{0, 700 * ms, 2 * time.Second} {
			net, photo := farmAndClinic(t)
			a := net.Send("farm", photo)
			net.RunUntil(resumption, func() bool { return a.Done })
			net.Run(after)
			net.Kill(loser)
			net.Wipe(loser)
			net.Start(loser)
			arrive(t, net, resumption, 2, "clinic")
			if net.Run(resumption); fate(net, "farm", a) != "delivered" || len(net.Inbox("clinic")) != 2 || !bytes.Equal(net.Inbox("clinic")[1].Body, photo.Body) {
				t.Errorf("%s lost its disk after %v: it is %s, among %d letters", loser, after, fate(net, "farm", a), len(net.Inbox("clinic")))
			}
		}
	}
}

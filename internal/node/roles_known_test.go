package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
)

var nurses = []identity.Name{"first", "second", "third"}

func TestAWaitingLetterToARoleOutlastsItsSendersLostDisk(t *testing.T) {
	knownissue.Expect(t, "A waiting letter to a role fails early if its sender loses its disk")
	net := townWithNurse(t, 0)
	for _, name := range nurses {
		net.Kill(name)
	}
	net.Send("home", mail.Offer{To: nurse, Body: []byte("need insulin"), Deadline: time.Hour})
	net.Run(10 * time.Second)
	net.Kill("home")
	net.Wipe("home")
	net.Kill("mast")
	net.Start("mast")
	net.Run(10 * time.Second)
	net.Start("home")
	net.Run(time.Minute)
	for _, name := range nurses {
		net.Start(name)
	}
	if net.Run(2 * time.Minute); len(net.Inbox("first"))+len(net.Inbox("second"))+len(net.Inbox("third")) != 1 {
		t.Error("it has not reached one member")
	}
}

func TestAnImageSendsNoSecondCopyWhileTheMemberThatHasTheLetterIsInReach(t *testing.T) {
	knownissue.Expect(t, "A letter to a role can reach two members after its sender goes back to an image")
	net := townWithNurse(t, 0)
	net.IgnoreOutcomes("home")
	for _, name := range nurses {
		net.Kill(name)
	}
	net.Send("home", toNurse(""))
	net.Run(10 * time.Second)
	net.Snapshot("home")
	net.Kill("mast")
	net.Start("second")
	net.Run(time.Minute)
	for _, name := range []identity.Name{"home", "hub", "second"} {
		net.Kill(name)
	}
	net.RollbackImage("home")
	for _, name := range []identity.Name{"mast", "first", "second"} {
		net.Start(name)
	}
	net.Run(time.Minute)
	net.Start("home")
	if net.Run(time.Minute); len(net.Inbox("first"))+len(net.Inbox("second")) != 1 {
		t.Errorf("the first has %d, and the second %d", len(net.Inbox("first")), len(net.Inbox("second")))
	}
}

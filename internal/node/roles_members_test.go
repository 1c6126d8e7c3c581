package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

func TestADismissedMemberGetsItsOwnMailAndNoLetterThatHadNotLeft(t *testing.T) {
	for seed := range uint64(12) {
		net := townOfClinics(t, sim.Options{Seed: seed, Check: true}, 5*ms, 10_000)
		appoint(t, net, 1, identity.Role{Members: []identity.Name{"first", "third"}})
		toEach(net.Kill, nurses...)
		var ids []string
		write := func() {
			answer := net.Send("home", toNurse(""))
			net.Run(100 * ms)
			ids = append(ids, answer.ID)
		}
		write()
		if seed%3 == 0 { // the letter is still in the first member's queue, as v0.7 left it for good
			net.Kill("home")
		}
		net.Run(time.Duration(seed%3/2) * time.Minute)
		role := identity.Role{Members: []identity.Name{"second"}, Former: []identity.Name{"first", "third"}}
		if seed%2 == 1 {
			appoint(t, net, 2, role.With(nil))
		} else {
			appoint(t, net, 2, role)
		}
		if net.Start("first"); seed >= 6 || seed%3 == 0 {
			net.Kill("home")
			net.Start("home")
		}
		net.Run(5 * time.Second)
		net.Send("home", offer("first", 10))
		if net.Run(30 * time.Second); len(net.Inbox("first")) != 1 || net.Inbox("first")[0].Role != "" {
			t.Fatalf("seed %d: the former member has %d letters, and the others wait for %v", seed, len(net.Inbox("first")), waitsAtHome(net))
		}
		appoint(t, net, 3, role)
		write()
		net.Start("second")
		if net.Run(30 * time.Second); !slices.Equal(idsAt(net, "second"), ids) {
			t.Errorf("seed %d: the new member has %d letters, and the others wait for %v", seed, len(net.Inbox("second")), waitsAtHome(net))
		}
	}
}

func TestAMemberWhoseDiskHangsTakesOneLetterAtMost(t *testing.T) {
	for seed := range uint64(4) {
		net := townWithNurse(t, seed)
		net.SetDiskHung("first", true)
		mostTied := 1 // until it has noticed, it says that it can store them, as v0.7 does for good
		if seed >= 2 {
			net.Send("third", offer("first", 100))
			net.Run(15 * time.Second)
			mostTied = 0
		}
		for range 10 {
			net.Send("home", toNurse(""))
			net.Run(3 * time.Second)
		}
		if got := len(net.Inbox("second")); got < 10-mostTied {
			t.Errorf("seed %d: the second member has %d letters", seed, got)
		}
		net.SetDiskHung("first", false)
		net.Run(time.Minute)
		servedBy(t, net, toNurse(""), "first", 10*time.Second)
	}
}

func TestNoLetterLeavesForAMemberThatCannotStoreIt(t *testing.T) {
	net := townWithNurse(t, 0)
	toEach(net.Kill, "second", "third")
	net.SetDiskFull("first", true)
	for range 70 {
		net.Send("home", offer("first", 100))
		net.Run(10 * ms)
	}
	net.Run(10 * time.Second)
	urgent := toNurse("")
	urgent.Urgent = true
	answers := []*sim.Answer{net.Send("home", toNurse("")), net.Send("home", urgent)}
	if net.Run(time.Minute); fmt.Sprint(waitsAtHome(net)[len(waitsAtHome(net))-2:]) != "[room room]" {
		t.Errorf("they wait for %v", waitsAtHome(net))
	}
	net.Start("third")
	if net.Run(30 * time.Second); !slices.Equal(idsAt(net, "third"), []string{answers[0].ID, answers[1].ID}) {
		t.Errorf("the offers were answered %+v and %+v, and the third member has %d", *answers[0], *answers[1], len(net.Inbox("third")))
	}
}

func TestALetterThatFailsWithItsRoleNeedsOneMembersRefusal(t *testing.T) {
	for seed := range uint64(2) {
		net := townWithNurse(t, seed)
		toEach(net.Kill, nurses...)
		answer := net.Send("home", mail.Offer{To: nurse, Deadline: 10 * time.Second})
		if net.Run(5 * time.Minute); seed == 1 {
			net.Kill("home")
			net.Start("home")
		}
		net.Start("third")
		if net.Run(time.Minute); stateAtHome(net, answer.ID).Reason != mail.Expired {
			t.Errorf("seed %d: it is %+v", seed, stateAtHome(net, answer.ID))
		}
	}
}

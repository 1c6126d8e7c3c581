package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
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

func TestAHalfOpenSendersLetterPassesAMemberThatOldMailWaitsFor(t *testing.T) {
	net := townWithNurse(t, 0)
	net.Kill("first")
	net.Send("home", offer("first", 10))
	net.Run(10 * time.Second)
	toEach(net.Kill, "home", "mast")
	net.Wipe("home")
	toEach(net.Start, "home", "first")
	net.Run(time.Minute)
	servedBy(t, net, toNurse(""), "second", 10*time.Second)
}

func proclaimRole(t *testing.T, net *sim.Network, name identity.Name, serial uint64, members ...identity.Name) {
	t.Helper()
	if err := net.Proclaim("hub", net.Decree(identity.RoleDecree, string(name), serial, identity.Role{Members: members}.Body())); err != nil {
		t.Fatal(err)
	}
	net.Run(5 * time.Second)
}

func TestMailWaitsWhileARoleHasANodesName(t *testing.T) {
	for seed, holder := range []identity.Name{"third", "first", "third", "first"} {
		net := townOfClinics(t, sim.Options{Seed: uint64(seed), Check: true}, 5*ms, 10_000)
		deliver(t, net, "home", "third", 10*time.Second)
		proclaimRole(t, net, "third", 1, "first", "third")
		answer, own := net.Send("home", offer("third", 10)), net.Send("third", offer("third", 10))
		if net.Run(time.Second); seed >= 2 {
			net.Kill("home")
			net.Start("home")
		}
		net.Run(time.Minute)
		if answer.Err != nil || own.Err != nil || len(net.Inbox("first")) != 0 || len(net.Inbox("third")) != 2 || net.Node("home").Barred("third") != node.Conflict {
			t.Fatalf("seed %d: %v, %v; the member has %d letters, and the node %d", seed, answer.Err, own.Err, len(net.Inbox("first")), len(net.Inbox("third")))
		}
		for _, name := range []identity.Name{"home", "third", "hub"} {
			if conflicts := net.Node(name).Status().Conflicts; !slices.Equal(conflicts, []identity.Name{"third"}) {
				t.Errorf("seed %d: %s warns of %v", seed, name, conflicts)
			}
		}
		if holder == "third" {
			proclaimRole(t, net, "third", 2)
		} else {
			net.Announce("hub", net.Revoke("third"))
		}
		net.Run(30 * time.Second)
		if !slices.Contains(idsAt(net, holder), answer.ID) || lettersAtClinics(net) != 3 || net.Node("home").Status().Conflicts != nil {
			t.Errorf("seed %d: %s lacks the letter, which waits for %v", seed, holder, waitsAtHome(net))
		}
	}
}

func TestAStrangersMailWaitsWhileARoleHasANodesName(t *testing.T) {
	for what, c := range map[string]struct{ offAtNotice, offLater []identity.Name }{
		"all are on":            {},
		"the node is off":       {offAtNotice: []identity.Name{"third"}, offLater: []identity.Name{"third"}},
		"the sender was off":    {offAtNotice: []identity.Name{"home"}},
		"the sender restarts":   {offLater: []identity.Name{"home"}},
		"the town has no power": {offLater: []identity.Name{"home", "hub", "first", "second", "third"}},
	} {
		net := townOfClinics(t, sim.Options{Seed: 1, Check: true}, 5*ms, 10_000)
		toEach(net.Kill, c.offAtNotice...)
		proclaimRole(t, net, "third", 1, "first")
		toEach(net.Start, c.offAtNotice...)
		net.Run(5 * time.Second)
		toEach(net.Kill, c.offLater...)
		toEach(net.Start, c.offLater...)
		net.Send("home", offer("third", 10))
		if net.Run(time.Minute); lettersAtClinics(net) != 0 || net.Node("home").Barred("third") != node.Conflict {
			t.Errorf("%s: the role's member has %d letters", what, len(net.Inbox("first")))
		}
		proclaimRole(t, net, "third", 2)
		if net.Run(30 * time.Second); len(net.Inbox("third")) != 1 || net.Node("home").Status().Conflicts != nil {
			t.Errorf("%s: the letter waits for %v once the role has ended", what, waitsAtHome(net))
		}
	}
}

func TestARolePassesMembersThatAreRoles(t *testing.T) {
	net := townOfClinics(t, sim.Options{Seed: 1, Check: true}, 5*ms, 10_000)
	proclaimRole(t, net, "pharmacy", 1, nurse, "first")
	proclaimRole(t, net, nurse, 2, nurse, "pharmacy", "second")
	servedBy(t, net, toNurse(""), "second", 30*time.Second)
	servedBy(t, net, toNurse("a"), "second", 30*time.Second)
}

func TestKeysThatEndInTwoRolesNamesAreNoRepeatsUnderNewKeys(t *testing.T) {
	net := townWithNurse(t, 0)
	proclaimRole(t, net, "pharmacy", 2, "first")
	write := func(roles ...identity.Name) {
		for _, role := range roles {
			net.Send("home", mail.Offer{To: role, Body: []byte("we are flooded"), IdempotencyKey: "storm-7 " + string(role)})
			net.Run(30 * time.Second)
		}
	}
	write(nurse)
	net.Kill("home")
	net.Replace("home")
	net.Start("home")
	net.Run(time.Minute)
	write("pharmacy", nurse)
	if got := net.Inbox("first"); lettersAtClinics(net) != 2 || got[1].Role != "pharmacy" {
		t.Errorf("%d letters have arrived", lettersAtClinics(net))
	}
}

func TestCouriersTakeMailThatARestartFindsAmongARolesLetters(t *testing.T) {
	net := townWithNurse(t, 0)
	toEach(net.Kill, nurses...)
	direct := offer("first", 10)
	direct.Couriers = mail.WithCouriers
	for _, o := range []mail.Offer{toNurse(""), direct, toNurse("")} {
		net.Send("home", o)
	}
	net.Run(100 * ms)
	net.Kill("home")
	net.Start("home")
	net.Run(time.Minute)
	net.Kill("home")
	net.Start("first")
	if net.Run(time.Minute); len(net.Inbox("first")) != 1 {
		t.Errorf("the member has %d letters", len(net.Inbox("first")))
	}
	net.Start("home")
	if net.Run(time.Minute); len(net.Inbox("first")) != 3 {
		t.Errorf("the role's letters wait for %v", waitsAtHome(net))
	}
}

func TestASenderWithAFullDiskSendsWhatWaitsWithARole(t *testing.T) {
	net, letters := townWithNurse(t, 0), 0
	toEach(net.Kill, nurses...)
	for ; letters < 300; letters++ {
		answer := net.Send("home", mail.Offer{To: nurse, Body: make([]byte, 5000)})
		if net.Run(100 * ms); answer.Err != nil {
			t.Fatal(letters, answer.Err)
		}
	}
	net.SetDiskFull("home", true)
	net.Run(time.Hour)
	net.Start("second")
	if net.Run(time.Minute); len(net.Inbox("second")) != letters {
		t.Errorf("%d letters have arrived", len(net.Inbox("second")))
	}
}

func TestALetterThatHasLongWaitedGoesSoonAfterAMemberCanTakeIt(t *testing.T) {
	for seed := range uint64(3) {
		net := townWithNurse(t, seed)
		toEach(net.Kill, "first", "third")
		spoil := []func(identity.Name, bool){net.SetDiskFull, net.SetDiskFailing, func(name identity.Name, cut bool) {
			for _, friend := range []identity.Name{"mast", "hub"} {
				if net.Restore(name, friend); cut {
					net.Cut(name, friend)
				}
			}
		}}[seed]
		spoil("second", true)
		net.Send("hub", offer("second", 100)) // only a write shows that a disk fails
		net.Run(time.Minute)
		net.Send("home", toNurse(""))
		net.Run(3 * time.Hour)
		spoil("second", false)
		if !net.RunUntil(30*time.Second, func() bool {
			return slices.ContainsFunc(net.Inbox("second"), func(m sim.Received) bool { return m.Role == nurse })
		}) {
			t.Errorf("seed %d: it waits for %v", seed, waitsAtHome(net))
		}
	}
}

func TestALetterThatTheOutboxGivesToItsRoleGoesToNoDismissedMemberAfterACrash(t *testing.T) {
	undecided := 0
	for hangsAfter := time.Duration(0); hangsAfter < 60*ms; hangsAfter += 2 * ms {
		net := townWithNurse(t, 0)
		toEach(net.Kill, "second", "third")
		answer := net.Send("home", toNurse(""))
		net.Run(hangsAfter)
		net.SetDiskHung("home", true)
		net.Run(time.Second)
		net.Kill("first")
		appoint(t, net, 2, identity.Role{Members: []identity.Name{"second"}, Former: []identity.Name{"first", "third"}})
		waits, state := waitsAtHome(net), stateAtHome(net, answer.ID)
		net.Kill("home")
		net.SetDiskHung("home", false)
		toEach(net.Start, "home", "first", "second")
		net.Run(time.Minute)
		first, second := len(net.Inbox("first")), len(net.Inbox("second"))
		if end := stateAtHome(net, answer.ID); len(waits) > 0 && (first+second != 1 || (end.ServedBy == "first") != (first == 1)) {
			t.Errorf("the disk hung after %s: the members have %d and %d letters, and the sender says %+v", hangsAfter, first, second, end)
		}
		if slices.Contains(waits, mail.ForCopies) {
			undecided++
		} else if len(waits) > 0 && state.ServedBy == "" && len(net.Inbox("first")) > 0 {
			t.Errorf("the disk hung after %s: the letter was with no member and waited for %v, but the dismissed one has it", hangsAfter, waits)
		}
	}
	if undecided == 0 {
		t.Error("the disk never hung as the letter was about to leave")
	}
}

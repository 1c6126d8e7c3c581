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

var nurses = []identity.Name{"first", "second", "third"}

func toEach(do func(identity.Name), names ...identity.Name) {
	for _, name := range names {
		do(name)
	}
}

// lettersInDoubt has the home write while all members are off, and then lose its disk as one of its friends restarts.
func lettersInDoubt(t *testing.T, seed uint64, letters int) (net *sim.Network, ids []string) {
	net = townWithNurse(t, seed)
	toEach(net.Kill, nurses...)
	for i := range letters {
		answer := net.Send("home", toNurse(fmt.Sprintf("%03d", i)))
		net.Run(50 * ms)
		ids = append(ids, answer.ID)
	}
	net.Run(10 * time.Second)
	toEach(net.Kill, "home", "mast")
	net.Wipe("home")
	net.Start("mast")
	net.Run(10 * time.Second)
	net.Start("home")
	net.Run(time.Minute)
	return net, ids
}

func idsAt(net *sim.Network, member identity.Name) (ids []string) {
	for _, m := range net.Inbox(member) {
		ids = append(ids, m.ID)
	}
	return ids
}

func TestWaitingLettersToARoleOutlastTheirSendersLostDisk(t *testing.T) {
	for seed, letters := range []int{1, 3, 40, 300} {
		net, ids := lettersInDoubt(t, uint64(seed), letters)
		later := net.Send("home", toNurse(""))
		if net.Run(time.Second); seed%2 == 1 {
			net.Kill("home")
			net.Start("home")
			net.Run(time.Minute)
		}
		if waits := waitsAtHome(net); waits[0] != mail.ForMembers {
			t.Errorf("seed %d: they wait for %v", seed, waits)
		}
		toEach(net.Start, nurses...)
		if net.Run(2 * time.Minute); !slices.Equal(idsAt(net, "first"), append(ids, later.ID)) || lettersAtClinics(net) != letters+1 {
			t.Errorf("seed %d: %d letters have arrived, %d of them at the first member", seed, lettersAtClinics(net), len(net.Inbox("first")))
		}
	}
}

// passedLetter is in doubt while the last of these members is off, so that later letters go to the others. It restarts the home for odd seeds.
func passedLetter(t *testing.T, seed uint64, letters int, members ...identity.Name) (net *sim.Network, ids []string) {
	net, ids = lettersInDoubt(t, seed, letters)
	for _, member := range members[:len(members)-1] {
		net.Start(member)
		servedBy(t, net, toNurse(""), member, 30*time.Second)
		net.Run(10 * time.Second)
		net.Kill(member)
	}
	if toEach(net.Start, members[:len(members)-1]...); seed%2 == 1 {
		net.Kill("home")
		net.Start("home")
	}
	net.Run(time.Minute)
	return net, ids
}

func TestALetterInDoubtHoldsUpNoNewMailAndGoesIfItsKeyIsRepeated(t *testing.T) {
	for seed := range uint64(4) {
		net, ids := passedLetter(t, seed, 1, nurses...)
		appoint(t, net, 2, identity.Role{Members: nurses[:2], Former: nurses[2:]}) // every member that is left has a later letter
		net.Start("third")
		net.Run(2 * time.Minute)
		if o := stateAtHome(net, ids[0]); o.State != mail.Pending || !slices.Equal(waitsAtHome(net), []string{mail.ForTurn}) {
			t.Errorf("seed %d: it is %+v, and waits for %v", seed, o, waitsAtHome(net))
		}
		if seed < 2 {
			servedBy(t, net, toNurse("000"), "first", 10*time.Second)
		} else if net.Run(mail.DefaultDeadline); stateAtHome(net, ids[0]).Reason != mail.Expired || lettersAtClinics(net) != 2 {
			t.Errorf("seed %d: past its deadline it is %+v", seed, stateAtHome(net, ids[0]))
		}
	}
}

func TestAPassedLetterGoesToAMemberThatHasNothingLater(t *testing.T) {
	for seed := range uint64(8) {
		order := [][]identity.Name{{"second", "third", "first"}, nurses}[seed/2%2]
		net, ids := passedLetter(t, seed, []int{1, 300}[seed/4], order...)
		net.Start(order[2])
		for range 800 { // new mail goes on, and must not get to the last member first
			net.Send("home", toNurse(""))
			net.Run(50 * ms)
		}
		if got := idsAt(net, order[2]); len(got) < len(ids) || !slices.Equal(got[:len(ids)], ids) {
			t.Errorf("seed %d: %s has %d letters; the others wait for %v", seed, order[2], len(got), waitsAtHome(net))
		}
		if net.Run(10 * time.Second); lettersAtClinics(net) != len(ids)+802 {
			t.Errorf("seed %d: %d letters have arrived", seed, lettersAtClinics(net))
		}
	}
}

func TestALetterThatIsPassedEverywhereGoesToANewMember(t *testing.T) {
	net, ids := passedLetter(t, 0, 3, nurses...)
	appoint(t, net, 2, identity.Role{Members: nurses[:2], Former: nurses[2:]})
	net.Start("third")
	net.Run(2 * time.Minute)
	appoint(t, net, 3, identity.Role{Members: nurses})
	if net.Run(30 * time.Second); !slices.Equal(idsAt(net, "third"), ids) || lettersAtClinics(net) != 5 {
		t.Errorf("the new member has %d letters, and the others wait for %v", len(net.Inbox("third")), waitsAtHome(net))
	}
}

func TestARepeatOfAnOldKeyLeavesItsMemberClear(t *testing.T) {
	net := townOfClinics(t, sim.Options{Seed: 1, Check: true}, 5*ms, 10_000)
	appoint(t, net, 1, identity.Role{Members: nurses[:1]})
	servedBy(t, net, toNurse("a"), "first", 10*time.Second)
	net.Kill("first")
	loseHomeAndItsCopies(net)
	appoint(t, net, 1, identity.Role{Members: nurses[:1]})
	waiting := net.Send("home", toNurse(""))
	net.Send("home", toNurse("a"))
	net.Run(10 * time.Second)
	toEach(net.Kill, "home", "mast")
	net.Wipe("home")
	net.Start("mast")
	net.Run(10 * time.Second)
	toEach(net.Start, "home", "first")
	if net.Run(2 * time.Minute); !slices.Contains(idsAt(net, "first"), waiting.ID) || lettersAtClinics(net) != 2 {
		t.Errorf("the member has %d letters, and the others wait for %v", len(net.Inbox("first")), waitsAtHome(net))
	}
}

func TestALaterLetterThatIsTakenBackLeavesItsMemberClear(t *testing.T) {
	net, ids := lettersInDoubt(t, 0, 1)
	appoint(t, net, 2, identity.Role{Members: nurses[:1], Former: nurses[1:]})
	toEach(net.Start, "first", "second")
	net.Run(time.Minute)
	later := net.Send("home", mail.Offer{To: nurse, Deadline: 20 * time.Second})
	net.Run(4900 * ms)
	net.Pause("first") // it has answered the probe, and is handed the later letter all the same
	net.Run(time.Minute)
	net.Resume("first")
	net.Start("third")
	if net.Run(time.Minute); !slices.Equal(idsAt(net, "first"), ids) || stateAtHome(net, later.ID).Reason != mail.Expired {
		t.Errorf("the member has %d letters, and the others wait for %v", len(net.Inbox("first")), waitsAtHome(net))
	}
}

// The home's image has a letter with the second member, and one to that member's own name behind it.
func TestALetterThatGoesBackToItsRoleOnAnImageArrivesOnce(t *testing.T) {
	for seed := range uint64(3) {
		net := townOfClinics(t, sim.Options{Seed: seed, Check: true}, 5*ms, 10_000)
		net.IgnoreOutcomes("home")
		appoint(t, net, 1, identity.Role{Members: []identity.Name{"second", "first"}})
		net.Pause("second")
		net.Send("home", toNurse(""))
		net.Send("home", offer("second", 10))
		net.Run(200 * ms)
		net.Snapshot("home")
		net.Kill("mast")
		net.Resume("second")
		net.Run(time.Minute)
		appoint(t, net, 2, identity.Role{Members: []identity.Name{"first", "second"}})
		toEach(net.Kill, "home", "hub")
		net.RollbackImage("home")
		net.Start("mast")
		net.Run(time.Minute)
		net.Start("home")
		if net.Run(time.Minute); len(net.Inbox("first")) != 0 || len(net.Inbox("second")) != 2 {
			t.Errorf("seed %d: the first has %d, and the second %d", seed, len(net.Inbox("first")), len(net.Inbox("second")))
		}
	}
}

func TestALostDiskThatLostNothingMakesNoKeyWaitForEveryMember(t *testing.T) {
	net := townWithNurse(t, 0)
	servedBy(t, net, toNurse("a"), "first", 10*time.Second)
	net.Run(10 * time.Second)
	net.Kill("home")
	net.Wipe("home")
	net.Start("home")
	net.Run(time.Minute)
	net.Kill("first")
	servedBy(t, net, toNurse("b"), "second", 30*time.Second)
	if net.Send("home", toNurse("a")); net.RunUntil(time.Minute, func() bool { return lettersAtClinics(net) != 2 }) {
		t.Error("the repeat has arrived")
	}
}

// An imageTime is when the home's image is made.
type imageTime int

const (
	beforeItMoves  imageTime = iota // the letter gets its number for the second member afterwards
	beforeItLeaves                  // it has that number already
	beforeItsKey                    // a program repeats that after the restore
)

// homeOnImage has a letter go to the second member, while the first and one of the home's friends are off. The home is then put back
// to an image, and starts beside that friend and those members.
func homeOnImage(t *testing.T, seed uint64, made imageTime, members ...identity.Name) *sim.Network {
	net := townOfClinics(t, sim.Options{Seed: seed, Check: true}, 5*ms, 10_000)
	net.IgnoreOutcomes("home")
	toEach(net.Kill, nurses...)
	if made == beforeItLeaves {
		appoint(t, net, 1, identity.Role{Members: []identity.Name{"second"}})
		net.Send("home", toNurse("a"))
		net.Run(time.Second)
	}
	appoint(t, net, 2, identity.Role{Members: nurses})
	if made == beforeItMoves {
		net.Send("home", toNurse("a"))
	}
	net.Run(10 * time.Second)
	net.Snapshot("home")
	net.Kill("mast")
	net.Start("second")
	net.Send("home", toNurse("a"))
	net.Run(time.Minute)
	toEach(net.Kill, "home", "hub", "second")
	net.RollbackImage("home")
	toEach(net.Start, append(members, "mast")...)
	net.Run(time.Minute)
	net.Start("home")
	if net.Run(20 * time.Second); made == beforeItsKey {
		net.Send("home", toNurse("a"))
	}
	net.Run(time.Minute)
	return net
}

func TestAnImageSendsNoSecondCopyWhileTheMemberThatHasTheLetterIsInReach(t *testing.T) {
	for seed := range uint64(9) {
		net := homeOnImage(t, seed, imageTime(seed%3), "first", "second")
		net.Start("hub")
		net.Run(time.Minute)
		if at := idsAt(net, "second"); len(at) != 1 || lettersAtClinics(net) != 1 || stateAtHome(net, at[0]).ServedBy != "second" {
			t.Errorf("seed %d: the first has %d, and the second %d; %v", seed, len(net.Inbox("first")), len(at), waitsAtHome(net))
		}
	}
}

// The member and the friend that know better are both off. See journal/roles.md for the two histories.
func TestLimitAnImageSendsALetterToAnotherMember(t *testing.T) {
	net := homeOnImage(t, 0, beforeItMoves, "first")
	if first := idsAt(net, "first"); len(first) != 1 || !slices.Equal(first, idsAt(net, "second")) {
		t.Errorf("the members have %d and %d letters", len(first), len(net.Inbox("second")))
	}
}

func TestARoleGetsItsMailAfterAPowerCutThatAFriendAndAMemberDoNotOutlast(t *testing.T) {
	for seed := range uint64(4) {
		net := townWithNurse(t, seed)
		toEach(net.Kill, nurses...)
		net.Send("home", toNurse(""))
		net.Run(time.Second)
		toEach(net.Kill, "home", "hub")
		net.Start("second")
		net.Run(time.Minute)
		began := net.Now()
		net.Start("home")
		if !net.RunUntil(30*time.Second, func() bool { return len(net.Inbox("second")) == 1 }) {
			t.Fatalf("seed %d: it waits for %v", seed, waitsAtHome(net))
		}
		t.Logf("seed %d: %s from the start, %s with a key, %s with none", seed, net.Now()-began,
			servedBy(t, net, toNurse("a"), "second", 10*time.Second), servedBy(t, net, toNurse(""), "second", 10*time.Second))
	}
}

func TestAStreamOfKeysPassesAMemberThatHasBeenOffSinceTheStart(t *testing.T) {
	for _, delay := range []time.Duration{30 * ms, 300 * ms} {
		net := townOfClinics(t, sim.Options{Seed: 1, Check: true}, delay, 10_000)
		appoint(t, net, 1, identity.Role{Members: nurses})
		toEach(net.Kill, "home", "hub", "first")
		net.Start("home")
		net.Run(time.Minute)
		const letters = 200
		for i := range letters {
			net.Send("home", toNurse(fmt.Sprint(i)))
			net.Run(200 * ms)
		}
		if arrived := len(net.Inbox("second")); arrived < letters*3/4 {
			t.Errorf("on links of %s, %d letters have arrived as the stream ends", delay, arrived)
		}
	}
}

func TestAMemberThatMissedTheRollCallShowsTheImageOnceItIsBack(t *testing.T) {
	for seed := range uint64(3) {
		net := townWithNurse(t, seed)
		net.IgnoreOutcomes("home")
		net.Snapshot("home")
		toEach(net.Kill, "mast", "first")
		net.Run(time.Minute)
		servedBy(t, net, toNurse("a"), "second", 30*time.Second)
		toEach(net.Kill, "home", "hub", "second")
		net.RollbackImage("home")
		toEach(net.Start, "mast", "first", "home")
		net.Run(time.Minute)
		servedBy(t, net, toNurse("b"), "first", 10*time.Second)
		net.Run(time.Duration(seed) * time.Hour)
		net.Start("second")
		net.Run(30 * time.Second)
		net.Send("home", toNurse("a"))
		if net.Run(time.Minute); lettersAtClinics(net) != 2 {
			t.Errorf("seed %d: %d letters have arrived", seed, lettersAtClinics(net))
		}
	}
}

func TestALetterToARoleOnAnImageFailsNoMailToAMemberThatItNeverReached(t *testing.T) {
	for seed := range uint64(3) {
		net := townOfClinics(t, sim.Options{Seed: seed, Check: true}, 5*ms, 10_000)
		net.IgnoreOutcomes("home")
		appoint(t, net, 1, identity.Role{Members: nurses})
		toEach(net.Kill, "first", "mast")
		net.Run(10 * time.Second)
		net.Snapshot("home")
		answer := net.Send("home", offer("first", 10))
		net.Run(10 * time.Second)
		toEach(net.Kill, "home", "hub")
		net.RollbackImage("home")
		toEach(net.Start, "mast", "home")
		net.Run(time.Minute)
		net.Send("home", toNurse("")) // it stands in the first member's queue for a moment
		net.Run(time.Minute)
		net.Start("hub")
		net.Run(time.Minute)
		net.Start("first")
		if net.Run(time.Minute); !slices.Equal(idsAt(net, "first"), []string{answer.ID}) || len(net.Inbox("second")) != 1 {
			t.Errorf("seed %d: it is %+v, and the members have %d letters", seed, stateAtHome(net, answer.ID), lettersAtClinics(net))
		}
	}
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// These are about the rule that a node knows who holds its copies.

// befriends gives a running node all the friends that it has links to, except some.
func (w *towns) befriends(name identity.Name, except ...identity.Name) {
	w.t.Helper()
	friends := slices.DeleteFunc(w.Friends(name), func(f node.Friend) bool { return slices.Contains(except, f.Certificate.Name) })
	w.Do(name, func(n *node.Node, now time.Duration) {
		if err := n.SetFriends(now, friends); err != nil {
			w.t.Fatal(err)
		}
	})
}

func TestAFriendThatTakesANodeOnAgainIsRefilled(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{10 * ms, 3 * time.Second, time.Minute} {
		w := twoTowns(t, 1, 1, 10_000)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.covered("clinic")
		w.befriends("c1", "clinic")
		w.Run(gap)
		w.befriends("c1")
		w.Run(resumption)
		w.lose("clinic", w.Wipe)
		w.reads(resumption, "m1")
	}
}

// threeFriends has the clinic's mail at c1 and c2. Each can reach the clinic through c3 too.
func threeFriends(t *testing.T) *towns {
	w := &towns{t: t, Network: settled(t, 1,
		cable("clinic", "c1", ms, 10_000), cable("clinic", "c2", ms, 10_000), cable("clinic", "c3", 50*ms, 10_000),
		cable("home", "c1", ms, 10_000), cable("home", "c2", ms, 10_000), cable("home", "c3", ms, 10_000))}
	w.IgnoreInbox("clinic", true)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("clinic")
	if keepers := w.Node("clinic").Status().Mail.Keepers; !slices.Equal(keepers, []identity.Name{"c1", "c2"}) {
		t.Fatalf("the keepers are %v", keepers)
	}
	return w
}

func TestFriendsThatDropANodeTellIt(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	w.befriends("c1", "clinic")
	w.befriends("c2", "clinic")
	w.Run(20 * time.Second)
	if m := w.Node("clinic").Status().Mail; !slices.Equal(m.Keepers, []identity.Name{"c3"}) {
		t.Errorf("the keepers are %v", m.Keepers)
	}
	w.lose("clinic", w.Wipe)
	w.reads(resumption, "m1")
}

func TestWhatOnlyAbsentFriendsHoldIsCopiedAgain(t *testing.T) {
	t.Parallel()
	for _, off := range []bool{false, true} {
		w := threeFriends(t)
		if off {
			w.Kill("clinic")
		}
		w.each(w.Kill, "c1", "c2")
		w.each(w.Wipe, "c1", "c2")
		if off {
			w.Start("clinic")
		}
		w.Run(time.Minute)
		w.Kill("clinic")
		w.each(w.Start, "c1", "c2")
		w.Wipe("clinic")
		w.Start("clinic")
		w.reads(resumption, "m1")
	}
}

func TestMailAtAnAbsentFriendIsNotCalledCovered(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("clinic")
	w.befriends("c1", "clinic") // no path is left by which to say so
	w.Run(time.Minute)
	if m := w.Node("clinic").Status().Mail; m.Covered || m.Keepers != nil {
		t.Errorf("the status is %+v", m)
	}
}

func TestAnyFriendShowsThatAnImageIsOld(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{50 * ms, 600 * ms} {
		w := threeFriends(t)
		w.Run(resumption)
		w.Snapshot("clinic")
		w.reads(resumption, "m1")
		w.Run(time.Minute)
		w.each(w.Kill, "clinic", "c1", "c2", "home")
		w.Change("clinic", "c3", func(c *radio.Conditions) { c.Delay = delay })
		w.RollbackImage("clinic")
		w.Start("clinic")
		w.reads(resumption, "m1")
		w.waitsFor("clinic", "c1", "c2")
	}
}

// waitsThroughALoss has the clinic lose its disk while a letter is on its way to it, and expects that letter to end so.
func (w *towns) waitsThroughALoss(state string) {
	w.t.Helper()
	ids := w.leaves("waits")
	w.Kill("clinic")
	w.Run(resumption)
	w.Wipe("clinic")
	w.Start("clinic")
	w.become(resumption, state, ids...)
}

func TestOnlyAFriendThatMayHaveHeldSomethingCastsDoubt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		listsIt, hasHeld bool
		state            string
	}{{false, false, "delivered"}, {true, false, "delivered"}, {false, true, "delivered"}} {
		net, err := sim.New([]sim.Link{
			cable("home", "c1", ms, 10_000), cable("home", "c2", ms, 10_000), cable("clinic", "c1", ms, 10_000), cable("clinic", "c2", ms, 10_000),
		}, sim.Options{Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		w := &towns{Network: net, t: t}
		if !c.hasHeld {
			w.Cut("clinic", "c2")
		}
		w.Run(2 * time.Minute)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		if !c.listsIt {
			w.befriends("c2", "clinic")
			w.Run(time.Second)
			w.restart("c2", func(name identity.Name) { w.Forget(name, "clinic") })
		}
		w.Run(resumption)
		w.waitsThroughALoss(c.state)
	}
}

func TestARevokedFriendCastsNoDoubtOnceOthersHaveWhatItHeld(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	announce(t, w.Network, "home", w.Revoke("c1"))
	w.Run(resumption)
	w.lose("clinic")
	w.waitsThroughALoss("delivered")
}

func TestANodeCatchesUpFromFriendsThatAreOnInTurn(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.each(w.Kill, "c1", "c2")
	w.restart("clinic", w.Wipe)
	for _, friend := range []identity.Name{"c1", "c2"} {
		w.Start(friend)
		w.Run(resumption)
		w.Kill(friend)
	}
	w.Start("c1")
	w.reads(resumption, "m1")
}

func TestAnOldListDoesNotMakeACatchUpWaitForARemovedFriend(t *testing.T) {
	t.Parallel()
	for _, again := range []bool{false, true} {
		w := threeFriends(t)
		w.Run(resumption)
		w.Kill("c1")
		w.Cut("clinic", "c3")
		w.Run(resumption)
		w.befriends("clinic", "c1")
		w.Run(5 * time.Second)
		if again { // only c3 hears of that
			w.Kill("c2")
			w.Restore("clinic", "c3")
			w.befriends("clinic")
			w.Run(resumption)
		}
		w.restart("clinic", w.Wipe, func(name identity.Name) { w.Forget(name, "c1") })
		if !again {
			w.opens("clinic")
			w.waitsThroughALoss("delivered")
			continue
		}
		w.Start("c2")
		w.Run(resumption)
		w.waitsFor("clinic", "c1")
	}
}

func TestAFriendThatACatchUpFoundStaysOnTheListWhileItAloneHoldsMail(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	w.each(w.Kill, "c1", "c2")
	w.become(resumption, "delivered", w.write(mail.MaxBody, labels("m", 2, 60)...)...)
	w.Kill("clinic")
	w.shrink(64<<10, "c1", "c2")
	w.each(w.Start, "c1", "c2")
	w.Wipe("clinic")
	w.Forget("clinic", "c3")
	w.Start("clinic")
	w.opens("clinic")
	w.lose("clinic", w.Wipe)
	w.reads(resumption, labels("m", 1, 60)...)
}

func TestNewKeysDoNotSayThatTheirNameHeldNothing(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("c2")
	ids := w.write(0, "m1")
	w.within(resumption, "it to arrive", func() bool { return w.Node("clinic").Status().Mail.Unread == 1 })
	w.Kill("home")
	w.reads(resumption, "m1")
	w.each(w.Kill, "clinic", "c1")
	w.Wipe("clinic")
	notice := w.Replace("c1")
	w.each(w.Start, "clinic", "c1", "c2", "home")
	announce(t, w.Network, "clinic", notice)
	w.become(2*resumption, "unknown", ids...)
	w.reads(0, "m1")
}

func TestAFriendIsNotRetiredOnTheCopiesOfOneThatIsAway(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	w.leaveOnlyMarks("c3")
	w.Kill("c1")
	w.Run(time.Minute)
	w.befriends("clinic", "c2")
	w.Run(resumption)
	w.restart("clinic", w.Wipe, func(name identity.Name) { w.Forget(name, "c2") })
	w.Run(resumption)
	if err := w.GiveUp("clinic", "c1"); err != nil {
		t.Fatal(err)
	}
	w.reads(resumption, "m1")
}

func TestAFriendWhoseLinkIsCutIsRefilledThroughTheMesh(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	w.Cut("clinic", "c3")
	w.Run(resumption)
	w.lose("c3", w.Wipe)
	w.Run(resumption)
	ids := w.leaves("m2")
	w.lose("clinic", w.Wipe)
	w.become(resumption, "delivered", ids...)
}

func TestCopiesThatAFriendHasLostAndHasNoRoomForAreNotCounted(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := twoTowns(t, 1, 1, 1_000_000)
		w.Kill("clinic")
		w.accept(keyed("clinic", "m1", mail.MaxBody))
		if restarts {
			w.Kill("home")
		}
		w.restart("h1", w.Wipe, func(name identity.Name) { w.Disk(name).SetFree(32<<10 - disk.FullReserve/2) })
		if restarts {
			w.Start("home")
		}
		w.Run(resumption)
		if full, again := w.Node("home").Status().Mail.FullFriends, w.accept(keyed("clinic", "m1", mail.MaxBody)); len(full) != 1 || again.Copies != 1 {
			t.Errorf("the status names %v, and a repeat has %d copies", full, again.Copies)
		}
	}
}

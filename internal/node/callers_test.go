package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// restoreBeforeC3 gives the clinic a backup from before c3, and has the older friends back.
func (w *towns) restoreBeforeC3() {
	w.lose("clinic", func(name identity.Name) { w.RestoreBackup(name, "c3"); w.each(w.Start, "c1", "c2") })
}

func (w *towns) linked(name identity.Name) (friends []identity.Name) {
	for _, f := range w.Node(name).Status().Friends {
		friends = append(friends, f.Name)
	}
	return friends
}

func TestARestoredNodeFindsAFriendThatNoOtherKnowsOf(t *testing.T) {
	t.Parallel()
	for _, off := range []time.Duration{0, time.Minute, time.Hour + 3*time.Second} {
		w := withANewerFriend(t)
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.Cut("c3", "home") // so it has no way but the link
		w.Kill("clinic")
		w.Run(off)
		w.restoreBeforeC3()
		if read, err := w.page(new(string)); !slices.Equal(read, []string{"m1", "m2"}) {
			t.Errorf("after %s off the inbox has %q, %v", off, read, err)
		}
		if friends := w.linked("clinic"); !slices.Equal(friends, []identity.Name{"c1", "c2"}) {
			t.Errorf("it has links to %v", friends)
		}
		w.Kill("c3")
		w.Run(resumption)
		w.lose("clinic", w.Wipe)
		w.reads(resumption, "m1", "m2")
	}
}

func TestARestoredNodeThatRestartsStillListensForANewerFriend(t *testing.T) {
	t.Parallel()
	w := withANewerFriend(t)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.Cut("c3", "home")
	w.Kill("clinic")
	w.Run(time.Minute)
	w.restart("clinic", func(name identity.Name) { w.RestoreBackup(name, "c3") })
	w.Run(100 * ms)
	w.lose("clinic", func(identity.Name) { w.each(w.Start, "c1", "c2") })
	if read, err := w.page(new(string)); !slices.Equal(read, []string{"m1", "m2"}) {
		t.Errorf("the inbox has %q, %v", read, err)
	}
}

func TestAGiveUpOutlastsARestartAndEndsWithItsCatchUp(t *testing.T) {
	t.Parallel()
	for _, removed := range []bool{false, true} {
		w := threeFriends(t)
		w.each(w.Kill, "c1", "c2", "c3")
		w.restart("clinic", w.Wipe)
		w.Run(resumption)
		if err := w.GiveUp("clinic", "c1"); err != nil {
			t.Fatal(err)
		}
		w.Run(time.Second)
		w.restart("clinic", func(name identity.Name) {
			if w.each(w.Start, "c2", "c3"); removed {
				w.Forget(name, "c1")
			}
		})
		w.opens("clinic")
		if removed {
			continue
		}
		w.restart("clinic", w.Snapshot, w.Rollback)
		if w.Run(resumption); w.Node("clinic").Status().Mail.CaughtUp {
			t.Error("the next catch-up has not waited for that friend")
		}
	}
}

func TestANewerFriendThatWasAwayAtTheRestoreBringsItsMailUnasked(t *testing.T) {
	t.Parallel()
	w := withANewerFriend(t)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.restoreWithoutIt()
	w.Restore("clinic", "c3")
	w.reads(resumption, "m1", "m2")
	w.staysOpen("clinic")
}

// staysOpen also restarts the node.
func (w *towns) staysOpen(name identity.Name) {
	w.t.Helper()
	for range 2 {
		if w.RunUntil(time.Minute, func() bool { return !w.Node(name).Status().Mail.CaughtUp }) {
			w.t.Fatalf("%s has closed: %v", name, w.Node(name).Status().Mail.Closed)
		}
		w.lose(name)
	}
}

func TestTheCallsOfARemovedFriendDisturbNothing(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	w.lose("clinic", func(name identity.Name) { w.Forget(name, "c1") })
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.staysOpen("clinic")
	w.Kill("c3")
	w.restart("clinic", w.Wipe)
	if w.Run(resumption); slices.Contains(w.linked("clinic"), "c1") {
		t.Error("a catch-up has a link to it")
	}
	w.Start("c3")
	w.reads(resumption, "m1", "m2")
	w.staysOpen("clinic")
}

func TestALostDiskLinksNoRemovedFriend(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	w.lose("clinic", func(name identity.Name) { w.Forget(name, "c1") })
	w.each(w.Kill, "c2", "c3")
	w.restart("clinic", w.Wipe)
	for restarts := range 2 {
		if w.RunUntil(resumption, func() bool { return slices.Contains(w.linked("clinic"), "c1") }) {
			t.Errorf("after %d restarts it has a link to the removed friend", restarts)
		}
		w.restart("clinic")
	}
}

func TestALostDiskAsksARemovedFriendThatHasTheOnlyCopies(t *testing.T) {
	t.Parallel()
	w := withANewerFriend(t)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.restart("clinic", w.Wipe, func(name identity.Name) { w.Forget(name, "c3") })
	w.Run(resumption)
	w.each(w.Start, "c1", "c2")
	w.opens("clinic")
	if read, err := w.page(new(string)); !slices.Equal(read, []string{"m1", "m2"}) {
		t.Errorf("the inbox has %q, %v", read, err)
	}
}

func TestALostDiskWaitsForARemovedFriendThatHasYetToCall(t *testing.T) {
	t.Parallel()
	for _, restarts := range []int{0, 2} {
		w := withANewerFriend(t)
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.Cut("clinic", "c3")
		remove := func(name identity.Name) { w.Remove(name, "c3") }
		for range restarts {
			w.lose("clinic", remove)
		}
		w.lose("clinic", w.Wipe, remove, func(identity.Name) { w.each(w.Start, "c1", "c2") })
		if read, err := w.page(new(string)); !slices.Equal(read, []string{"m1", "m2"}) {
			t.Errorf("after %d restarts the inbox has %q, %v", restarts, read, err)
		}
		w.Kill("c3")
		w.Run(resumption)
		w.lose("clinic", w.Wipe) // by now it is retired
		w.reads(resumption, "m1", "m2")
	}
}

func TestARemovedFriendsListMakesNoCatchUpWait(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	w.Kill("c2")
	w.Cut("clinic", "c1") // so it keeps a list that names c2
	w.lose("clinic", func(name identity.Name) { w.Forget(name, "c1"); w.Forget(name, "c2") })
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.Kill("clinic")
	w.restart("c3", w.Wipe)
	w.Restore("clinic", "c1")
	w.restart("clinic", w.Wipe)
	w.Run(2 * resumption)
	w.opens("clinic")
}

func TestARestoredNodeDoesWithoutARetiredFriendThatIsRemovedAgain(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	w.Kill("c3")
	remove := func(name identity.Name) { w.Remove(name, "c3") }
	w.lose("clinic", remove)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.restart("clinic", w.Remember, func(name identity.Name) { w.RestoreBackup(name) })
	if w.Run(resumption); w.Node("clinic").Status().Mail.CaughtUp {
		t.Fatal("it has not waited for a friend that its settings have")
	}
	w.lose("clinic", remove)
	w.reads(resumption, "m1", "m2")
}

func TestARestoredNodeHearsANewerFriendThroughTheMesh(t *testing.T) {
	t.Parallel()
	w := withANewerFriend(t)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.Cut("c3", "clinic")
	w.restoreBeforeC3()
	w.Run(2 * time.Minute)
	if read, err := w.page(new(string)); len(read) != 2 {
		t.Errorf("the inbox has %q, %v", read, err)
	}
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
)

// withItsOnlyKeeperGivenUp has the clinic lose its disk with m1 unread, and give up c2, which alone has a copy.
func withItsOnlyKeeperGivenUp(t *testing.T, seed uint64) *towns {
	w := twoTowns(t, seed, 2, 10_000)
	w.Kill("c1")
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Kill("c2")
	w.restart("clinic", w.Wipe, func(identity.Name) { w.Start("c1") })
	w.Run(resumption)
	if err := w.GiveUp("clinic", "c2"); err != nil {
		t.Fatal(err)
	}
	w.opens("clinic")
	return w
}

func TestAFriendThatWasGivenUpBringsBackWhatItAloneHeld(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := withItsOnlyKeeperGivenUp(t, seed)
		w.Start("c2")
		w.reads(resumption, "m1")
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.reads(resumption, "m1", "m2")
	})
}

func TestWhatSuchAFriendBringsBackIsRecoveredForAReaderWithNoCursor(t *testing.T) {
	w := withItsOnlyKeeperGivenUp(t, 1)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	read := w.seen(new(string))
	w.Start("c2")
	w.Run(resumption)
	if read = append(read, w.seen(new(string))...); !slices.Equal(read, []string{"m2", "m1 (recovered)", "m2"}) {
		t.Errorf("the reader got %q", read)
	}
}

func TestAFriendThatWasGivenUpStopsNoMailWhileAnotherIsAway(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := withItsOnlyKeeperGivenUp(t, seed)
		w.Kill("c1")
		w.Run(resumption)
		w.Start("c2")
		if w.RunUntil(2*time.Minute, func() bool { return !w.Node("clinic").Status().Mail.CaughtUp }) {
			t.Fatal("the clinic closed")
		}
		w.become(resumption, "delivered", w.write(0, "m2")...)
		var cursor string
		read := w.seen(&cursor)
		w.Start("c1")
		if read = append(read, w.seen(&cursor)...); !slices.Equal(read, []string{"m2", "m1 (recovered)"}) {
			t.Errorf("the reader got %q", read)
		}
	})
}

func TestAFriendThatWasGivenUpIsHeardIfItIsBackInTimeAndNotAwaitedIfItLeavesAgain(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		for _, leave := range []string{"", "killed", "paused"} {
			w := twoTowns(t, seed, 2, 10_000)
			w.Kill("c1")
			w.become(resumption, "delivered", w.write(0, "m1")...)
			w.Kill("c2")
			w.restart("clinic", w.Wipe)
			second := w.write(0, "m2")
			if w.Run(resumption); w.GiveUp("clinic", "c2") != nil {
				t.Fatal("c2 is not awaited")
			}
			w.Start("c2")
			switch w.Run(resumption); leave {
			case "killed":
				w.Kill("c2")
			case "paused":
				w.Pause("c2")
			}
			w.Start("c1")
			w.opens("clinic")
			if w.RunUntil(resumption, func() bool { return !w.Node("clinic").Status().Mail.CaughtUp }) {
				t.Fatal("the clinic closed again")
			}
			w.become(0, "delivered", second...)
			if read := w.seen(new(string)); !slices.Equal(read, []string{"m1", "m2"}) {
				t.Errorf("%s: the reader got %q", leave, read)
			}
		}
	})
}

func TestAFriendThatWasGivenUpBringsBackItsMailWhileAnotherIsAway(t *testing.T) {
	knownissue.Expect(t, "Mail at a friend that was given up waits for the other friends")
	w := withItsOnlyKeeperGivenUp(t, 1)
	w.Kill("c1")
	w.Run(resumption)
	w.Start("c2")
	w.reads(resumption, "m1")
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/node"
)

// The clinic was ruined as its friend removed the card, or it ran on with a friend that the backup lacks.
func TestLimitFormerFriendsARestoredNodeDoesNotOpenOnTheirCopyAlone(t *testing.T) {
	t.Parallel()
	for _, ranOn := range []bool{true, false} {
		w := twoTowns(t, 1, 2, 10_000)
		w.Remove("clinic", "c2")
		w.Remove("c2", "clinic")
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.lose("clinic", w.Wipe)
		w.covered("clinic")
		if w.Remove("c1", "clinic"); ranOn {
			w.lose("c2", w.Remember)
			w.lose("clinic", w.Remember)
			w.Remove("clinic", "c1")
			w.reads(resumption, "m1")
			w.covered("clinic")
		}
		w.each(w.Kill, "c2", "clinic")
		w.Run(resumption)
		w.Remember("clinic")
		w.RestoreBackup("clinic", "c2")
		w.lose("c1", w.Remember)
		w.Start("clinic")
		w.Run(2 * time.Minute)
		w.waitsFor("clinic", "c1")
		var want []string
		if ranOn {
			w.Start("c2")
		} else if want = []string{"m1"}; w.GiveUp("clinic", "c1") != nil {
			t.Fatal("its owner cannot end the wait")
		}
		w.Run(2 * time.Minute)
		if read, err := w.page(new(string)); err != nil || !slices.Equal(read, want) {
			t.Errorf("ran on %v: it shows %v, %v", ranOn, read, err)
		}
	}
}

// No backup is restored, so the clinic's own folder could have told it that it made no newer friend.
func TestANodeThatAddsAFriendAgainOpensThoughNoLogKnowsOfTheRemoval(t *testing.T) {
	knownissue.Expect(t, "A node can wait for a newer friend though no backup was restored")
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("clinic")
	w.Remove("clinic", "c2")
	w.Run(time.Minute)
	w.each(w.Kill, "clinic", "c1")
	w.each(w.Wipe, "clinic", "c1")
	w.Remember("clinic")
	w.each(w.Start, "clinic", "c1")
	w.Run(2 * time.Minute)
	if closed := w.Node("clinic").Status().Mail.Closed; closed != nil {
		t.Error(closed)
	}
}

// The friend has already answered as a friend, so the node cannot have run on without it.
func TestACardThatIsRemovedDuringARestoreDoesNotKeepTheNodeClosed(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("clinic")
	w.each(w.Kill, "c2", "clinic")
	w.RestoreBackup("clinic")
	w.Start("clinic")
	w.Run(5 * time.Second)
	w.Remove("c1", "clinic")
	w.Wipe("c2")
	w.Start("c2")
	w.reads(2*resumption, "m1")
}

func TestTheStatusClaimsNoCopyOfWhatWasDoneAlone(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Kill("h1")
	w.write(0, "m2")
	if keepers := w.Node("home").Status().Mail.Keepers; keepers != nil {
		t.Errorf("the keepers are %v", keepers)
	}
	w.Remove("home", "h1")
	if w.Run(resumption); w.Node("home").Status().Mail.Covered {
		t.Error("it is covered with no friend")
	}
}

func TestMailFromJustBeforeARestartAloneIsShownOrWarnedOf(t *testing.T) {
	t.Parallel()
	for _, orderly := range []bool{true, false} {
		w := twoTowns(t, 1, 1, 10_000)
		w.write(0, "m1")
		if w.Run(200 * ms); orderly {
			w.Do("clinic", func(n *node.Node, now time.Duration) { n.Stopping(now) })
			w.Run(100 * ms)
		}
		w.each(w.Kill, "clinic", "c1")
		w.Start("clinic")
		w.opens("clinic")
		read, _ := w.page(new(string))
		if withheld := w.Node("clinic").Status().Mail.Withheld; withheld == orderly || (len(read) == 1) != orderly {
			t.Errorf("orderly %v: it shows %v, and withheld is %v", orderly, read, withheld)
		}
	}
}

func TestCarriedMailThatIsYoungerThanARestoreArrives(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := twoTowns(t, 1, 2, 10_000)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.Run(2 * time.Minute)
		w.apart(2, w.Cut)
		w.lose("clinic", func(name identity.Name) { w.RestoreBackup(name) })
		w.Run(time.Minute)
		ids := w.entrusts(byCourier("m2", 0))
		if restarts {
			w.lose("home")
		}
		w.apart(2, w.Restore)
		w.become(2*resumption, "delivered", ids...)
		w.reads(resumption, "m1", "m2")
	}
}

// The clinic was ruined as its link went down, or it ran on with a friend that the backup lacks.
func TestLimitFormerFriendsWithNoSignOfALaterOneARestoredNodeOpens(t *testing.T) {
	bothWays(t, "it ran on", func(t *testing.T, ranOn bool) {
		w := twoTowns(t, 1, 2, 10_000)
		w.Remove("clinic", "c2")
		w.Remove("c2", "clinic")
		w.wipeTogether("clinic", "c1", "c2") // so c2 has never been a friend
		w.opens("clinic")
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.covered("clinic")
		w.Cut("c1", "clinic")
		if w.Cut("c1", "h1"); ranOn {
			w.lose("c2", w.Remember)
			w.lose("clinic", w.Remember)
			w.reads(resumption, "m1")
			w.Run(resumption)
		}
		w.each(w.Kill, "c2", "clinic")
		w.RestoreBackup("clinic", "c2")
		w.Restore("c1", "clinic")
		w.Start("clinic")
		w.opens("clinic")
		if read, err := w.page(new(string)); err != nil || len(read) != 1 {
			t.Errorf("it shows %v, %v", read, err)
		}
	})
}

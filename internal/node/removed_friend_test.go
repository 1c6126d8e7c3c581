package node_test

import (
	"strings"
	"testing"
	"time"
)

func TestARestoredNodeDoesNotOpenOnTheCopyOfAFriendThatItRemoved(t *testing.T) {
	bothWays(t, "off at the removal", func(t *testing.T, off bool) { comeBackToARemovedFriend(t, off, true) })
}

func TestANodeWithOldSettingsDoesNotOpenOnTheCopyOfAFriendThatItRemoved(t *testing.T) {
	t.Parallel()
	comeBackToARemovedFriend(t, false, false)
}

func comeBackToARemovedFriend(t *testing.T, off, backup bool) {
	w := twoTowns(t, 1, 2, 10_000)
	w.Remove("clinic", "c2")
	w.Remove("c2", "clinic")
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.lose("clinic", w.Wipe)
	if w.covered("clinic"); off {
		w.Kill("c1")
	}
	w.Cut("clinic", "c1")
	w.lose("c2", w.Remember)
	w.Kill("clinic")
	w.Remember("clinic")
	w.Start("clinic")
	w.Remove("clinic", "c1")
	w.reads(resumption, "m1")
	if w.covered("clinic"); off {
		w.Run(5 * time.Minute)
		w.Start("c1")
		w.Run(3 * time.Minute)
	}
	w.Run(resumption)
	w.each(w.Kill, "c2", "clinic")
	w.lose("c1")
	w.Remember("clinic")
	if w.RestoreBackup("clinic", "c2"); !backup {
		w.Wipe("clinic") // nothing then says that the settings are old
	}
	w.Restore("clinic", "c1")
	w.Start("clinic")
	w.Run(2 * time.Minute)
	w.waitsFor("clinic", "c1")
	w.Start("c2")
	w.Run(2 * time.Minute)
	if read, err := w.page(new(string)); err != nil || read != nil {
		t.Errorf("it shows %v, %v", read, err)
	}
}

func TestANodeDoesNotOpenOnTheCopyOfAFormerFriendThatWasNeverTold(t *testing.T) {
	bothWays(t, "from a backup, with the later friend off", func(t *testing.T, backup bool) {
		w := twoTowns(t, 1, 3, 10_000)
		w.Remove("clinic", "c2")
		w.Remove("c2", "clinic")
		w.wipeTogether("clinic", "c1", "c2", "c3") // so c2 has never been a friend
		w.opens("clinic")
		w.covered("clinic")
		w.Run(resumption)
		w.Kill("c3") // its copy is older still
		w.Run(resumption)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.covered("clinic")
		w.Remove("c1", "clinic")
		w.lose("c2", w.Remember)
		w.lose("clinic", w.Remember)
		w.reads(resumption, "m1")
		w.covered("clinic")
		if w.Kill("clinic"); backup {
			w.Kill("c2")
		}
		w.Run(resumption)
		if w.RestoreBackup("clinic", "c2"); !backup {
			w.Wipe("clinic")
		}
		w.each(w.Start, "c3", "clinic")
		if backup {
			w.Run(2 * time.Minute)
			w.waitsFor("clinic", "c1")
			w.Start("c2")
		}
		w.opens("clinic")
		if read, err := w.page(new(string)); err != nil || read != nil {
			t.Errorf("it shows %v, %v", read, err)
		}
	})
}

// The clinic keeps the card of a friend that has removed its own. Its image names only that friend.
func TestAnImageDoesNotOpenOnTheCopyOfAFriendThatDroppedIt(t *testing.T) {
	bothWays(t, "that friend is off as the later one is made", func(t *testing.T, off bool) {
		w := twoTowns(t, 1, 3, 10_000)
		w.Remove("clinic", "c2")
		w.Remove("c2", "clinic")
		w.wipeTogether("clinic", "c1", "c2", "c3") // so c2 has never been a friend
		w.opens("clinic")
		w.covered("clinic")
		w.Run(resumption)
		w.Kill("c3")
		w.Run(resumption)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.covered("clinic")
		if w.Remove("c1", "clinic"); off {
			w.Kill("c1")
		}
		w.lose("c2", w.Remember)
		w.lose("clinic", w.Remember)
		w.reads(resumption, "m1")
		if w.Run(2 * time.Minute); off {
			w.Start("c1")
		}
		w.Run(3 * time.Minute)
		w.each(w.Kill, "clinic", "c2")
		w.RestoreBackup("clinic", "c2")
		w.Wipe("clinic")
		w.each(w.Start, "c3", "clinic")
		w.Run(2 * time.Minute)
		w.waitsFor("clinic", "c1")
		w.Start("c2")
		w.Run(2 * time.Minute)
		if read, err := w.page(new(string)); err != nil || read != nil {
			t.Errorf("it shows %v, %v", read, err)
		}
	})
}

func TestAFriendThatHasDroppedANodeHoldsUpNoCatchUpWithTodaysSettings(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Remove("c1", "clinic")
	for range 3 {
		w.Run(resumption)
		w.lose("clinic", w.Wipe)
	}
	w.reads(resumption, "m1")
}

func TestAFriendThatLacksOnlyTheLastMinuteSparesARestoreItsWait(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Run(2 * time.Minute)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.covered("clinic")
	keepers := w.Node("clinic").Status().Mail.Keepers
	w.Kill("clinic")
	for _, name := range keepers {
		w.Remove(name, "clinic")
		w.Run(time.Second)
		w.lose(name, w.Remember)
	}
	w.RestoreBackup("clinic")
	w.Start("clinic")
	w.reads(2*resumption, "m1", "m2")
}

func TestAFriendThatWasAddedAgainIsFormerOnlyUntilItHasCopiesAndNeverSilent(t *testing.T) {
	bothWays(t, "before the loss", func(t *testing.T, before bool) {
		w := twoTowns(t, 1, 1, 10_000)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.Remove("c1", "clinic")
		if w.Run(resumption); !before {
			w.Kill("clinic")
		}
		w.lose("c1", w.Remember)
		if w.Run(resumption); before {
			w.become(resumption, "delivered", w.write(0, "m2")...)
			w.Kill("clinic")
		}
		w.RestoreBackup("clinic")
		w.Start("clinic")
		w.Run(2 * time.Minute)
		switch closed := w.Node("clinic").Status().Mail.Closed; {
		case before && closed != nil, !before && closed == nil:
			t.Errorf("it says %v", closed)
		case !before && (len(closed.WaitingFor) != 1 || closed.WaitingFor[0].For != 0 || strings.Contains(closed.Error(), "silent")):
			t.Errorf("it says %v", closed)
		}
	})
}

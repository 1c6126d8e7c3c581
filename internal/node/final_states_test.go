package node_test

import (
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
)

func TestDeliveredOutlastsALostDiskBehindAFriendWithRoomOnlyForMarks(t *testing.T) {
	knownissue.Expect(t, "Delivered can go back to pending")
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	ids := w.write(0, "m1")
	w.leaveOnlyMarks("h1")
	w.Start("clinic")
	w.Run(resumption)
	before := w.state(ids[0])
	w.Kill("clinic")
	w.lose("home", w.Wipe)
	w.become(0, before, ids...)
}

// The home restarts with m2 unsent, and the clinic has m1 of a higher term. The home cannot tell which was offered first.
// If m2 was, a new number would bring it out of order. So it fails in both cases, and is not read.
func TestLimitLostPlaceALetterOfAnEarlierBootGetsNoNewNumber(t *testing.T) {
	bothWays(t, "offered first", func(t *testing.T, first bool) {
		w := twoTowns(t, 1, 1, 10_000)
		w.IgnoreOutcomes("home")
		var ids []string
		unsent := func() {
			w.Kill("clinic")
			ids = w.write(0, "m2")
			w.Snapshot("home")
			w.Snapshot("h1")
			w.each(w.Kill, "home", "h1")
			w.Start("clinic")
		}
		if w.Snapshot("h1"); first {
			w.wipeTogether("home") // so that m2 follows a catch-up in both cases
			w.opens("home")
			unsent()
		}
		w.loseAllAndWrite(0, "m1")
		w.each(w.Kill, "home", "h1")
		if w.RollbackImage("h1"); first {
			w.RollbackImage("home")
		} else {
			w.Wipe("home")
			w.each(w.Start, "home", "h1")
			w.opens("home")
			unsent()
		}
		w.each(w.Start, "home", "h1")
		w.become(resumption, "unknown", ids...)
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.reads(resumption, "m1", "m3")
	})
}

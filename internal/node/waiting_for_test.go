package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// The clinic restarts, and is slow to learn who has its copies.
func TestNoLetterWaitsForRoomWhereThereIsRoom(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 200)
	w.become(resumption, "delivered", w.write(20_000, "m1")...)
	w.Kill("c2")
	id := w.write(20_000, "m2")[0]
	w.RunUntil(resumption, func() bool { return w.Node("clinic").Status().Mail.Received == 2 })
	w.Kill("home")
	w.seen(new(string))
	w.Run(resumption)
	w.each(w.Kill, "clinic", "c1")
	w.Wipe("c1")
	w.each(w.Start, "c1", "c2", "home")
	w.Run(resumption)
	w.Start("clinic")
	w.RunUntil(resumption, func() bool {
		w.Do("home", func(n *node.Node, now time.Duration) {
			if list, _, _ := n.Outbox(now, "", 10); slices.ContainsFunc(list, func(m mail.Waiting) bool { return m.WaitingFor == mail.ForRoom }) {
				t.Fatalf("the outbox has %+v", list)
			}
		})
		return false
	})
	w.become(0, "delivered", id)
}

// So a sender that had said "delivered" would have to take it back.
func TestLimitLastCopyNothingShowsThatALetterArrivedWhileNoFriendCouldWrite(t *testing.T) {
	bothWays(t, "arrived", func(t *testing.T, arrived bool) {
		w := twoTowns(t, 1, 1, 10_000)
		w.Kill("clinic")
		id := w.write(0, "m1")[0]
		if arrived {
			w.SetDiskFailing("h1", true)
			w.restart("h1")
			w.Start("clinic")
			w.reads(time.Minute, "m1")
			w.become(0, "pending", id)
			w.Kill("clinic")
		}
		w.each(w.Kill, "home", "h1")
		w.Wipe("home")
		w.SetDiskFailing("h1", false)
		w.each(w.Start, "home", "h1")
		w.become(resumption, "pending", id)
	})
}

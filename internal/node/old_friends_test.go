package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// These begin after a node has lost its disk together with its only friend.

func (w *towns) loseTogether(node, friend string) {
	w.each(w.Kill, node, friend)
	w.each(w.Wipe, node, friend)
	w.each(w.Start, node, friend)
	w.opens(identity.Name(node))
	w.opens(identity.Name(friend))
}

func TestAFriendsOldDiskMakesNoLaterLetterUnknown(t *testing.T) {
	for node, friend := range map[string]string{"home": "h1", "clinic": "c1"} {
		t.Run(node, func(t *testing.T) {
			t.Parallel()
			w := twoTowns(t, 1, 1, 10_000)
			w.become(resumption, "delivered", w.write(0, "m1")...)
			w.Snapshot(identity.Name(friend))
			w.loseTogether(node, friend)
			w.loseTogether("clinic", "c1") // so that home does not know its era
			w.Run(resumption)
			var ids []string
			if node == "home" {
				w.apart(1, w.Cut)
				ids = w.write(0, "m2")
			} else {
				ids = w.leaves("m2")
				w.apart(1, w.Cut)
			}
			w.restart(identity.Name(friend), w.Rollback)
			w.Run(resumption)
			w.apart(1, w.Restore)
			w.become(resumption, "delivered", ids...)
		})
	}
}

func TestAFriendsOldDiskMakesNoLaterLetterUnknownThoughTheNodeRestarts(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Snapshot("h1")
	w.loseTogether("home", "h1")
	w.loseTogether("clinic", "c1")
	w.apart(1, w.Cut)
	ids := w.write(0, "m2")
	w.restart("h1", w.Rollback)
	for end := w.Now() + resumption; w.Node("home").Status().Mail.Closed == nil; w.Run(ms) {
		if w.Now() > end {
			t.Fatal("home has not noticed the old batches")
		}
	}
	w.Cut("home", "h1")
	w.Run(time.Second)
	w.restart("home")
	w.Restore("home", "h1")
	w.opens("home")
	w.apart(1, w.Restore)
	w.become(resumption, "delivered", ids...)
}

func TestAnOldHoleRepeatsNoMailWhenALaterTermIsLost(t *testing.T) {
	t.Parallel()
	r := &reader{towns: twoTowns(t, 1, 1, 10_000)}
	r.onlyShortLettersFit("clinic", "c1")
	r.write(64<<10, "m1")
	r.goesOn()
	r.write(0, "m2")
	r.goesOn()
	r.lose("clinic", r.Wipe) // m1 leaves a hole
	r.become(resumption, "delivered", r.write(0, "m3")...)
	r.Run(5 * time.Second)
	r.each(r.Snapshot, "clinic", "c1")
	r.lose("clinic", r.Wipe)
	r.goesOn()
	r.each(r.Kill, "clinic", "c1")
	r.each(r.Rollback, "clinic", "c1")
	r.each(r.Start, "clinic", "c1")
	r.Run(resumption)
	r.acknowledges() // it finds the node behind
	r.has("m1", "m2", "m3")
}

func TestAFriendsOldDiskWithLostMailIsFetchedOnceTheOthersAreOn(t *testing.T) {
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Snapshot("c1")
	w.wipeTogether("clinic", "c1", "c2")
	w.opens("clinic")
	w.Kill("c2")
	w.restart("c1", w.Rollback)
	w.Run(resumption)
	w.waitsFor("clinic", "c2")
	w.Start("c2")
	w.reads(resumption, "m1")
}

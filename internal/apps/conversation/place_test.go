package conversation

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/sim"
)

func TestThePageAloneLetsAHalfOpenNodeTakeMail(t *testing.T) {
	w := newTown(t, sim.Options{Check: true}, clinic, farm)
	w.markRead(clinic, w.get("opened")...)
	w.get("unopened")
	w.shows("opened unopened*")
	w.markRead(clinic, w.get("erased")...)
	w.eraseRead("")
	w.markRead(clinic, w.get("seen")...)
	w.until("the copies", w.covered)
	w.Kill(farm)
	w.restart(w.Wipe)
	w.get("new") // with no page open
	if w.alwaysShows("gap unopened* seen new*"); !w.boot.HalfOpen() {
		t.Fatal("the node is not half open")
	}
	w.Start(farm)
	w.until("the node to be whole", func() bool { return w.boot.Status().Mail.CaughtUp })
	w.alwaysShows("unopened* seen new*")
}

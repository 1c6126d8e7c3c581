package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
)

// restoring has restored the clinic from a backup ten seconds ago. It waits for c2, and the towns are apart.
func restoring(t *testing.T) *towns {
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Run(2 * time.Minute)
	w.apart(2, w.Cut)
	w.Kill("c2")
	w.restart("clinic", func(name identity.Name) { w.RestoreBackup(name) })
	w.Run(10 * time.Second)
	return w
}

func TestMailThatIsYoungerThanARestoreOutlastsRestartsInItsCatchUp(t *testing.T) {
	t.Parallel()
	w := restoring(t)
	ids := w.entrusts(byCourier("m2", 0))
	for range 2 {
		w.restart("clinic", func(identity.Name) { w.Run(time.Minute) })
		w.Run(5 * time.Second)
	}
	w.Start("c2")
	w.opens("clinic")
	w.apart(2, w.Restore)
	w.become(2*resumption, "delivered", ids...)
	w.reads(resumption, "m1", "m2")
}

// The image seems only to have been off, and c1 has timed that. But the clinic has opened meanwhile, and only c2 had m2.
func TestAnImageOfACatchUpDoesNotTakeALetterAgain(t *testing.T) {
	t.Parallel()
	w := restoring(t)
	w.Snapshot("clinic")
	ids := w.entrusts(byCourier("m2", 0))
	w.Cut("home", "h1")
	w.Cut("home", "h2")
	w.Start("c2")
	w.opens("clinic")
	w.Cut("clinic", "c1")
	w.Restore("h2", "c2")
	w.Restore("home", "h2")
	for w.Node("clinic").Status().Mail.Received == 0 && w.Now() < 10*time.Minute {
		w.Run(ms)
	}
	w.Cut("h2", "c2")
	r := &reader{towns: w}
	r.gets("m1", "m2")
	w.each(w.Kill, "clinic", "c2")
	w.Wipe("c2")
	w.RollbackImage("clinic")
	w.Restore("clinic", "c1")
	w.each(w.Start, "clinic", "c2")
	w.opens("clinic")
	w.apart(2, w.Restore)
	w.become(2*resumption, "unknown", ids...)
}

func TestMailThatIsYoungerThanARestoreOutlastsItsFriendsRestarts(t *testing.T) {
	knownissue.Expect(t, "Mail can be unknown though it left after every loss")
	w := restoring(t)
	ids := w.entrusts(byCourier("m2", 0))
	w.each(w.Kill, "clinic", "c1")
	w.Run(time.Minute)
	w.each(w.Start, "clinic", "c1", "c2")
	w.opens("clinic")
	w.apart(2, w.Restore)
	w.become(2*resumption, "delivered", ids...)
}

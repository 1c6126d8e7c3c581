package node_test

import (
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

func TestACatchUpFitsBesideTheOldMailOnItsDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, catchUpBetween := range []bool{false, true} {
		w := twoTowns(t, 1, 1, 1_000_000)
		old, live := labels("old", 1, 100), labels("live", 1, 100)
		w.become(resumption, "delivered", w.write(mail.MaxBody, old...)...)
		if w.Snapshot("clinic"); catchUpBetween {
			w.lose("clinic", w.Wipe)
		}
		w.reads(resumption, old...)
		w.become(resumption, "delivered", w.write(mail.MaxBody, live...)...)
		w.lose("clinic", w.Rollback, func(name identity.Name) { w.Disk(name).SetFree(20 * mail.MaxBody) })
		w.reads(resumption, slices.Concat(old, live)...)
	}
}

// The friend that has lost its disk may alone have had what replaced it.
func TestACatchUpInDoubtKeepsTheOldMailOnItsDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 2, 1_000_000)
	old := labels("old", 1, 100)
	w.become(resumption, "delivered", w.write(mail.MaxBody, old...)...)
	w.Snapshot("clinic")
	w.reads(resumption, old...)
	w.become(resumption, "delivered", w.write(mail.MaxBody, labels("live", 1, 100)...)...)
	w.Kill("c2")
	w.restart("clinic", w.Rollback, func(name identity.Name) { w.Disk(name).SetFree(20 * mail.MaxBody); w.Wipe("c2"); w.Start("c2") })
	w.Run(resumption)
	if _, found := w.held("clinic", disk.Own, "old1 "); !found {
		t.Error("the old mail is gone")
	}
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// These are about a friend's write that hangs through a catch-up, and then reaches its disk.

// staysOpenAsTheWriteEnds fails if that brings anything new.
func (w *towns) staysOpenAsTheWriteEnds(name, friend identity.Name) {
	w.t.Helper()
	w.SetDiskHung(friend, false)
	if w.RunUntil(resumption, func() bool { return !w.Node(name).Status().Mail.CaughtUp }) {
		w.t.Errorf("%s catches up again", name)
	}
}

func TestALetterInAHungWriteKeepsItsOutcomeThroughALostDisk(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("home")
	w.SetDiskHung("h1", true)
	sent := w.Send("home", labelled("clinic", "m2", 0))
	w.reads(resumption, "m1", "m2")
	w.Run(resumption)
	w.lose("home", w.Wipe)
	w.Send("home", labelled("clinic", "m3", 0))
	w.Run(resumption)
	w.staysOpenAsTheWriteEnds("home", "h1")
	w.become(0, "delivered", sent.Accepted.ID)
	w.reads(resumption, "m1", "m2", "m3")
}

func TestAnEntryInAHungWriteDoesNotArriveAfterItHasExpired(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("clinic")
	w.Kill("c2")
	w.Run(resumption)
	w.SetDiskHung("c1", true)
	id := w.accept(due("clinic", "m2", 4*time.Second)).ID
	w.within(resumption, "it to be taken", func() bool { return w.Node("clinic").Status().Mail.Received == 2 })
	w.Run(100 * ms)
	w.lose("clinic", w.Wipe, func(identity.Name) { w.Start("c2") })
	w.Run(resumption)
	w.staysOpenAsTheWriteEnds("clinic", "c1")
	if read, _ := w.page(new(string)); slices.Contains(read, "m2") != (w.state(id) == "delivered") {
		t.Errorf("it is %s, and the inbox has %q", w.state(id), read)
	}
}

func TestAnEntryThatOnlyAHungWriteHasIsNotShown(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	r := &reader{towns: w}
	w.write(0, "m1")
	r.gets("m1")
	w.SetDiskHung("c1", true)
	w.write(0, "m2")
	w.within(resumption, "it to be taken", func() bool { return w.Node("clinic").Status().Mail.Received == 2 })
	w.Kill("home")
	w.Run(100 * ms)
	w.lose("clinic", w.Wipe)
	r.gets("m1")
	w.staysOpenAsTheWriteEnds("clinic", "c1")
	w.Start("home")
	r.gets("m1", "m2")
}

// The write is of the boot before the image was put back, and the friend first answers while it still hangs.
func TestAHungWriteThatEndsAfterAnImageIsNotTakenForAClone(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("home")
	w.Snapshot("home")
	w.Kill("clinic")
	w.SetDiskHung("h1", true)
	w.Send("home", labelled("clinic", "m2", 0))
	w.Run(resumption)
	w.restart("home", w.RollbackImage)
	w.Run(resumption)
	w.SetDiskHung("h1", false)
	w.Run(resumption)
	w.Start("clinic")
	w.opens("home")
	w.write(0, "m3")
	w.reads(resumption, "m1", "m2", "m3")
}

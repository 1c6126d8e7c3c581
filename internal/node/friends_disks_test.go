package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// These are about disks that are full or failing, at friends or in a catch-up.

func TestAFriendThatCannotWriteStopsNothing(t *testing.T) {
	t.Parallel()
	leave := func(free int64) func(*towns, bool) {
		return func(w *towns, spoilt bool) {
			if w.Disk("c1").SetFree(1 << 30); spoilt {
				w.Disk("c1").SetFree(free)
			}
		}
	}
	for name, spoil := range map[string]func(w *towns, spoilt bool){
		"failing":     func(w *towns, spoilt bool) { w.SetDiskFailing("c1", spoilt) },
		"full":        leave(-disk.FullReserve),
		"nearly full": leave(-disk.FullReserve * 7 / 8),
	} {
		for _, friends := range []int{1, 2} {
			t.Run(fmt.Sprint(name, " of ", friends), func(t *testing.T) {
				w := twoTowns(t, 1, friends, 10_000)
				w.become(resumption, "delivered", w.write(0, "m1")...)
				spoil(w, true)
				w.restart("c1")
				w.write(0, "m2")
				w.reads(resumption, "m1", "m2")
				if full := w.Node("clinic").Status().Mail.FullFriends; friends == 1 != slices.Equal(full, []identity.Name{"c1"}) {
					t.Errorf("the status names %v", full)
				}
				w.expireOne()
				w.lose("clinic", w.Snapshot, w.Rollback)
				ids := w.write(0, "m3")
				spoil(w, false)
				w.become(resumption, "delivered", ids...)
				w.covered("clinic")
				w.restart("c1")
				w.lose("clinic", w.Wipe)
				w.reads(resumption, "m1", "m2", "m3")
			})
		}
	}
}

func TestNoLetterIsReadOnAMarkThatARestartCanHide(t *testing.T) {
	t.Parallel()
	for free, want := range map[int64]string{-disk.FullReserve * 7 / 8: "unknown", -disk.FullReserve: "delivered"} {
		w := twoTowns(t, 1, 1, 10_000)
		w.Disk("c1").SetFree(free)
		ids := w.write(0, "m1")
		w.within(resumption, "it to arrive", func() bool { return w.Node("clinic").Status().Mail.Unread == 1 })
		w.Kill("home")
		for range 30 {
			w.look()
			w.Run(time.Second)
		}
		if full := w.Node("clinic").Status().Mail.FullFriends; len(full) != 1 {
			t.Errorf("the status names %v", full)
		}
		w.Kill("clinic")
		w.restart("c1", func(name identity.Name) { w.Disk(name).SetFree(1 << 30) })
		w.Wipe("clinic")
		w.each(w.Start, "clinic", "home")
		w.become(resumption, want, ids...)
		w.reads(resumption, "m1")
	}
}

func TestACatchUpFetchesNothingReplacedOntoASmallDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 2, 1_000_000)
	old, live := labels("old", 1, 100), labels("live", 1, 100)
	w.become(resumption, "delivered", w.write(mail.MaxBody, old...)...)
	w.covered("clinic")
	w.Kill("c2")
	w.reads(resumption, old...)
	w.become(resumption, "delivered", w.write(mail.MaxBody, live...)...)
	w.each(w.Kill, "clinic", "c1")
	w.Wipe("clinic")
	w.Disk("clinic").SetFree(120 * mail.MaxBody)
	w.each(w.Start, "clinic", "c2")
	w.Run(resumption)
	w.Start("c1")
	w.reads(resumption, slices.Concat(old, live)...)
}

func TestFriendsCopiesLeaveRoomForACatchUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 1, 1_000_000)
	w.IgnoreInbox("c1", true)
	sent := labels("m", 1, 400)
	w.become(resumption, "delivered", w.write(mail.MaxBody, sent...)...)
	w.shrink(0, "h1")
	for range 300 {
		w.try("c1", labelled("c1", "its own", mail.MaxBody))
	}
	w.restart("clinic", w.Wipe, func(name identity.Name) { w.Disk(name).SetFree(420 * mail.MaxBody) })
	w.reads(resumption, sent...)
}

func TestFriendsCopiesLeaveTheRoomForUrgentMail(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 1, 1_000_000)
	w.Disk("c1").SetFree(40 << 20)
	w.IgnoreInbox("c1", true)
	for w.try("c1", labelled("c1", "its own", mail.MaxBody)).Err == nil {
	}
	w.write(10_000, labels("m", 1, 150)...)
	w.Run(resumption)
	urgent := labelled("home", "urgent", 10_000)
	if urgent.Urgent = true; w.try("c1", urgent).Err != nil {
		t.Errorf("with %d bytes free, urgent mail is refused", w.Disk("c1").Room().Free)
	}
}

func TestUrgentMailTakesItsSendersEarlierMailIntoTheLastRoom(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.Disk("clinic").SetFree(disk.FullReserve / 8)
	w.write(2000, "ordinary")
	w.Run(time.Minute)
	w.reads(0)
	urgent := labelled("clinic", "urgent", 0)
	urgent.Urgent = true
	w.accept(urgent)
	w.reads(resumption, "ordinary", "urgent")
}

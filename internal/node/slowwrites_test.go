package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestALongAlertTakesFewCommitsAtFriendsWithSlowDisks(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 100_000)
	w.SetDiskDelay("h1", 2500*ms)
	w.SetDiskDelay("h2", 2500*ms)
	a := mail.Alert{ID: "flood", Body: []byte("leave the shore"), Deadline: time.Hour}
	for i := range 40_000 {
		a.Names = append(a.Names, identity.Name(fmt.Sprint("home-", i)))
	}
	w.startAlert(a)
}

func TestTheStepsOfALongListShareTheSyncsOfSlowFriends(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := twoTowns(t, 1+seed, 2, 100_000)
		const sync = 2500 * ms
		w.SetDiskDelay("h1", sync)
		w.SetDiskDelay("h2", sync)
		began := w.Now()
		if w.startAlert(urgentAlert("flood", 40_000)); w.Now()-began > 5*sync {
			t.Errorf("seed %d: its answer took %v", 1+seed, w.Now()-began)
		}
	}
}

func TestACatchUpGivesASlowDiskLargeCommits(t *testing.T) {
	t.Parallel()
	const photos = 60
	w := twoTowns(t, 1, 2, 100_000)
	for range photos {
		w.become(resumption, "delivered", w.accept(labelled("clinic", "photo", 60_000)).ID)
	}
	w.SetDiskDelay("clinic", time.Second)
	w.restart("clinic", w.Wipe)
	before := w.Writes("clinic")
	if w.opens("clinic"); w.Writes("clinic")-before > photos/3 {
		t.Errorf("%d photos took %d writes", photos, w.Writes("clinic")-before)
	}
}

func TestACallThatHasWaitedForASlowDiskNeedsNoLaterLapse(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 100_000)
	w.Kill("clinic")
	for i := range 40 {
		w.accept(dueIn(labelled("clinic", "17.5", 0), time.Duration(10+i)*time.Second))
	}
	w.SetDiskDelay("home", 4*time.Second)
	w.Run(20 * time.Second)
	list := func(waited time.Duration) (err error) {
		w.Do("home", func(n *node.Node, now time.Duration) {
			n.AfterWaiting(waited, func() { _, _, err = n.Outbox(now, "", 100) })
		})
		return err
	}
	first := list(0)
	if w.Run(8 * time.Second); first != mail.ErrLapseUnstored || list(0) != first || list(8*time.Second) != nil {
		t.Errorf("the call got %v, and two writes later %v; a new one then got %v", first, list(8*time.Second), list(0))
	}
}

// failsAfter returns how long past its deadline a letter is shown as failed, by a node whose many friends all write to its slow disk.
func failsAfter(t *testing.T, sync time.Duration) time.Duration {
	const deadline = 2 * time.Minute
	links := []sim.Link{cable("home", "clinic", ms, 10_000)}
	for i := range 12 {
		links = append(links, cable("home", nth(i), ms, 10_000))
	}
	net := settledWith(t, sim.Options{Seed: 1, Disks: sim.Disks{Sync: sync}}, links...)
	net.Run(2 * time.Minute)
	net.Kill("clinic")
	due := net.Now() + deadline
	net.Send("home", dueIn(labelled("clinic", "help", 0), deadline))
	for len(net.Outcomes("home")) == 0 && net.Now() < due+deadline {
		for i := range 12 {
			net.Send(nth(i), labelled("clinic", "all well", 0))
		}
		net.Run(sync / 2)
	}
	return net.Now() - due
}

func TestAFailureWaitsForNoMoreThanTheCommitUnderWayAndItsOwn(t *testing.T) {
	t.Parallel()
	if late := failsAfter(t, time.Second); late > 6*time.Second { // each has the own records, the friends', and the heads
		t.Error("it was shown after", late)
	}
}

func TestAFailureIsShownOnTimeOnASlowDisk(t *testing.T) {
	knownissue.Expect(t, "A disk whose syncs take seconds makes failures and catch-ups late")
	if late := failsAfter(t, time.Second); late > 2*time.Second {
		t.Error("it was shown after", late)
	}
}

func TestACatchUpGivesASlowDiskNoWriteForItsFirstPhotoAlone(t *testing.T) {
	t.Parallel()
	const photos, inAWrite, besides = 240, 16, 10
	w := twoTowns(t, 1, 2, 100_000)
	for range photos {
		w.become(resumption, "delivered", w.accept(labelled("clinic", "photo", 60_000)).ID)
	}
	w.SetDiskDelay("clinic", 2*time.Second)
	w.restart("clinic", w.Wipe)
	before := w.Writes("clinic")
	if w.within(2*time.Minute, "the catch-up", func() bool { return w.Node("clinic").Status().Mail.CaughtUp }); w.Writes("clinic")-before > photos/inAWrite+besides {
		t.Errorf("%d photos took %d writes", photos, w.Writes("clinic")-before)
	}
}

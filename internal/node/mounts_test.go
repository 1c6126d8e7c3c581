package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// waitForDisk has a node run once with its disk unmounted, which it must wait for, and then with it.
func (w *towns) waitForDisk(name identity.Name, meanwhile func()) {
	w.t.Helper()
	w.Run(resumption)
	w.restart(name, w.Unmount)
	meanwhile()
	w.Run(time.Hour)
	if closed := w.Node(name).Status().Mail.Closed; closed == nil || !strings.Contains(closed.Cause, "not mounted") {
		w.t.Fatalf("without its disk %s says %v", name, closed)
	}
	w.lose(name, w.Rollback)
}

func TestMailThatOnlyAnUnmountedDiskHasIsListedOnceAndInOrder(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.onlyShortLettersFit("clinic", "c1")
	w.write(mail.MaxBody, "m1")
	w.Run(resumption)
	var cursor string
	read := w.seen(&cursor)
	w.write(mail.MaxBody, "m2")
	w.write(0, "m3")
	for _, label := range []string{"m4", "m5"} {
		w.waitForDisk("clinic", func() { w.accept(due("clinic", label, 24*time.Hour)) })
	}
	w.Run(resumption)
	page, err := w.page(&cursor)
	if read = append(read, page...); !slices.Equal(read, labels("m", 1, 5)) {
		t.Errorf("the reader had %q, %v", read, err)
	}
}

func TestALetterThatOnlyAnUnmountedDiskHasIsDelivered(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.onlyShortLettersFit("home", "h1")
	w.Kill("clinic")
	large := due("clinic", "m1", 24*time.Hour)
	large.Body = labelled("clinic", "m1", mail.MaxBody).Body
	ids := []string{w.accept(large).ID, w.accept(due("clinic", "m2", 24*time.Hour)).ID}
	w.waitForDisk("home", func() { w.Start("clinic") })
	w.become(resumption, "delivered", ids...)
	w.reads(resumption, "m1", "m2")
}

func TestANodeDoesWithoutAnUnmountedDiskIfFriendsHaveAll(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.lose("clinic", w.Unmount)
	w.write(0, "m2")
	w.reads(resumption, "m1", "m2")
}

func TestALetterThatWasCalledUnknownIsNotSentWhenItTurnsUp(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.each(w.Kill, "h1", "clinic")
	w.Run(resumption)
	ids := w.write(0, "asked", "cancelled", "unasked")
	ids = append(ids, w.accept(keyed("clinic", "keyed", 0)).ID, w.accept(keyed("clinic", "repeated", 0)).ID)
	w.Start("h1")
	w.lose("home", w.Unmount)
	var answers []error
	w.Do("home", func(n *node.Node, now time.Duration) {
		for _, id := range []string{ids[0], ids[3], ids[4]} {
			_, err := n.Sent(now, id)
			answers = append(answers, err)
		}
		n.Cancel(now, ids[1], func(_ mail.Outcome, err error) { answers = append(answers, err) })
	})
	if w.Run(time.Second); !slices.Equal(answers, slices.Repeat([]error{mail.ErrMayBeLost}, 4)) {
		t.Fatalf("without the disk the answers were %v", answers)
	}
	w.accept(keyed("clinic", "repeated", 0))
	for range 10 { // so that the log is trimmed
		w.try("home", labelled("h1", "churn", mail.MaxBody))
		w.Run(time.Second)
	}
	w.lose("home", w.Rollback)
	w.Start("clinic")
	w.become(resumption, "delivered", ids[2], ids[4])
	w.become(0, "unknown", ids[0], ids[1], ids[3])
	w.reads(resumption, "unasked", "repeated")
}

func TestALetterThatTurnsUpAfterTheClockWasLostIsNotSentPastItsDeadline(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	w.Run(time.Hour)
	id := w.accept(due("clinic", "m1", 20*time.Second)).ID
	later := w.accept(due("clinic", "m2", 5*time.Minute)).ID
	w.Kill("h1")
	w.lose("home", w.Wipe, func(identity.Name) { w.Snapshot("h1"); w.Wipe("h1"); w.Start("h1") })
	w.accept(labelled("nobody", "we are back", 0))
	w.restart("h1", w.Rollback)
	w.Run(resumption)
	w.become(0, "unconfirmed", id)
	for range 10 { // so that the log is trimmed
		w.try("home", labelled("h1", "churn", mail.MaxBody))
		w.Run(time.Second)
	}
	w.lose("home")
	w.become(0, "pending", later)
	w.become(5*time.Minute, "unconfirmed", later)
}

func TestALetterThatTurnsUpLateKeepsItsDeadlineThoughTheClockWasSet(t *testing.T) {
	t.Parallel()
	const step = 10 * time.Minute
	for name, set := range map[string]struct{ before, after time.Duration }{
		"forward before the loss": {before: step}, "back before the loss": {before: -step},
		"forward after the loss": {after: step}, "back after the loss": {after: -step},
		"to no date after the loss": {after: -40 * 365 * 24 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, 1, 1, 10_000)
			w.Kill("clinic")
			w.Run(time.Hour)
			id := w.accept(due("clinic", "m1", 5*time.Minute)).ID
			w.StepClock("home", set.before)
			w.accept(labelled("nobody", "before the loss", 0))
			w.Kill("h1")
			w.Run(2 * time.Minute)
			w.lose("home", w.Wipe, func(identity.Name) { w.Snapshot("h1"); w.Wipe("h1"); w.Start("h1") })
			w.accept(labelled("nobody", "we are back", 0))
			w.StepClock("home", set.after)
			w.accept(labelled("nobody", "after the loss", 0))
			w.restart("h1", w.Rollback)
			w.Run(resumption)
			w.become(0, "pending", id)
			w.become(3*time.Minute, "unconfirmed", id)
		})
	}
}

func TestACatchUpThatItsOwnDiskStopsBlamesNoFriend(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.restart("clinic", w.Wipe, func(name identity.Name) { w.SetDiskFailing(name, true) })
	w.Run(resumption)
	if closed := w.Node("clinic").Status().Mail.Closed; closed == nil || len(closed.WaitingFor) > 0 || !strings.Contains(closed.Cause, "its own disk") {
		t.Errorf("it says %v", closed)
	}
	if err := w.GiveUp("clinic", "c1"); !errors.Is(err, mail.ErrNotAwaited) {
		t.Errorf("giving its friend up gave %v", err)
	}
	w.SetDiskFailing("clinic", false)
	w.reads(resumption, "m1")
}

func TestWhatOnlyAReceiptMakesSafeIsUncopiedUntilAFriendCanWrite(t *testing.T) {
	t.Parallel()
	w := stranded(t)
	uncopied := func(when string, want bool) {
		t.Helper()
		if w.Run(resumption); w.Node("clinic").Uncopied() != want {
			t.Errorf("%s, uncopied is not %v", when, want)
		}
	}
	w.try("clinic", due("nobody", "alone", time.Hour))
	w.write(0, "m1")
	(&reader{towns: w}).gets("m0", "m1")
	uncopied("after a letter has come", true)
	w.lose("clinic", w.Snapshot, w.Rollback)
	uncopied("after a catch-up", true)
	w.rebootMended("c1")
	uncopied("with the friend mended", false)
}

func TestACatchUpThatItsOwnDiskStopsBlamesNoFriendThatHasNoLink(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Kill("c1") // with a disk that takes no writes the node asks nobody, so it cannot tell who is in reach
	w.restart("clinic", w.Wipe, func(name identity.Name) { w.SetDiskFailing(name, true) })
	w.Run(resumption)
	if closed := w.Node("clinic").Status().Mail.Closed; closed == nil || len(closed.WaitingFor) > 0 {
		t.Errorf("it says %v", closed)
	}
	if err := w.GiveUp("clinic", "c1"); !errors.Is(err, mail.ErrNotAwaited) {
		t.Errorf("giving its friend up gave %v", err)
	}
	w.SetDiskFailing("clinic", false)
	w.Run(resumption)
	if err := w.GiveUp("clinic", "c1"); err != nil {
		t.Errorf("with the disk mended it gave %v", err)
	}
}

func TestMailThatWasTakenWithNoFriendIsUncopiedUntilOneKnowsOfIt(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	uncopied := func(when string, want bool) {
		t.Helper()
		if w.Run(resumption); w.Node("home").Uncopied() != want {
			t.Errorf("%s, uncopied is not %v", when, want)
		}
	}
	w.Kill("h1")
	uncopied("with the friend off", false)
	w.befriends("home", "h1")
	w.write(0, "m2")
	uncopied("with no friend", true)
	w.befriends("home")
	uncopied("with the friend added", true)
	w.restart("home")
	uncopied("after a restart", true)
	w.Start("h1")
	uncopied("with the friend back", false)
}

func TestMailThatWouldFillTheMountPointWaitsForItsDisk(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(mail.MaxBody, labels("m", 1, 10)...)...)
	w.Run(resumption)
	w.restart("clinic", w.Unmount, func(identity.Name) { w.shrink(1<<18, "clinic") })
	w.Run(resumption)
	closed, used := w.Node("clinic").Status().Mail.Closed, w.Disk("clinic").Room().Used
	if closed == nil || !strings.Contains(closed.Cause, "would fill") || used > mail.MaxBody {
		t.Errorf("it has fetched %d bytes, and says %v", used, closed)
	}
}

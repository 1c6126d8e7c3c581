package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// These are about logs that live long, and friends with little room. Each friend here has two friends, so a node's
// share is a quarter of that friend's disk.

func TestCarriedRecordsDoNotGatherInOneBatch(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 2, 1_000_000)
	for range 3000 { // each leaves a small outcome behind a large body
		w.become(resumption, "delivered", w.write(5000, "m")...)
	}
	first, next := w.Disk("home").Span(disk.Own)
	for i := first; i < next; i++ {
		if size := len(w.Disk("home").Read(disk.Own, i)); size > 40_000 {
			t.Errorf("a batch has %d bytes", size)
		}
	}
}

func TestFriendsDropTheirCopiesDuringALongRowOfTrims(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 1, 1_000_000)
	w.Disk("h1").SetFree(4 * 8 << 20)
	for range 80 { // more than the friend's spare room, and all at the front of the log
		w.accept(labelled("nobody", "stays", mail.MaxBody))
	}
	for range 100 {
		w.become(resumption, "delivered", w.write(mail.MaxBody, "m")...)
	}
}

func TestAFriendThatWasFilledWithSecondCopiesStillHearsWhatToDrop(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 2, 1_000_000)
	w.Disk("c2").SetFree(4 * 1 << 20)
	sent := labels("m", 1, 3000)
	for _, label := range sent {
		w.become(resumption, "delivered", w.write(1100, label)...)
	}
	w.expireOne()
	w.reads(resumption, sent...)
	if size, _ := w.held("c2", "clinic", ""); size > 200_000 {
		t.Errorf("all is read, and the friend holds %d bytes", size)
	}
}

func TestANodeWhoseShareHasShrunkCanStillTrim(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 1, 1_000_000)
	sent := labels("m", 1, 150)
	w.become(resumption, "delivered", w.write(mail.MaxBody, sent...)...)
	w.Disk("c1").SetFree(1 << 20)
	w.Run(10 * time.Second)
	w.reads(resumption, sent...)
	w.become(resumption, "delivered", w.write(0, "after")...)
}

func TestANodeThatIsCutOffAcceptsMoreThanItsFriendCanTake(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 1, 1_000_000)
	w.Disk("h1").SetFree(4 * 3 << 20)
	w.become(resumption, "delivered", w.write(0, "before")...)
	w.Cut("home", "h1")
	w.Run(resumption)
	var ids []string
	for i := range 100 {
		if answer := w.try("home", labelled("clinic", fmt.Sprint("m", i), mail.MaxBody)); answer.Err == nil {
			ids = append(ids, answer.ID)
		} else if len(ids) < 20 || !errors.As(answer.Err, new(*mail.Busy)) {
			t.Fatalf("after %d offers: %v", len(ids), answer.Err)
		}
		w.Run(time.Minute)
	}
	if len(ids)*mail.MaxBody <= 3<<20 {
		t.Errorf("it accepted only %d", len(ids))
	}
	w.Restore("home", "h1")
	w.become(resumption, "delivered", ids...)
	w.become(resumption, "delivered", w.write(mail.MaxBody, "after")...)
}

func TestANodeWithAFullListOfFriendsTrimsExpiresAndCatchesUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 64, 10_000)
	sent := labels("m", 1, 60)
	for i, label := range sent {
		w.become(resumption, "delivered", w.write(20_000, label)...)
		if i < 40 {
			w.look()
		}
	}
	w.Kill("clinic")
	short := labelled("clinic", "short", 0)
	short.Deadline = time.Second
	id := w.accept(short).ID
	w.Run(5 * time.Second)
	w.Wipe("clinic")
	w.Start("clinic")
	w.become(resumption, "expired", id)
	w.reads(resumption, sent...)
}

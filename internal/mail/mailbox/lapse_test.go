package mailbox

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
)

// listsEachFailureOnce has a reader follow the outcomes through a deadline, and through a lost disk half a second later.
// It reads that many before the loss.
func listsEachFailureOnce(t *testing.T, letters, read int, copyIsHeldUp bool) {
	r := newRig(t)
	for range letters {
		r.own.offer("far", 1, time.Minute)
	}
	r.run(time.Minute - time.Millisecond)
	r.cut = copyIsHeldUp
	r.run(time.Second / 2)
	before, cursor, _ := r.own.box.Outcomes(r.now, "", read)
	r.cut = false
	r.own.boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	r.run(time.Minute)
	after, _, err := r.own.box.Outcomes(r.now, cursor, 2*letters)
	again := slices.ContainsFunc(after, func(a mail.Outcome) bool {
		return slices.ContainsFunc(before, func(b mail.Outcome) bool { return a.ID == b.ID })
	})
	if len(before) != read || len(after) != letters-read || again || err != nil {
		t.Error(before, after, err)
	}
}

func TestAFailureThatHasACopyIsListedOnce(t *testing.T) { listsEachFailureOnce(t, 1, 1, false) }

func TestAFailureWhoseCopyIsOnItsWayIsListedOnce(t *testing.T) {
	listsEachFailureOnce(t, 1, 1, true)
	listsEachFailureOnce(t, 5, 2, true)
	listsEachFailureOnce(t, 2*feed.MostNames, feed.MostNames, true)
}

func TestManyFailuresWhoseCopiesAreOnTheirWayAreListedOnce(t *testing.T) {
	knownissue.Expect(t, "A failure can be listed twice")
	listsEachFailureOnce(t, feed.MostNames+1, feed.MostNames+1, true)
}

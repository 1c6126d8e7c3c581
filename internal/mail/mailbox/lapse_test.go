package mailbox

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
)

// losesItsFailures has a reader follow the outcomes through a deadline, and through a lost disk half a second later.
// It reads that many before the loss.
func losesItsFailures(t *testing.T, letters, read int, copyIsHeldUp bool) (_ *rig, before []mail.Outcome, cursor string) {
	r := newRig(t)
	for range letters {
		r.own.offer("far", 1, time.Minute)
	}
	r.run(time.Minute - time.Millisecond)
	r.cut = copyIsHeldUp
	r.run(time.Second / 2)
	before, cursor, _ = r.own.box.Outcomes(r.now, "", read)
	r.cut = false
	r.own.boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	r.run(time.Minute)
	return r, before, cursor
}

func listsEachFailureOnce(t *testing.T, letters, read int, copyIsHeldUp bool) {
	r, before, cursor := losesItsFailures(t, letters, read, copyIsHeldUp)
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

func TestAFailureThatIsLostAndOfferedAgainIsListedOnce(t *testing.T) {
	r, cursor := newRig(t), ""
	for _, want := range []int{1, 0} {
		r.cut = want == 1
		r.own.box.Send(r.now, mail.Offer{To: "far", Deadline: time.Second, IdempotencyKey: "k"}, func(mail.Accepted, error) {})
		r.run(time.Minute)
		list, next, err := r.own.box.Outcomes(r.now, cursor, 10)
		if len(list) != want || err != nil {
			t.Fatal(list, err)
		}
		cursor, r.cut = next, false
		r.own.boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
		r.run(time.Minute)
	}
}

func TestMoreFailuresThanACursorNamesAreListedAgainOnlyAfterAWarning(t *testing.T) {
	const letters = feed.MostNames + 1
	r, before, cursor := losesItsFailures(t, letters, letters, true)
	after, _, err := r.own.box.Outcomes(r.now, cursor, 2*letters)
	lost, refused := errors.AsType[*mail.LostPlace](err)
	if !refused {
		t.Fatal("with no warning, the reader got", after, err)
	}
	r.own.offer("far", 1, time.Minute)
	r.run(2 * time.Minute)
	after, _, err = r.own.box.Outcomes(r.now, lost.Cursor, 2*letters)
	if len(after) != 2 || after[0] != before[0] || slices.Contains(before, after[1]) { // the one that had no name, and the new one
		t.Error(before, after, err)
	}
}

package mailbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/knownissue"
)

// listsOneFailure has a reader follow the outcomes through a deadline, and through a lost disk half a second later.
func listsOneFailure(t *testing.T, copyIsHeldUp bool) {
	r := newRig(t)
	r.own.offer("far", 1, time.Minute)
	r.run(time.Minute - time.Millisecond)
	r.cut = copyIsHeldUp
	r.run(time.Second / 2)
	before, cursor, _ := r.own.box.Outcomes(r.now, "", 10)
	r.cut = false
	r.own.boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	r.run(time.Minute)
	if after, _, err := r.own.box.Outcomes(r.now, cursor, 10); len(before)+len(after) != 1 || err != nil {
		t.Error(before, after, err)
	}
}

func TestAFailureThatHasACopyIsListedOnce(t *testing.T) { listsOneFailure(t, false) }

func TestAFailureWhoseCopyIsOnItsWayIsListedOnce(t *testing.T) {
	knownissue.Expect(t, "A failure can be listed twice")
	listsOneFailure(t, true)
}

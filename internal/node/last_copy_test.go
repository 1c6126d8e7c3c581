package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// The clinic loses its disk while it copies its mail again to its only friend with room, which has just lost its own.
func TestLimitLastCopyTwoLossesInARowTakeOnlyWhatHadNotBeenCopiedAgain(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const letters, size = 100, 60_000
	partial := 0
	for _, gap := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second, resumption} {
		w := twoTowns(t, 1, 2, 10_000)
		w.shrink(2<<20, "c2")
		for range letters {
			w.become(resumption, "delivered", w.accept(labelled("clinic", "m", size)).ID)
		}
		w.covered("clinic")
		w.restart("c1", w.Wipe)
		w.Run(gap)
		covered := w.Node("clinic").Status().Mail.Covered
		w.Kill("clinic")
		w.Run(time.Second)
		kept := max(w.Node("c1").Status().Mail.KeptBytes, w.Node("c2").Status().Mail.KeptBytes) / (size + size/50)
		w.Wipe("clinic")
		w.Start("clinic")
		w.opens("clinic")
		w.Run(resumption)
		got := len(w.emptiesTray(mail.Person{}))
		if t.Logf("after %s, a friend has %d letters and %d come back; covered: %t", gap, kept, got, covered); got < kept || covered && got < letters {
			t.Fail()
		}
		if got < letters {
			partial++
		}
	}
	if partial < 2 {
		t.Error("the second loss comes too late")
	}
}

package copies_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mail/mark"
)

// The earlier releases noted nothing of it. Later batches of the same term must not count.
func TestAllOfAnEarlierReleasesLogCountsAsConfirmedAlone(t *testing.T) {
	w := newWorld()
	write := func() mark.Mark {
		defer w.Wait(time.Second)
		return w.Log.Append(w.Now, []byte{0xff}).Mark
	}
	want, of843aa44 := write(), (&local.State{}).Encode()
	w.Own.Memory.Commit(disk.Own, disk.Write{Append: [][]byte{of843aa44[:len(of843aa44)-2]}}) // it ends after marked
	w.Own.Complete(disk.Own)
	for _, when := range []string{"at the upgrade", "after a restart"} {
		if w.Boot(w.Own.Memory, disk.Origin{}); w.Log.Copier.Answered() != want {
			t.Fatalf("%s it goes up to %v", when, w.Log.Copier.Answered())
		}
		write()
	}
}

package maillog

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
)

func TestTheRoundTripOfALongLinkIsNoBacklog(t *testing.T) {
	const roundTrip = 4 * time.Second
	l := newLog(&disk.Memory{}, "a")
	l.row.Batches = []*batch.Batch{{}}
	l.row.Batches[0].Place, l.row.Batches[0].Last = 1, 1
	l.Friends.LinkChanged(0, "a", true, roundTrip, 1000, true)
	for _, late := range []time.Duration{0, time.Second} {
		if _, wait := l.Copier.Backlog(roundTrip + late); wait != late {
			t.Errorf("a copy that is %s late has waited %s", late, wait)
		}
	}
}

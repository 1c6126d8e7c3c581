package maillog

import (
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestACallDoesNotWaitBehindThoseOfLaterRecords(t *testing.T) {
	l := newLog(&disk.Memory{}, "a")
	l.row.Batches = []*batch.Batch{{}}
	l.row.Batches[0].Place, l.row.Batches[0].Last = 1, 3
	var calls Calls
	var order []int
	for i, place := range []uint64{2, 3, 1, 2} {
		calls.Await(l, mark.Mark{Place: place}, func(error) { order = append(order, i) })
	}
	if calls.Abandon(); !slices.Equal(order, []int{2, 0, 3, 1}) {
		t.Errorf("the calls stood in the order %v", order)
	}
}

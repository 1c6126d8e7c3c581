package sim

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/mail/mark"
)

// An old disk has the first two of three records. The first had been trimmed, and the second was live.
func TestATrimmedRecordStaysGoneWhenAnOldDiskBringsItBack(t *testing.T) {
	var l ledger
	for i := range 3 {
		l.writes = append(l.writes, written{Mark: mark.Mark{Place: uint64(i + 1)}, at: time.Duration(i + 1)})
	}
	trimmed, live, latest, own := l.writes[0].Mark, l.writes[1].Mark, l.writes[2].Mark, holding{own: true}
	old := map[mark.Mark]holding{trimmed: own, live: own}
	if got := l.erasures(0, 9, map[mark.Mark]holding{live: own}, old); got != nil {
		t.Errorf("no last copy went, but it lists %v", got)
	}
	got := l.erasures(0, 9, map[mark.Mark]holding{live: own, latest: own}, old)
	if want := []history.Erasure{{At: 9, First: 1, Last: 1}, {At: 9, First: 3, Last: 3}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

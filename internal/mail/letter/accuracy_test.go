package letter

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

func TestAnAgesAccuracyTakesNoByte(t *testing.T) {
	const age = 1003 * time.Millisecond
	for _, q := range []Request{{Short: true, Stamp: 7}, {LeftAt: time.Hour, Stamp: 7}, {Short: true, LeftAt: UnaskedAt(time.Unix(2e9, 0))}} {
		for accuracy := range wire.Estimated + 1 {
			item := Item{Number: mark.Ticket{Mark: mark.Mark{Place: 1}}, Age: age, AgeIs: accuracy, Size: 1, Piece: []byte("a")}
			sizes := map[int]bool{}
			for rated, want := range map[bool]wire.Accuracy{true: accuracy, false: wire.Estimated} {
				q.Rated = rated
				datagram := q.AppendTail(q.AppendItem(q.AppendHead(nil), &item))
				got, err := ParseRequest(datagram)
				if sizes[len(datagram)] = true; err != nil || got.AccuracyOf(&got.Items[0]) != want || (got.Items[0].Age-age).Abs() >= ageUnit || len(sizes) > 1 {
					t.Errorf("%q in %+v became %+v, in %v bytes: %v", accuracy, q, got, sizes, err)
				}
			}
		}
	}
}

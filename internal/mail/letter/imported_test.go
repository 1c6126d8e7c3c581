package letter

import (
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
)

func TestAnImportedLetterKeepsItsID(t *testing.T) {
	for want, old := range map[string]Tag{"a.0d31469cf2696594.2": SpellTag(0x0d31469cf2696594, 2), "a.01000000000000000000000000000000": {1}} {
		number, tag, ok := ParseID("a", want)
		if got := ID("a", longest(1).Mark, old); got != want || !ok || tag != old || !number.None() {
			t.Errorf("%s is printed as %s, and read as %x, %v", want, got, tag, ok)
		}
	}
}

// An imported letter is of the first generation, in a term whose count is at most a second of 2080. A later conversion
// may come behind billions of records, with earlier letters of other terms.
func TestTheLargestRequestForAnImportedLetterFits(t *testing.T) {
	late := func(n uint64) mark.Mark {
		return mark.Mark{Term: mark.Term(0).Next(uint64(60*366*24*time.Hour/time.Second)+n, 1), Place: 1 << 33, Boot: 1}
	}
	q, item := largestRequest, largestRequest.Items[0]
	q.Oldest, q.Heard.Mark, item.Previous, item.Number.Mark, item.Origin = late(1), late(2), late(2), late(3), make([]byte, 8+4+8)
	for range 2 {
		q.Items = []Item{item}
		b := q.encode()
		if got, err := ParseRequest(b); err != nil || len(b) > post.MaxPayload || !reflect.DeepEqual(got, q) {
			t.Errorf("%d bytes became %+v, %v", len(b), got, err)
		}
		q.Oldest, q.Heard, item.Receipt = mark.Mark{}, mark.Ticket{}, mark.Ticket{Mark: late(4)}
		item.Orphan.Since = item.Number.Mark
	}
}

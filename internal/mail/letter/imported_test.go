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

// An imported letter and those before it are among the first records of a term, whose count is at most a minute of 2080.
func TestTheLargestRequestForAnImportedLetterFits(t *testing.T) {
	early := mark.Mark{Term: mark.Term(0).Next(uint64(60*366*24*time.Hour/time.Minute), 1), Place: 1<<20 - 2, Boot: 1}
	q, item := largestRequest, largestRequest.Items[0]
	q.Oldest, item.Number.Mark, item.Origin = early, mark.Mark{Term: early.Term, Place: early.Place + 1, Boot: 3}, make([]byte, 14)
	q.Items = []Item{item}
	b := q.encode()
	if got, err := ParseRequest(b); err != nil || len(b) > post.MaxPayload || !reflect.DeepEqual(got, q) {
		t.Errorf("%d bytes became %+v, %v", len(b), got, err)
	}
}

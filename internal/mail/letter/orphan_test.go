package letter

import (
	"reflect"
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
)

func TestAnOrphanWithAReceiptFitsInPlaceOfWhatWasHeardAndSettled(t *testing.T) {
	q, item := largestRequest, largestRequest.Items[0]
	item.Receipt, item.Orphan = longest(4), Orphan{longest(5).Mark, item.Age}
	item.Orphan.Since.Place = 0
	q.Heard, q.Oldest, q.Items = mark.Ticket{}, mark.Mark{}, []Item{item}
	b := q.encode()
	if got, err := ParseRequest(b); err != nil || len(b) > post.MaxPayload || !reflect.DeepEqual(got, q) {
		t.Errorf("%d bytes became %+v, %v", len(b), got, err)
	}
}

func TestAnOrphanFitsInPlaceOfWhatWasHeard(t *testing.T) {
	q, item := largestRequest, largestRequest.Items[0]
	item.Orphan = Orphan{item.Number.Mark, item.Age}
	q.Heard, q.Items = mark.Ticket{}, []Item{item}
	if b := q.encode(); len(b) > post.MaxPayload {
		t.Errorf("it has %d bytes", len(b))
	}
}

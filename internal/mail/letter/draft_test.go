package letter

import (
	"reflect"
	"testing"

	"harborline.example/voltmesh/internal/mail/flow"
	"harborline.example/voltmesh/internal/mesh/post"
)

var withDrafts = Request{
	Current: true, Drafts: []Draft{{longest(3).Mark, 1, []byte("body")}},
	Items: []Item{{Number: longest(3), Size: 900, Trailer: 9, Drafted: true}, {Number: longest(4), Size: 70, Drafted: true}},
}

func shortAnswer() *Answer {
	a := someAnswer
	a.Current, a.Short, a.Rider = true, true, Rider{5: 1}
	return &a
}

func TestDraftsAndShortAnswersSurvive(t *testing.T) {
	if q, err := ParseRequest(withDrafts.encode()); err != nil || !reflect.DeepEqual(q, withDrafts) {
		t.Errorf("%+v, %v", q, err)
	}
	if a, err := ParseAnswer(shortAnswer().encode()); err != nil || !reflect.DeepEqual(&a, shortAnswer()) {
		t.Errorf("%+v, %v", a, err)
	}
}

func TestADraftFitsInAnyQuestionAndIsNoItem(t *testing.T) {
	q := largestRequest
	q.Current, q.Items, q.Drafts = true, nil, []Draft{{longest(3).Mark, 0, make([]byte, PieceSize)}}
	if got, err := ParseRequest(q.encode()); err != nil || len(got.Items) > 0 || len(q.encode()) > post.MaxPayload {
		t.Errorf("%d bytes have %d items: %v", len(q.encode()), len(got.Items), err)
	}
}

func TestAShortRequestLeavesOutWhatIsUsual(t *testing.T) {
	full, usual := largestRequest, Request{Serial: Serials - 1, More: true, Far: 1, Current: true, Short: true}
	full.Current, full.Short = true, true
	for q, size := range map[*Request]int{&full: len(largestRequest.encode()), &usual: 4} {
		b := q.encode()
		if got, err := ParseRequest(b); err != nil || !reflect.DeepEqual(&got, q) || len(b) != size {
			t.Errorf("%d bytes became %+v, %v", len(b), got, err)
		}
	}
}

func TestTheUsualAnswerToAQuestionIsShort(t *testing.T) {
	a := Answer{Short: true, Clock: ClockStarts, Share: flow.Share{Now: 1 << 20}, Acks: []uint32{Serials - 1}}
	if n := len(a.encode()); n > 14 {
		t.Errorf("it has %d bytes", n)
	}
}

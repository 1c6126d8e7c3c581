package letter

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
)

// latePlace is reached by a thousand records a second for half a year. All other numbers are at their very limits.
const latePlace = 1<<34 - 2

func largestFields() mail.Fields {
	name := strings.Repeat("p", identity.MaxName)
	f := mail.Fields{Person: name, FromPerson: name, Type: "a/" + strings.Repeat("b", mail.MaxType-2), ReplyTo: strings.Repeat("i", mail.MaxID)}
	for i := range mail.MaxChoices {
		f.Ask = append(f.Ask, fmt.Sprintf("%0*d", mail.MaxChoice, i))
	}
	return f
}

func TestEveryCutOfABodyAndItsFieldsFitsAndSurvives(t *testing.T) {
	open := largestFields()
	open.Person = ""
	for _, f := range []mail.Fields{{}, {Type: "a/b"}, {Person: "ana"}, open, largestFields()} {
		trailer := TrailerOf(&f)
		if err := f.Check(); err != nil || len(trailer.WithKey(&mail.Offer{IdempotencyKey: "key"})) > MaxTrailer {
			t.Fatal(len(trailer), err)
		}
		for _, size := range []int{0, 1, PieceSize - 5, PieceSize - 1, PieceSize, PieceSize + 1, mail.MaxBody} {
			body, content := bytes.Repeat([]byte{7}, size), []byte(nil)
			for index := range Count(size + len(trailer)) {
				q, item := largestRequest, largestRequest.Items[0]
				item.Number.Place = latePlace
				item.Cut(body, trailer, index)
				q.Items = []Item{item}
				got, err := ParseRequest(q.encode())
				if err != nil || len(q.encode()) > post.MaxPayload || got.Items[0].Trailer != len(trailer) || f.Person != "" && !got.Items[0].Hidden {
					t.Fatalf("piece %d of %d and %d bytes took %d: %v", index, size, len(trailer), len(q.encode()), err)
				}
				content = append(content, got.Items[0].Piece...)
			}
			if got := Trailer(content[size:]).Fields(); !bytes.Equal(content[:size], body) || !reflect.DeepEqual(got, f) {
				t.Errorf("behind %d bytes, %+v became %+v", size, f, got)
			}
		}
	}
}

// The bytes are those of v0.4.
func TestAPlainBodyKeepsItsTagAndItsBytes(t *testing.T) {
	offer := mail.Offer{To: "clinic", IdempotencyKey: "k", Body: []byte(TrailerOf(&mail.Fields{Person: "ana"}))}
	item := Item{Number: mark.Ticket{Mark: mark.Mark{Place: 1, Boot: 1}}, Tag: new(Tagger).Tag(&offer)}
	item.Cut(offer.Body, "", 0)
	if got := hex.EncodeToString((&Request{Items: []Item{item}}).encode()); got != "20000000000000040000000001000000000114a0f55b382f13a1db0615552accbe9f000005000103616e61" {
		t.Error(got)
	}
}

func TestEachFieldCountsInATagAndOnlyItsWriterInTheKey(t *testing.T) {
	tagOf := func(f mail.Fields, body Trailer) Tag {
		return new(Tagger).Tag(&mail.Offer{Fields: f, To: "clinic", IdempotencyKey: "k", Body: []byte(body)})
	}
	plain := tagOf(mail.Fields{}, "")
	seen := map[Tag]bool{plain: true}
	for _, f := range []mail.Fields{{Person: "a"}, {FromPerson: "a"}, {Type: "a/b"}, {ReplyTo: "a"}, {Ask: []string{"a", "b"}}, {Ask: []string{"ab"}}} {
		tag := tagOf(f, "")
		if seen[tag] || tag == tagOf(mail.Fields{}, TrailerOf(&f)) || (tag.Key() == plain.Key()) != (f.FromPerson == "") {
			t.Errorf("%+v has the tag %x", f, tag)
		}
		seen[tag] = true
	}
}

func TestAFieldPastItsLimitIsRefusedAndNeverShown(t *testing.T) {
	most := largestFields()
	for _, f := range []mail.Fields{
		{Person: "Ana"}, {FromPerson: most.Person + "p"}, {Type: "jpeg"}, {Type: "a/b\r\nX: y"}, {Type: most.Type + "b"}, {ReplyTo: "a b"}, {ReplyTo: most.ReplyTo + "i"},
		{Ask: []string{"a", "a"}}, {Ask: []string{"\x1b[2J"}}, {Ask: []string{"\xff"}}, {Ask: []string{most.Ask[0] + "0"}}, {Ask: append(most.Ask, "more")},
	} {
		if shown := TrailerOf(&f).Fields(); f.Check() == nil || shown.Check() != nil {
			t.Errorf("%+v is shown as %+v", f, shown)
		}
	}
}

func FuzzTrailer(f *testing.F) {
	f.Add(string(TrailerOf(new(largestFields()))))
	f.Fuzz(func(t *testing.T, text string) {
		fields := Trailer(text).Fields()
		if again := TrailerOf(&fields); fields.Check() != nil || len(again) > MaxTrailer || !reflect.DeepEqual(again.Fields(), fields) {
			t.Errorf("%+v became %q", fields, again)
		}
	})
}

func TestAnOrphanWithAReceiptHasRoomForFields(t *testing.T) {
	q, item := largestRequest, largestRequest.Items[0]
	item.Receipt, item.Orphan = longest(4), Orphan{longest(5).Mark, item.Age}
	item.Orphan.Since.Place, item.Number.Place = 0, latePlace
	item.Cut(make([]byte, mail.MaxBody), TrailerOf(new(largestFields())), Count(mail.MaxBody)-1)
	q.Heard, q.Oldest, q.Items = mark.Ticket{}, mark.Mark{}, []Item{item}
	if b := q.encode(); len(b) > post.MaxPayload {
		t.Errorf("it has %d bytes", len(b))
	}
}

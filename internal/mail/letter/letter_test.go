package letter

import (
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/flow"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
)

func (q *Request) encode() []byte {
	b := q.AppendHead(nil)
	for i := range q.Items {
		b = q.AppendItem(b, &q.Items[i])
	}
	for _, d := range q.Drafts {
		b = d.Append(b)
	}
	if q.LeftAt != 0 || q.Rated && q.Stamp == 0 {
		b = (&Request{LeftAt: q.LeftAt, Rated: q.Rated}).AppendTail(b)
	}
	if q.Stamp != 0 {
		b = q.AppendTail(b)
	}
	return b
}

func (a *Answer) encode() []byte {
	b, near := a.AppendHead(nil), a.Last.Mark
	for _, report := range a.Reports {
		b, near = AppendReport(b, report, near), report.Number
	}
	return a.AppendTail(b, near)
}

func longest(boot uint32) mark.Ticket {
	return mark.Ticket{Mark: mark.Mark{Term: 1<<62 - 1, Place: mark.MaxPlace - 1, Boot: boot}, MAC: 1}
}

var (
	largestRequest = Request{Serial: Serials - 1, More: true, Far: flow.MostFar, Era: 1<<62 - 1, Oldest: longest(1).Mark, Heard: longest(2), Items: []Item{{
		Number: longest(3), Tag: Tag{1}, Previous: longest(2).Mark, Urgent: true, Left: MostLeft, Age: 30 * mail.MaxDeadline, Size: mail.MaxBody, Index: 1, Piece: make([]byte, PieceSize),
	}}}
	someAnswer = Answer{Full: true, NoSpace: true, Space: Space{MaxContent - 1, MaxContent}, Crowded: true, Shut: longest(7).Mark, Blank: longest(8), Lost: longest(9).Mark, Era: 3, EraAge: time.Second, Clock: ClockStarts, Last: longest(1), Proof: 2, Position: Position(longest(3).Mark), Share: flow.Share{Now: 13 << 20, Lasting: 9}, Acks: []uint32{Serials - 1, 0, 7, 5}, Reports: []Report{
		{Number: longest(1).Mark, Verdict: Taken}, {Number: longest(4).Mark, Verdict: OtherEra, Asked: 2, NeverTaken: true, Receipt: longest(9)},
		{Number: longest(5).Mark, Verdict: Stopped, Refusal: longest(6), Alone: true}, {Number: longest(7).Mark, Verdict: Missing, Held: Pieces{1<<64 - 1, 1 << 22}},
	}}
)

func TestTheLargestRequestFitsAndSurvives(t *testing.T) {
	b := largestRequest.encode()
	if q, err := ParseRequest(b); err != nil || len(b) > post.MaxPayload || !reflect.DeepEqual(q, largestRequest) || IsAnswer(b) {
		t.Errorf("%d bytes became %+v, %v", len(b), q, err)
	}
	if a, err := ParseAnswer(someAnswer.encode()); err != nil || !reflect.DeepEqual(a, someAnswer) {
		t.Errorf("%+v, %v", a, err)
	}
}

func TestAReceiptFitsInPlaceOfWhatWasHeard(t *testing.T) {
	q, item := largestRequest, largestRequest.Items[0]
	item.Receipt = longest(4)
	q.Heard, q.Items = mark.Ticket{}, []Item{item}
	b := q.encode()
	if got, err := ParseRequest(b); err != nil || len(b) > post.MaxPayload || !reflect.DeepEqual(got, q) {
		t.Errorf("%d bytes became %+v, %v", len(b), got, err)
	}
}

func TestKindsAndFieldsOfALaterVersionAreSkipped(t *testing.T) {
	later := field{kind: 100, value: []byte("later")}
	q := Request{Items: []Item{{Ask: Cancel, Number: mark.Ticket{Mark: longest(1).Mark}}, {Ask: Cancel, Number: mark.Ticket{Mark: longest(2).Mark}, Refusal: longest(3)}}}
	b := q.AppendHead(nil)
	b = appendFields(append(b, 9<<1), len(b), later, later)
	b = appendFields(q.AppendItem(b, &q.Items[0]), len(b), later)
	if got, err := ParseRequest(q.AppendItem(b, &q.Items[1])); err != nil || !reflect.DeepEqual(got, q) {
		t.Errorf("%+v, %v", got, err)
	}

	a := Answer{Reports: []Report{{Number: longest(1).Mark, Verdict: Missing, Held: Pieces{5}}}}
	b = AppendReport(a.AppendHead(nil), Report{Verdict: 20}, mark.Mark{})
	b = AppendReport(appendFields(b, len(b)-1, later), Report{Number: longest(1).Mark, Verdict: Missing}, mark.Mark{})
	if got, err := ParseAnswer(appendFields(b, len(b)-1, later, Pieces{5}.field())); err != nil || !reflect.DeepEqual(got, a) {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestNoReportIsLongerThanItsLimit(t *testing.T) {
	for _, report := range someAnswer.Reports {
		if n := len(AppendReport(nil, report, mark.Mark{})); n > MaxReport {
			t.Errorf("%+v takes %d bytes", report, n)
		}
	}
}

func TestATagStandsForTheKeyAndThenForTheMessage(t *testing.T) {
	tagger := NewTagger(identity.NewKeys(identity.Seed{1}))
	tag := func(key string, to identity.Name, body string) Tag {
		return tagger.Tag(&mail.Offer{IdempotencyKey: key, To: to, Body: []byte(body)})
	}
	first := tag("k", "a", "x")
	for _, other := range []Tag{tag("k", "b", "x"), tag("k", "a", "y")} {
		if other == first || other.Key() != first.Key() {
			t.Errorf("%x and %x", first, other)
		}
	}
	if tag("k", "a", "x") != first || tag("j", "a", "x").Key() == first.Key() || tag("", "a", "x").Keyed() {
		t.Error("the key does not decide the tag")
	}
}

func FuzzDatagrams(f *testing.F) {
	f.Add(largestRequest.encode())
	f.Add(someAnswer.encode())
	f.Add(withDrafts.encode())
	f.Add((&Request{Stamp: 1 << 63}).encode())
	f.Add(shortAnswer().encode())
	f.Add(withClaim.encode())
	f.Add((&Answer{Last: longest(1), Position: Position{Place: 7}}).encode())
	f.Add(Wait{Era: 5, Reason: Unread, Asker: 1, Serial: 2}.Append(nil))
	f.Add((&Request{Items: []Item{{Ask: Cancel, Number: longest(9), Fingerprint: Fingerprint{3}}}}).encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if q, err := ParseRequest(b); err == nil {
			if again, err := ParseRequest(q.encode()); err != nil || !reflect.DeepEqual(again, q) {
				t.Fatal(q, again, err)
			}
		}
		if w, err := ParseWait(b); err == nil {
			if again, err := ParseWait(w.Append(nil)); err != nil || again != w {
				t.Fatal(w, again, err)
			}
		}
		if a, err := ParseAnswer(b); err == nil {
			if again, err := ParseAnswer(a.encode()); err != nil || !reflect.DeepEqual(again, a) {
				t.Fatal(a, again, err)
			}
		}
	})
}

func FuzzID(f *testing.F) {
	for _, id := range []string{ID("a", longest(9).Mark, Tag{}), ID("a", mark.Mark{}, Tag{3})} {
		if _, _, ok := ParseID("a", id); !ok {
			f.Fatal(id)
		}
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		_, _, ours := ParseID("a", id)
		if _, _, theirs := ParseID("b", id); ours && theirs {
			t.Fatal(id)
		}
	})
}

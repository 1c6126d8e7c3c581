package inbox

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

func draftOf(item letter.Item) []letter.Draft {
	return []letter.Draft{{Number: item.Number.Mark, Index: item.Index, Piece: item.Piece}}
}

func (s *script) draft(from identity.Name, item letter.Item) {
	s.in.Receive(s.Now, &post.Datagram{From: from}, &letter.Request{Drafts: draftOf(item)})
}

func drafted(item letter.Item) letter.Item {
	item.Drafted, item.Piece = true, nil
	return item
}

func TestADraftIsNoLetterUntilItsSenderSaysSo(t *testing.T) {
	s := newScript(t)
	s.draft("far", piece(1, 0, 1000, 1))
	s.draft("far", piece(1, 0, 1000, 0))
	if s.Wait(time.Second); len(s.answers) > 0 {
		t.Error("a draft was answered")
	}
	s.hears("1 missing", ask(letter.Query, 1))
	s.head.Era = 5
	s.hears("1 other era", drafted(piece(1, 0, 1000, 0)))
	s.reads("")
	s.head.Era = 0
	s.hears("1 taken", drafted(piece(1, 0, 1000, 0)))
	if s.reads("1"); len(s.in.drafts) > 0 {
		t.Error("its drafts stay")
	}
}

func TestADraftThatWasOvertakenCompletesItsLetter(t *testing.T) {
	s := newScript(t)
	s.hears("1 missing", drafted(take(1, 0)))
	s.draft("far", take(1, 0))
	s.hears("1 taken")
	s.reads("1")
}

func TestADraftThatIsALittleLateIsNotAskedForAgain(t *testing.T) {
	s := newScript(t)
	s.in.Receive(s.Now, &post.Datagram{From: "far"}, &letter.Request{Items: []letter.Item{drafted(take(1, 0))}})
	if s.Wait(draftPatience / 2); len(s.answers) > 0 {
		t.Errorf("%+v", s.answers)
	}
	s.draft("far", take(1, 0))
	s.hears("1 taken")
}

func TestOnlyItsOwnDraftFillsALetter(t *testing.T) {
	s := newScript(t)
	ofAnotherBoot := take(1, 0)
	ofAnotherBoot.Number.Boot++
	s.draft("far", ofAnotherBoot)
	s.draft("other", take(1, 0))
	s.draft("far", piece(1, 0, 2, 0))
	s.draft("far", letter.Item{Number: take(1, 0).Number, Index: 3})
	s.hears("1 missing", drafted(take(1, 0)))
	s.draft("far", take(2, 0))
	s.in.Disown("far")
	s.hears("2 missing", drafted(take(2, 0)))
}

func TestStrangersDraftsAreBoundedAndOneSenderPushesOutOnlyItsOwn(t *testing.T) {
	s := newScript(t)
	s.draft("far", take(1, 0))
	for n := range uint64(2 * mostDrafts) {
		s.draft("flood", take(n+1, 0))
	}
	s.hears("1 taken", drafted(take(1, 0)))
	for n := range 2 * mostDrafts {
		s.draft(identity.Name(fmt.Sprint("home-", n)), take(1, 0))
	}
	held := len(s.in.drafts)
	if s.Wait(letter.DraftLife + time.Second); held != mostDrafts || len(s.in.drafts) > 0 {
		t.Errorf("it held %d, and later %d", held, len(s.in.drafts))
	}
}

func TestARiderIsAnsweredOnceAndBeginsNoVisit(t *testing.T) {
	s := newScript(t)
	s.in.AnswerRider(s.Now, "far", letter.Rider{7})
	if len(s.answers) != 1 || s.answers[0].Rider != (letter.Rider{7}) || len(s.in.sources) > 0 {
		t.Fatalf("%+v, and %d sources", s.answers, len(s.in.sources))
	}
	s.in.Receive(s.Now, &post.Datagram{From: "far"}, &letter.Request{Serial: 9, Current: true, Drafts: draftOf(take(1, 0))})
	if s.Wait(100 * time.Millisecond); len(s.answers) != 1 {
		t.Error("the question that stands in for it was answered at once")
	}
	if s.Wait(time.Second); len(s.answers) != 2 {
		t.Error("it was never answered")
	}
}

func TestARiderIsAnsweredAfterADraftButNotAfterAQuestion(t *testing.T) {
	s := newScript(t)
	s.Wait(time.Second)
	s.draft("far", piece(1, 0, 1000, 1))
	if s.in.AnswerRider(s.Now, "far", letter.Rider{7}); len(s.answers) != 1 {
		t.Fatalf("%d answers after a draft", len(s.answers))
	}
	s.in.Receive(s.Now, &post.Datagram{From: "far"}, &letter.Request{Serial: 9, Current: true})
	if s.in.AnswerRider(s.Now, "far", letter.Rider{8}); len(s.answers) != 1 {
		t.Error("a rider was answered as well as the question that overtook it")
	}
}

func TestOnlyASenderThatSaysSoGetsShortAnswers(t *testing.T) {
	s := newScript(t)
	s.hears("1 taken", take(1, 0))
	s.head.Heard = s.answers[0].Last
	for _, s.head.Current = range []bool{true, false} {
		s.hears("")
		if a := s.answers[0]; a.Short != s.head.Current || !a.Current || a.Last.None() != a.Short {
			t.Errorf("%+v", a)
		}
	}
}

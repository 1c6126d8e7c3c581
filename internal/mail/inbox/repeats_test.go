package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestAHalfOpenNodeLeavesARepeatOfAKeyInHandUndecided(t *testing.T) {
	s := newScript(t)
	s.hears("1 taken", keyed(take(1, 0)))
	claim := letter.Claim{Position: mark.Mark(s.position())}
	s.readsAndAcks("1")
	s.drown()
	s.claims(claim)
	s.hears("", keyed(take(2, 0)))
	claim.Era = s.Log.Era()
	s.head.Claim = &claim
	s.hears("", keyed(ask(letter.Cancel, 2)))
	s.reads("")
	s.becomeWhole()
	s.hears("2 taken", keyed(ask(letter.Query, 2)))
	s.reads("")
}

func TestAHalfOpenNodeTakesTheRepeatOfAnAbandonedLetter(t *testing.T) {
	s := newScript(t)
	s.hears("1 taken", keyed(take(1, 0)))
	s.drown()
	s.claims(letter.Claim{Abandoned: mark.Set{{Mark: nth(1), Last: 1}}})
	s.hears("2 taken", take(2, 0))
	s.claims(letter.Claim{Position: mark.Mark(s.position())})
	s.hears("3 taken", keyed(take(3, 2)))
}

func TestAHalfOpenNodeTakesNoRepeatOfAKeyThatOnlyAbsentFriendsHave(t *testing.T) {
	knownissue.Expect(t, "A half-open node can take a repeated key twice from a sender on version 0.7")
	s := newScript(t)
	s.dark("a")
	s.Wait(time.Minute)
	s.hears("1 taken", keyed(take(1, 0)))
	claim, cursor := letter.Claim{Position: mark.Mark(s.position())}, s.reads("1")
	s.dark("bc")
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	s.Wait(12 * time.Second)
	if _, err := s.in.Read(s.Now, &cursor, new(feed.Names), 100); err != nil {
		t.Fatal(err)
	}
	s.head = letter.Request{Era: s.Log.Era()}
	s.claims(claim)
	s.hears("", keyed(take(2, 0)))
	s.Wait(10 * time.Second)
	if list, err := s.in.Read(s.Now, &cursor, new(feed.Names), 100); len(list) > 0 || err != nil {
		t.Errorf("the reader gets %d messages again, %v", len(list), err)
	}
}

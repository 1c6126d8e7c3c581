package outbox

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/logtest"
)

// drown loses the node's disk while a friend is off, and opens half.
func (s *script) drown() {
	s.Helper()
	s.Wait(time.Second)
	s.Friends[2].Dark, s.requests = true, nil
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	if s.Wait(12 * time.Second); !s.Log.HalfOpen() {
		s.Fatal("it is not half open")
	}
}

// drownBlindly is like drown, as if only the friend that is off had the old letters.
func (s *script) drownBlindly() {
	s.Helper()
	s.drown()
	s.o.history.old = newOldLetters()
}

func (s *script) becomeWhole() {
	s.Helper()
	s.Friends[2].Dark = false
	for waited := 0; !s.Log.Open() || s.Log.HalfOpen(); waited++ {
		if s.requests = nil; waited > 600 {
			s.Fatal("it is not whole")
		}
		s.Wait(100 * time.Millisecond)
	}
	s.Wait(time.Second)
}

func (s *script) offerKeyed(key string, deadline time.Duration) {
	s.Helper()
	m, err := s.o.accept(s.Now, s.Now, &mail.Offer{To: "far", Body: []byte{1}, IdempotencyKey: key, Deadline: deadline})
	if err != nil {
		s.Fatal(err)
	}
	s.numbers = append(s.numbers, m.number)
	s.Wait(time.Millisecond)
}

func TestAHalfOpenSenderLetsNoVerdictBeForgottenUnlessTheNameIsCrowded(t *testing.T) {
	s := newScript(t)
	s.offer(1, 1, time.Hour)
	s.drownBlindly()
	s.offer(1, 1, time.Hour)
	if s.sent("2.0 after 0"); !s.requests[0].Oldest.None() {
		t.Errorf("%+v", s.requests[0].Oldest)
	}
	s.head.Crowded = true
	s.say(letter.Taken, 2)
	if s.offer(1, 1, time.Hour); !s.requests[0].Oldest.None() {
		t.Errorf("for one verdict: %+v", s.requests[0].Oldest)
	}
	s.say(letter.Taken, 3)
	s.deliverMany()
	if s.offer(1, 1, time.Hour); s.requests[0].Oldest != s.numbers[len(s.numbers)-1] {
		t.Errorf("%+v", s.requests[0].Oldest)
	}
}

func TestAHalfOpenNodeTakesNoMailFromItself(t *testing.T) {
	s := newScript(t)
	s.drown()
	if _, err := s.o.accept(s.Now, s.Now, &mail.Offer{To: logtest.Owner, Deadline: time.Hour}); !errors.Is(err, mail.ErrCatchingUp) {
		t.Error(err)
	}
}

func TestOldLettersGoFirstIfNoNewOneHasLeft(t *testing.T) {
	s := newScript(t)
	s.absent = true
	s.offer(1, 1, time.Hour)
	s.drown()
	s.offer(1, 1, time.Hour)
	s.becomeWhole()
	s.absent = false
	s.Wait(10 * time.Second)
	s.sent("1.0 after 0, 2.0 after 1")
	s.restart()
	s.sent("1.0 after 0, 2.0 after 1")
}

func TestOldLettersThatANewOneMayHavePassedNeverLeave(t *testing.T) {
	s := newScript(t)
	s.offer(1, 1, time.Hour)
	s.absent = true
	s.Wait(time.Minute)
	s.offer(1, 1, time.Hour)
	s.drownBlindly()
	s.absent = false
	s.offer(1, 1, time.Hour)
	s.sent("3.0 after 0")
	s.becomeWhole()
	s.sent("query 1 after 0, 3.0 after 1")
	s.say(letter.Missing, 1)
	s.restart()
	s.sent("3.0 after 0")
	s.say(letter.Taken, 3)
	s.Wait(time.Hour)
	s.say(letter.Refused, 1, 2)
	s.outcomes("3 delivered, 1 unconfirmed, 2 unconfirmed, 1 expired, 2 expired")
}

func TestALetterOfAHalfOpenNodeIsNoOrphanThoughOlderHistoryIsLost(t *testing.T) {
	s := newScript(t)
	s.absent = true
	s.drown()
	s.offer(1, 1, time.Hour)
	s.restart()
	s.Wait(time.Second)
	if err := s.Log.Guard.GiveUp(s.Now, "c"); err != nil {
		t.Fatal(err)
	}
	s.Wait(time.Second)
	s.restart()
	s.absent = false
	if s.Wait(10 * time.Second); s.Log.Era() == 0 || len(s.items()) == 0 || !s.items()[0].Orphan.Since.None() {
		t.Errorf("in era %d: %+v", s.Log.Era(), s.items()[:min(1, len(s.items()))])
	}
}

func TestACursorFromAHalfOpenTermIsToldOfOlderOutcomesThatItHasMissed(t *testing.T) {
	s := newScript(t)
	s.Own.Size = 1 << 20
	s.offer(1, 1, time.Hour)
	s.say(letter.Taken, 1)
	s.drown()
	s.Own.Size = 1 << 20
	var c feed.Cursor
	for range s.Log.Memory()/100 + 1 {
		s.offer(100, 1, time.Hour)
		s.takeAll()
		s.Wait(time.Second)
		if _, err := s.o.Outcomes(&c, &feed.Names{}, 1000); err != nil {
			t.Fatal(err)
		}
	}
	if s.becomeWhole(); !s.o.Missed(&c) {
		t.Error("it is not told")
	}
}

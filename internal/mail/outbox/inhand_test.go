package outbox

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestAHalfOpenNodeTakesAKnownKeyOnlyWhileItsFirstTryIsPending(t *testing.T) {
	first := mail.Offer{To: "far", Body: []byte{1}, IdempotencyKey: "a", Deadline: time.Hour}
	cancel := func(s *script) { s.o.Cancel(s.Now, s.o.IDOf(&first), func(mail.Outcome, error) {}) }
	for name, c := range map[string]struct {
		then func(s *script)
		key  string
		body byte
		want error
	}{
		"pending":      {func(*script) {}, "a", 1, nil},
		"another key":  {cancel, "b", 1, nil},
		"another body": {func(*script) {}, "a", 2, mail.ErrCatchingUp},
		"delivered":    {func(s *script) { s.say(letter.Taken, 1) }, "a", 1, mail.ErrCatchingUp},
		"cancelled":    {cancel, "a", 1, mail.ErrCatchingUp},
		"run out":      {func(s *script) { s.Wait(2 * time.Hour) }, "a", 1, mail.ErrCatchingUp},
	} {
		s := newScript(t)
		s.offerKeyed("a", time.Hour)
		c.then(s)
		s.drown()
		repeat := first
		repeat.IdempotencyKey, repeat.Body = c.key, []byte{c.body}
		if _, err := s.o.accept(s.Now, s.Now, &repeat); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTwoMessagesThatGotOneKeyKeepTheirOwnStates(t *testing.T) {
	for _, want := range []mail.State{mail.Delivered, mail.Pending} {
		s := newScript(t)
		first := mail.Offer{To: "far", Body: []byte{1}, IdempotencyKey: "a", Deadline: time.Hour}
		if s.offerKeyed("a", time.Hour); want == mail.Delivered {
			s.say(letter.Taken, 1)
		}
		s.drownBlindly()
		s.absent = true
		second := first
		second.Body = []byte{2}
		if _, err := s.o.accept(s.Now, s.Now, &second); err != nil {
			t.Fatal(err)
		}
		s.becomeWhole()
		for offer, want := range map[*mail.Offer]mail.State{&first: want, &second: mail.Pending} {
			if got, err := s.o.Sent(s.Now, s.o.IDOf(offer)); got.State != want {
				t.Errorf("body %v is %+v, %v, and should be %s", offer.Body, got, err, want)
			}
		}
	}
}

func TestNewMailWaitsBehindAnOldLetterThatIsInHand(t *testing.T) {
	held := func(t *testing.T) *script {
		s := newScript(t)
		s.absent = true
		s.offerKeyed("a", 10*time.Minute)
		s.drown()
		s.absent = false
		s.offer(1, 1, time.Hour)
		s.Wait(time.Minute)
		s.sent("")
		s.waitsFor(mail.ForHistory)
		return s
	}
	t.Run("until the node is whole", func(t *testing.T) {
		s := held(t)
		s.becomeWhole()
		s.sent("1.0 after 0, 2.0 after 1")
	})
	t.Run("unless that has arrived", func(t *testing.T) {
		s := newScript(t)
		s.offerKeyed("a", 10*time.Minute)
		s.drown()
		s.head.Last = mark.Ticket{Mark: s.numbers[1]}
		s.offer(1, 1, time.Hour)
		s.sent("2.0 after 1")
	})
	t.Run("or that has run out", func(t *testing.T) {
		s := held(t)
		for waited := 0; len(s.items()) == 0; waited++ {
			if s.Wait(time.Second); waited > 600 {
				t.Fatal("it still waits")
			}
		}
		s.sent("2.0 after 0")
	})
}

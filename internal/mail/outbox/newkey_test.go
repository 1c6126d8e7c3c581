package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

func TestAKeyFromBeforeALossWaitsUntilTheNodeIsWhole(t *testing.T) {
	for name, c := range map[string]struct {
		then func(s *script, id string)
		want mail.State
	}{
		"pending":   {func(*script, string) {}, mail.Pending},
		"delivered": {func(s *script, _ string) { s.say(letter.Taken, 1) }, mail.Delivered},
		"cancelled": {func(s *script, id string) { s.o.Cancel(s.Now, id, func(mail.Outcome, error) {}) }, mail.Failed},
	} {
		s := newScript(t)
		first := mail.Offer{To: "far", Body: []byte{1}, IdempotencyKey: s.Log.KeyStamp() + "a", Deadline: time.Hour}
		s.offerKeyed(first.IdempotencyKey, time.Hour)
		c.then(s, s.o.IDOf(&first))
		s.drownBlindly()
		other := first
		other.Body = []byte{2}
		for _, offer := range []mail.Offer{first, other} {
			if _, err := s.o.accept(s.Now, s.Now, &offer); err != ErrKeyWaits {
				t.Errorf("%s, body %v: %v", name, offer.Body, err)
			}
		}
		s.becomeWhole()
		m, err := s.o.accept(s.Now, s.Now, &first)
		if got, _ := s.o.Sent(s.Now, s.o.IDOf(&first)); err != nil || m.number != s.numbers[1] || got.State != c.want {
			t.Errorf("%s: the repeat is %+v, %v", name, got, err)
		}
	}
}

func TestAStampLastsThroughARestartButNotThroughASecondLoss(t *testing.T) {
	s := newScript(t)
	s.head = letter.Answer{Era: 5} // it could not know a repeat
	s.drown()
	stamp := s.Log.KeyStamp()
	s.offerKeyed("order-"+stamp, time.Hour)
	s.Wait(time.Second)
	s.sent("1.0 after 0 in era 5")
	s.restart()
	s.Wait(12 * time.Second)
	s.offerKeyed(stamp+"-2", time.Hour)
	s.drown()
	if _, err := s.o.accept(s.Now, s.Now, &mail.Offer{To: "far", IdempotencyKey: stamp + "-3", Deadline: time.Hour}); err != ErrKeyWaits {
		t.Error(err)
	}
}

func TestABatchTakesNoLaterMailToANameAfterAKeyThatWaits(t *testing.T) {
	s := newScript(t)
	s.drown()
	batch := mail.Batch{}
	for _, key := range []string{"no stamp", ""} {
		var got error
		s.o.Send(s.Now, s.Now, &mail.Offer{To: "far", IdempotencyKey: key, Deadline: time.Hour, Batch: batch}, func(_ mail.Accepted, err error) { got = err })
		if s.Wait(time.Second); got != ErrKeyWaits {
			t.Errorf("the key %q gets %v", key, got)
		}
	}
}

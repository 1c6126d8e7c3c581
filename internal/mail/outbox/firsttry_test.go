package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

// forgetAll has so much later mail settle that no key is remembered.
func (s *script) forgetAll() {
	s.churn()
	s.Wait(mail.KeyLife + 2*cohortGap)
}

// pieces counts those that have left since the last answer.
func (s *script) pieces() (n int) {
	for _, item := range s.items() {
		if item.Ask == letter.Take {
			n++
		}
	}
	return n
}

func TestAForgottenKeyWaitsForItsHalfOpenDestination(t *testing.T) {
	for name, c := range map[string]struct {
		key   func(first, fresh string) string
		flows bool
	}{
		"no stamp":           {func(_, _ string) string { return "order-41" }, false},
		"its first stamp":    {func(first, _ string) string { return first + "-order-41" }, false},
		"a place to come":    {func(first, _ string) string { return first[:16] + "xffffffffx" }, false},
		"a stamp from since": {func(_, fresh string) string { return "order-" + fresh + "42" }, true},
		"no key":             {func(_, _ string) string { return "" }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.Own.Size, s.head.Position = 1<<20, letter.Position(at(1))
			s.forgetAll()
			first := s.o.KeyStamp()
			s.forgetAll()
			s.absent = true
			s.offerKeyed(c.key(first, s.o.KeyStamp()), time.Hour)
			s.Wait(time.Second)
			s.absent = false
			s.drownFar(1)
			s.restart()
			if s.Wait(time.Minute); (s.pieces() > 0) != c.flows {
				t.Errorf("%d pieces have left", s.pieces())
			}
		})
	}
}

// The destination would refuse it, though its first try has arrived.
func TestTheCancelOfAForgottenKeyWaitsToo(t *testing.T) {
	s := newScript(t)
	s.Own.Size, s.head.Position = 1<<20, letter.Position(at(1))
	s.forgetAll()
	s.drownFar(1)
	s.offerKeyed("order-41", time.Second)
	s.Wait(time.Minute)
	s.sent("")
}

func TestASenderThatHasLostHistoryClaimsAfterItsNextReceipt(t *testing.T) {
	for _, stamped := range []bool{false, true} {
		s := newScript(t)
		s.Friends[0].Wipe()
		s.Boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
		s.deliver(letter.Position(at(7)))
		s.drownFar(7)
		key := "order-41"
		if stamped {
			key += s.o.KeyStamp()
		}
		s.offerKeyed(key, time.Hour)
		if s.Wait(time.Minute); (s.pieces() > 0) != stamped {
			t.Errorf("with the key %s, %d pieces have left", key, s.pieces())
		}
	}
}

func TestAStampedLetterStaysAFirstTryWhenItsSenderBeginsToForget(t *testing.T) {
	s := newScript(t)
	s.Own.Size, s.head.Position, s.absent = 1<<20, letter.Position(at(1)), true
	s.offerKeyed("order-"+s.o.KeyStamp(), time.Hour)
	s.Wait(time.Second)
	s.absent = false
	s.drownFar(1)
	s.o.forgotten.upTo = s.Log.Head() // as after much mail to other names
	if s.Wait(time.Minute); s.pieces() == 0 {
		t.Error("it has not left")
	}
}

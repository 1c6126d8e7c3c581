package outbox

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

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

// waitsForRoom has a letter for ana step aside, and a later one pass it.
func (s *script) waitsForRoom() {
	s.head.Tight, s.deaf = true, true
	s.offerTo("ana")
	s.deaf = false
	s.o.queueOf("far").stepAside(s.Now, "ana")
	s.offer(1, 1, time.Hour)
	s.say(letter.Taken, 2)
}

func TestALetterThatWaitsForRoomOutlastsItsSendersHalfOpenMail(t *testing.T) {
	for _, persons := range [][]string{{""}, {"ana"}, {"ana", "", "ana"}} {
		s := newScript(t)
		s.waitsForRoom()
		s.drown()
		s.offerTo(persons...)
		s.Wait(5 * time.Second)
		if i := slices.Index(persons, ""); i >= 0 {
			if got := s.items()[0]; s.pieces() == 0 || got.Number.Mark != s.numbers[3+i] || got.Previous != s.numbers[2] {
				t.Fatalf("%q: the letter for the node waits", persons)
			}
			s.say(letter.Taken, 3+i)
		}
		s.head.Tight = false
		if s.say(0); s.pieces() > 0 {
			t.Fatalf("%q: a letter for ana has left", persons)
		}
		s.head.Tight = true
		s.becomeWhole()
		var aside []mark.Mark
		for m := s.o.queueOf("far").yard.of("ana").first; m != nil; m = m.after {
			aside = append(aside, m.number)
		}
		want := []mark.Mark{s.numbers[1]}
		for i, person := range persons {
			if person == "ana" {
				want = append(want, s.numbers[3+i])
			}
		}
		if !slices.Equal(aside, want) {
			t.Errorf("%q: %v wait for her, and not %v", persons, aside, want)
		}
	}
}

// Her new letter is still in line as the node becomes whole.
func TestNewMailFallsInBehindALetterThatWaitsForRoom(t *testing.T) {
	s := newScript(t)
	s.waitsForRoom()
	s.absent = true
	s.drownBlindly()
	s.offerTo("ana")
	s.becomeWhole()
	s.outcomes("2 delivered")
}

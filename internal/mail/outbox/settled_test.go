package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
)

func (s *script) prompt() {
	a := s.head
	a.Crowded, s.settled = true, none
	s.o.Receive(s.Now, "far", &a)
}

func TestALongBurstEndsBySayingThatItIsSettled(t *testing.T) {
	for _, letters := range []int{10, 100} {
		s := newScript(t)
		s.offer(letters, 1, time.Hour)
		s.takeAll()
		last := s.numbers[letters]
		if s.Wait(time.Second); (s.settled == last) != (letters >= longBurst) {
			t.Errorf("after %d letters up to %v, it called all below %v settled", letters, last, s.settled)
		}
		s.restart()
		s.Wait(time.Second)
		if s.prompt(); s.settled != last {
			t.Errorf("a prompt got %v, want %v", s.settled, last)
		}
	}
}

func TestAPromptSettlesNothingThatStillWaits(t *testing.T) {
	s := newScript(t)
	s.offer(3, 1, time.Hour)
	s.say(letter.Uncopied, 1)
	s.say(letter.Taken, 2, 3)
	s.Wait(time.Second)
	if s.prompt(); s.numbers[1].Less(s.settled) {
		t.Errorf("it called all below %v settled", s.settled)
	}
}

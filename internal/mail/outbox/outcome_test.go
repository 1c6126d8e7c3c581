package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

func TestAVerdictIsWantedUntilItsOutcomeHasAsManyCopiesAsItsLetter(t *testing.T) {
	s := newScript(t)
	s.offer(1, 1, time.Hour)
	for n, dark := range []bool{true, false} {
		s.Friends[0].Dark, s.Friends[1].Dark = dark, dark
		s.say(letter.Taken, n+1)
		s.Wait(time.Minute)
		s.offer(1, 1, time.Hour)
		s.Wait(time.Second)
		if oldest := s.requests[0].Oldest; (oldest == s.numbers[1]) != dark {
			t.Errorf("with two friends off (%t), the destination must remember from %v on", dark, oldest)
		}
	}
}

func TestASenderWithNoRoomForAnOutcomeDoesNotBlameTheDestination(t *testing.T) {
	s := newScript(t)
	s.offer(1, 1, time.Hour)
	s.Own.SetFree(-disk.FullReserve)
	s.say(letter.Taken, 1)
	if list, _, err := s.o.Waiting(s.Now, none, 1); len(list) != 1 || list[0].WaitingFor != mail.ForCopies {
		t.Error(list, err)
	}
}

package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
)

func TestAnOutcomeWaitsForCompanyOnlyBrieflyAndBeforeALaterLetter(t *testing.T) {
	s := newScript(t)
	s.offer(3, 1, time.Hour)
	s.say(letter.Taken, 1)
	s.Wait(100 * time.Millisecond)
	s.outcomes("1 delivered")
	s.say(letter.Taken, 2)
	s.outcomes("1 delivered")
	s.say(letter.Taken, 3)
	s.outcomes("1 delivered, 2 delivered, 3 delivered")
}

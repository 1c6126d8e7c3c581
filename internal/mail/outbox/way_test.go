package outbox

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/field"
)

func TestAFullStubRefusesOnlyNamesThatTurnOutToBeInIt(t *testing.T) {
	for _, inside := range []bool{false, true} {
		s := newScript(t)
		s.absent, s.tightest, s.stubLoad = true, field.Limit{Thin: field.VeryThin}, field.MostLimit
		answer := errors.New("none")
		s.o.Send(s.Now, s.Now, &mail.Offer{To: "far", Deadline: time.Hour}, func(_ mail.Accepted, err error) { answer = err })
		if s.Wait(longestHold / 2); inside {
			s.absent, s.way = false, s.Tightest()
		}
		if s.Wait(longestHold); (answer == errLoaded) != inside || (answer == nil) == inside {
			t.Errorf("inside is %t, and the answer is %v", inside, answer)
		}
	}
}

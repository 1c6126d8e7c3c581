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

// A large coast may have a stub anywhere, so the sender first assumes that the name lies in one.
func TestPhotosForANameThatIsOffAreNotJudgedByAStub(t *testing.T) {
	for unlisted, within := range map[bool]time.Duration{false: longestHold, true: longestHold / 4} {
		s := newScript(t)
		s.absent, s.tightest, s.stubOnly = true, field.Limit{Thin: field.VeryThin}, true
		accepted := 0
		for range 4 {
			s.o.Send(s.Now, s.Now, &mail.Offer{To: "far", Body: make([]byte, 50_000), Deadline: time.Hour}, func(_ mail.Accepted, err error) {
				if err == nil {
					accepted++
				}
			})
		}
		if unlisted {
			s.unlisted, s.tightest = true, field.Limit{}
		}
		if s.Wait(within + longestHold/4); accepted != 4 {
			t.Errorf("unlisted is %t, and %d photos were accepted", unlisted, accepted)
		}
	}
}

package outbox

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/field"
)

// batch compares the answers to offers that come together.
func (s *script) batch(want string, offers ...mail.Offer) {
	s.Helper()
	got, batch := make([]string, len(offers)), mail.Batch{}
	for i, offer := range offers {
		offer.Deadline, offer.Batch = time.Hour, batch
		s.o.Send(s.Now, s.Now, &offer, func(_ mail.Accepted, err error) {
			if _, busy := errors.AsType[*mail.Busy](err); busy {
				got[i] = "busy"
			} else if got[i] = "accepted"; err != nil {
				got[i] = fmt.Sprint(err)
			}
		})
	}
	if s.Wait(2 * longestHold); strings.Join(got, ", ") != want {
		s.Fatalf("answers %q, want %q", got, want)
	}
}

func TestABatchAnswersAsSingleSendsWouldWhileItsOffersAreHeld(t *testing.T) {
	large, keyed := mail.Offer{To: "far", Body: make([]byte, mail.MaxBody)}, mail.Offer{To: "far", IdempotencyKey: "k"}
	for name, c := range map[string]struct {
		want   string
		offers []mail.Offer
	}{
		"a small one after a refusal": {"accepted, busy, busy, accepted", []mail.Offer{large, large, {To: "far"}, {To: "other"}}},
		"a repeat after a refusal":    {"accepted, accepted, busy, accepted", []mail.Offer{keyed, large, large, keyed}},
		"a key that is used twice": {"accepted, busy, busy, accepted", []mail.Offer{
			large, large, keyed, {To: "other", IdempotencyKey: "k"},
		}},
		"a key that a held offer has": {"accepted, accepted, " + mail.ErrKeyReused.Error(), []mail.Offer{
			large, keyed, {To: "other", IdempotencyKey: "k"},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.absent, s.tightest, s.o.SlowestLink = true, field.Limit{Thin: field.MostLimit}, 8
			s.batch(c.want, c.offers...)
		})
	}
}

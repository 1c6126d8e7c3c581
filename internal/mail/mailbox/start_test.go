package mailbox

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
)

func TestAnOfferWaitsForAnOrdinaryStartAndNotForACatchUp(t *testing.T) {
	for suspect, want := range map[string]error{"": nil, "wiped": mail.ErrCatchingUp} {
		r, got := newRig(t), errors.New("no answer")
		r.cut = true
		r.own.boot(r.own.Memory, disk.Origin{Suspect: suspect})
		r.own.box.Send(r.now, mail.Offer{To: "own"}, func(_ mail.Accepted, err error) { got = err })
		if r.run(15 * time.Second); !errors.Is(got, want) {
			t.Errorf("%q: %v", suspect, got)
		}
	}
}

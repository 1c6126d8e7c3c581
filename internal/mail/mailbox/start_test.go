package mailbox

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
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

func TestALetterWhoseDeadlinePassesDuringAStartIsNotTaken(t *testing.T) {
	for left, want := range map[time.Duration]int{time.Second: 0, 9 * time.Second: 1, 0: 1} {
		r := newRig(t)
		r.own.boot(r.own.Memory, disk.Origin{})
		r.own.box.Receive(r.now, post.Datagram{From: "far", Payload: encodeRequest(letter.Request{Items: []letter.Item{{Number: number(1), Left: left}}})})
		r.now += 2 * time.Second
		if r.run(time.Second); r.unread() != want {
			t.Errorf("with %s left, %d were taken", left, r.unread())
		}
	}
}

package outbox

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
)

func TestAForgottenLetterIsNotUnknownAfterACatchUp(t *testing.T) {
	knownissue.Expect(t, "A forgotten message with a key is called unknown after a lost disk")
	s := newScript(t)
	s.Own.Size = 1 << 19
	offer := &mail.Offer{To: "far", Deadline: time.Hour, IdempotencyKey: "old"}
	if _, err := s.o.accept(s.Now, s.Now, offer); err != nil {
		t.Fatal(err)
	}
	s.takeAll()
	id := s.o.IDOf(offer)
	s.churn()
	s.Boot(&disk.Memory{}, disk.Origin{})
	if _, err := s.o.Sent(s.Now, id); errors.Is(err, mail.ErrMayBeLost) {
		t.Error(err)
	}
}

func TestAKeyThatWasNeverTakenIsNotUnknownAfterAnOldLoss(t *testing.T) {
	knownissue.Expect(t, "A message that was only refused can be called unknown")
	s := newScript(t)
	s.offer(1, 10, time.Hour)
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty"})
	s.restart()
	if _, err := s.o.Sent(s.Now, s.o.IDOf(&mail.Offer{To: "far", IdempotencyKey: "refused"})); errors.Is(err, mail.ErrMayBeLost) {
		t.Error(err)
	}
}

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
	if err := s.startAlert(alertTo("old", 0)); err != nil {
		t.Fatal(err)
	}
	s.takeAll()
	id := s.alertIs("old", "0 unsent, 0 pending, 1 delivered, 0 failed").Recipients[0].ID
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

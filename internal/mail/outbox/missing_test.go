package outbox

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
)

func TestLimitNoRecordAKeyIsUnknownOnlyAfterALostDisk(t *testing.T) {
	offer := &mail.Offer{To: "far", Deadline: time.Hour, IdempotencyKey: "old"}
	accept := func(s *script) {
		if _, err := s.o.accept(s.Now, s.Now, offer); err != nil {
			t.Fatal(err)
		}
	}
	isUnheardOf := func(s *script) {
		if _, err := s.o.Sent(s.Now, s.o.IDOf(offer)); err != mail.ErrNoSuchID {
			t.Errorf("with no disk lost: %v", err)
		}
	}
	darken := func(s *script, dark bool) {
		for _, friend := range s.Friends {
			friend.Dark = dark
		}
	}
	for history, play := range map[string]func(*script){
		"forgotten":      func(s *script) { accept(s); s.takeAll(); s.churn(); isUnheardOf(s) },
		"never taken":    func(s *script) { s.churn(); isUnheardOf(s) },
		"accepted alone": func(s *script) { s.churn(); darken(s, true); accept(s); s.Wait(time.Minute); darken(s, false) },
	} {
		s := newScript(t)
		s.Own.Size = 1 << 19
		play(s)
		s.Boot(&disk.Memory{}, disk.Origin{})
		if _, err := s.o.Sent(s.Now, s.o.IDOf(offer)); !errors.Is(err, mail.ErrMayBeLost) {
			t.Errorf("a key that was %s: %v", history, err)
		}
	}
}

package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/letter"
)

func TestAnUnaskedLetterMustComeAgainAfterACatchUpInItsEra(t *testing.T) {
	s := newScript(t)
	s.head.LeftAt = letter.UnaskedAt(s.Log.Wall())
	s.hears("1 taken", take(1, 0))
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	s.head.LeftAt = letter.UnaskedAt(s.Log.Wall())
	s.hears("2 missing", take(2, 1))
	s.head.LeftAt = s.answers[0].Clock
	s.hears("2 taken", take(2, 1))
	s.reads("12")
}

func TestAnUnaskedLetterMustComeAgainUnlessItHasJustLeft(t *testing.T) {
	for way, want := range map[time.Duration]string{unaskedWay: "1 taken", -unaskedWay: "1 taken", time.Second: "1 missing", -time.Second: "1 missing"} {
		s := newScript(t)
		s.head.LeftAt = letter.UnaskedAt(s.Log.Wall().Add(-way))
		if s.hears(want, take(1, 0)); len(s.head.AppendTail(nil)) > letter.MaxTail {
			t.Errorf("the time takes %d bytes", len(s.head.AppendTail(nil)))
		}
	}
}

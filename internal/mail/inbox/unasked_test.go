package inbox

import (
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/letter"
)

func TestAnUnaskedLetterMustComeAgainAfterACatchUpInItsEra(t *testing.T) {
	s := newScript(t)
	s.head.LeftAt = letter.Unasked
	s.hears("1 taken", take(1, 0))
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	s.hears("2 missing", take(2, 1))
	s.head.LeftAt = s.answers[0].Clock
	s.hears("2 taken", take(2, 1))
	s.reads("12")
}

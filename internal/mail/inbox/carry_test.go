package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestARepeatInAPouchHoldsUpNoOtherLetter(t *testing.T) {
	s := newScript(t)
	first, repeat := take(1, 0), take(7, 0)
	first.Tag, repeat.Tag = letter.Tag{1}, letter.Tag{1}
	s.hears("1 taken", first)
	b := &Brought{From: "far", SealedAt: s.Now, Pouch: letter.Pouch{Others: []mark.Mark{nth(1)}}}
	for _, item := range []letter.Item{repeat, take(8, 0)} {
		item.Left = time.Hour
		b.Letters = append(b.Letters, letter.Enclosed{Item: item})
	}
	HatchOf(s.in).Unpack(s.Now, b)
	s.Wait(time.Second)
	s.reads("18")
}

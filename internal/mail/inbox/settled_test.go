package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/wire"
)

func (s *script) takeBurst(letters uint64) {
	for n := range letters {
		s.hears(string(rune('1'+n))+" taken", take(n+1, n))
	}
}

func TestVerdictsAreForgottenWithNoFurtherLetter(t *testing.T) {
	for oldest, left := range map[uint64]int{2: 9, 6: 4, 9: 1, 50: 1} {
		s := newScript(t)
		s.takeBurst(9)
		s.head.Oldest = nth(oldest)
		s.hears("")
		s.head.Oldest = none
		for range 2 {
			if s.in.unsettled != left {
				t.Errorf("below %d all is settled, and %d verdicts are left", oldest, s.in.unsettled)
			}
			s.restart()
		}
		s.reads("123456789")
		s.hears("9 taken, 10 taken", ask(letter.Query, 9), piece(10, 9, 0, 0))
		if left < 9 {
			s.hears("3 forgotten, 3 forgotten", take(3, 2), ask(letter.Cancel, 3))
		}
	}
}

func TestOnlyACrowdedInboxPromptsAQuietSenderAndEverMoreSeldom(t *testing.T) {
	s := newScript(t)
	s.takeBurst(9)
	s.answers = nil
	if s.Wait(time.Hour); len(s.answers) != 0 {
		t.Fatalf("%d prompts with room to spare", len(s.answers))
	}
	s.Own.SetFree(0)
	s.restart()
	if s.Wait(time.Hour); len(s.answers) == 0 || len(s.answers) > 15 || !s.answers[0].Crowded {
		t.Errorf("%d prompts in an hour", len(s.answers))
	}
}

func FuzzSettled(f *testing.F) {
	f.Add(nth(5).Append(wire.AppendBytes([]byte{kindSettled}, "far"), none))
	f.Fuzz(func(t *testing.T, data []byte) {
		from, oldest, err := parseSettled(data)
		if err != nil {
			return
		}
		if name, again, err := parseSettled(oldest.Append(wire.AppendBytes([]byte{kindSettled}, from), none)); err != nil || name != from || again != oldest {
			t.Errorf("%s %v became %s %v, %v", from, oldest, name, again, err)
		}
	})
}

func TestASenderThatIsGoneForGoodPinsNoMemory(t *testing.T) {
	s := newScript(t)
	s.takeBurst(9)
	s.in.Free(s.Now, s.in.Entries(0), func(error) {})
	s.in.Memory = 5 * verdictMemory
	if s.Wait(24 * time.Hour); s.in.owesTooMuch() {
		t.Errorf("it still has %d verdicts in memory", s.in.unsettled)
	}
}

package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// These are about a request that left before its letter had a receipt, and comes after a catch-up.

// readAndLost takes the first letter on a blank receipt alone, and loses the disk.
func (s *script) readAndLost() (receipt mark.Ticket) {
	s.storeless()
	s.repeats(take(1, 0))
	s.reads("1")
	receipt = s.answers[0].Blank
	s.dark("")
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is lost"})
	return receipt
}

func TestALateCancelMakesNoLetterExpiredThatWasRead(t *testing.T) {
	s := newScript(t)
	cancel := ask(letter.Cancel, 1)
	cancel.Receipt = s.readAndLost()
	s.hears("1 stopped, 1 refused", ask(letter.Cancel, 1))
	s.hears("1 unknown", cancel)
	if report, _ := s.in.judge(s.Now, s.in.source("far"), question{number: nth(1)}); report.Refusal.Term <= cancel.Receipt.Term {
		t.Errorf("the sender cannot tell that %+v is younger than its receipt", report)
	}
}

func TestALatePieceIsNotTakenAgain(t *testing.T) {
	s := newScript(t)
	leftAt := s.in.ClockStart + s.Now
	s.readAndLost()
	s.in.ClockStart, s.head.LeftAt = 24*time.Hour, leftAt
	s.hears("1 missing", take(1, 0))
	s.reads("")
}

func TestAPieceMustComeAgainThoughTheLastBootsClockWasNearThisOnes(t *testing.T) {
	for apart, want := range map[time.Duration]string{0: "1 taken", 2 * time.Minute: "1 missing", -2 * time.Second: "1 missing"} {
		s := newScript(t)
		s.in.ClockStart = 24 * time.Hour
		s.head.LeftAt = s.in.ClockStart + apart
		s.hears(want, take(1, 0))
	}
}

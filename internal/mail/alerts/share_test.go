package alerts

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func corrected(t *testing.T) (*script, *mail.Alert) {
	s, wrong, right := newScript(t), alertTo("wrong", 0), alertTo("wrong", 1)
	s.absent, wrong.Deadline, right.ID = true, 20*time.Second, "right"
	if err := s.startAlert(wrong); err != nil {
		t.Fatal(err)
	}
	return s, right
}

func TestASharedLetterHasTheLaterDeadline(t *testing.T) {
	for _, restart := range []bool{false, true} {
		s, right := corrected(t)
		if err := s.startAlert(right); err != nil {
			t.Fatal(err)
		}
		if s.cancelAlert("wrong"); restart {
			s.restart()
		}
		s.Wait(59 * time.Minute)
		s.alertIs("right", "0 unsent, 2 pending, 0 delivered, 0 failed")
		s.Wait(2 * time.Minute)
		s.alertIs("right", "0 unsent, 0 pending, 0 delivered, 2 failed")
	}
}

func TestAnUrgentAlertSharesNoOrdinaryLetterThatWaits(t *testing.T) {
	s, right := corrected(t)
	right.Urgent = true
	if err := s.startAlert(right); !errors.Is(err, mail.ErrKeyReused) {
		t.Errorf("got %v", err)
	}
	s.takeAll()
	if err := s.startAlert(right); err != nil {
		t.Error(err)
	}
}

func TestACancelledAlertsSharedLetterIsNotPendingAgain(t *testing.T) {
	s, right := corrected(t)
	if err := s.startAlert(right); err != nil {
		t.Fatal(err)
	}
	s.cancelAlert("wrong")
	s.alertIs("wrong", "0 unsent, 0 pending, 0 delivered, 1 failed")
	for _, friend := range s.Friends {
		friend.Stalled = true
	}
	s.takeAll()
	s.alertIs("wrong", "0 unsent, 0 pending, 0 delivered, 1 failed")
}

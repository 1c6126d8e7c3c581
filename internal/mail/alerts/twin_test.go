package alerts

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestALostFirstTryDoesNotEndAnAlertThatWasStartedAgain(t *testing.T) {
	for _, ranOut := range []bool{false, true} {
		s := newScript(t)
		s.absent, s.Own.Size = true, 1<<19
		first := alertTo("water", 0)
		first.Names[0], first.Deadline = "home", 30*time.Second
		if ranOut { // with no letter
			s.alerts.Start(s.Now, first, func(mail.AlertState, error) {})
			s.Now += first.Deadline
		}
		if err := s.startAlert(first); err != nil {
			t.Fatal(err)
		}
		if ranOut {
			s.Wait(time.Minute)
		}
		s.alerts.list, s.alerts.byMark = nil, map[mark.Mark]*alert{} // as if its records were on a disk that is not mounted
		again := *first
		again.Deadline = time.Hour
		if err := s.startAlert(&again); err != nil {
			t.Fatal(err)
		}
		began := s.Now
		for range 2 {
			s.restart()
			s.Wait(time.Minute)
			s.alertIs("water", "0 unsent, 1 pending, 0 delivered, 0 failed")
		}
		s.absent, s.present = true, "far"
		s.churn()
		s.restart()
		s.Wait(began + 59*time.Minute - s.Now)
		s.alertIs("water", "0 unsent, 1 pending, 0 delivered, 0 failed")
		s.Wait(2 * time.Minute)
		s.alertIs("water", "0 unsent, 0 pending, 0 delivered, 1 failed")
	}
}

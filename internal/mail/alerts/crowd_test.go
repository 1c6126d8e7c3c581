package alerts

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// afterACrowd starts an alert to so many names that are off and then to far, while the alerts' places are taken.
func afterACrowd(t *testing.T, off int) {
	s := newScript(t)
	s.absent, s.present = true, "far"
	for i := range 3 {
		crowd := alertTo(fmt.Sprint(i), mail.MaxAlertNames)
		if crowd.Names = crowd.Names[1:]; s.startAlert(crowd) != nil {
			t.Fatal("the crowd is refused")
		}
	}
	s.Wait(time.Second)
	a := alertTo("late", off)
	slices.Reverse(a.Names)
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	s.Wait(20 * time.Second)
	s.sayItIsUp()
	s.alertIs("late", fmt.Sprint(off, " unsent, 1 pending, 0 delivered, 0 failed"))
}

func TestLettersForNamesThatAreOffStopNoLaterAlert(t *testing.T) { afterACrowd(t, 100) }

func TestLettersForNamesThatAreOffDelayNoLongAlert(t *testing.T) {
	afterACrowd(t, mail.MaxAlertNames-1)
}

func TestALongOrdinaryAlertHurriesNoUrgentLetterPastTheAllowance(t *testing.T) {
	for names, want := range map[int]post.Class{400: post.Body, 0: post.Urgent} {
		s, urgent := newScript(t), alertTo("urgent", 1400)
		s.absent, urgent.Urgent = true, true
		slices.Reverse(urgent.Names)
		if err := errors.Join(s.startAlert(urgent), s.startAlert(alertTo("ordinary", names))); err != nil {
			t.Fatal(err)
		}
		s.alerts.urgent += relay.Bucket(time.Hour) // other names have had its allowance
		s.present = "far"
		s.outbox.Reachable(s.Now, "far", true)
		if s.Wait(100 * time.Millisecond); names > 0 {
			s.Wait(20 * time.Second)
			s.sayItIsUp()
		}
		if items := s.items(); len(items) == 0 || shortBody(items[0]) != "urgent" || !items[0].Urgent || s.class != want {
			t.Errorf("behind it %d names, and %+v went in class %v", names, items, s.class)
		}
	}
}

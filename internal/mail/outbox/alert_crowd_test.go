package outbox

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// afterACrowd starts an alert to so many names that are off and then to far, while the alerts' places are taken.
func afterACrowd(t *testing.T, off int) {
	s := newScript(t)
	s.absent, s.present = true, "far"
	s.o.pending += maxLetters * 3 / 4
	a := alertTo("late", off)
	slices.Reverse(a.Names)
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	s.Wait(30 * time.Second)
	s.alertIs("late", fmt.Sprint(off, " unsent, 1 pending, 0 delivered, 0 failed"))
}

func TestLettersForNamesThatAreOffStopNoLaterAlert(t *testing.T) { afterACrowd(t, 100) }

func TestLettersForNamesThatAreOffDelayNoLongAlert(t *testing.T) {
	afterACrowd(t, mail.MaxAlertNames-1)
}

package alerts

import (
	"fmt"
	"testing"
	"time"
)

func (s *script) hasCancelled(want string) {
	s.Helper()
	var got []string
	list, err := s.alerts.Alerts(s.Now)
	for _, a := range list {
		if a.Cancelled {
			got = append(got, a.ID)
		}
	}
	if fmt.Sprint(got) != want {
		s.Fatalf("it has cancelled %v, %v, want %s", got, err, want)
	}
}

func TestACancelEndsTheRepeatsThatCameBeforeIt(t *testing.T) {
	s := newScript(t)
	s.ask("first", "safe?", "", time.Hour)
	s.ask("second", "safe?", "first", time.Hour)
	s.ask("third", "safe?", "first", time.Hour)
	s.ask("other", "water?", "first", time.Hour)
	s.cancelAlert("second")
	s.hasCancelled("[second]")
	s.cancelAlert("first")
	s.hasCancelled("[first second third]")
	s.ask("later", "safe?", "first", time.Hour)
	s.restart()
	s.Wait(time.Second)
	s.hasCancelled("[first second third]")
}

func TestAStartEndsARepeatThatTheCancelDidNotSee(t *testing.T) {
	s := newScript(t)
	s.ask("first", "safe?", "", time.Hour)
	s.ask("again", "safe?", "first", time.Hour)
	s.alerts.cancelAlert(s.Now, s.alerts.find("first"))
	s.Wait(time.Second)
	s.restart()
	s.Wait(time.Second)
	s.hasCancelled("[first again]")
}

func TestCancellingARollCallFreesTheRoomOfItsRepeats(t *testing.T) {
	s := newScript(t)
	s.ask("first", "safe?", "", time.Hour)
	for i := range maxAlerts - 1 {
		s.ask(fmt.Sprint(i), "safe?", "first", time.Hour)
	}
	if s.startAlert(alertTo("more", 0)) == nil {
		t.Fatal("it is not refused")
	}
	s.cancelAlert("first")
	s.alerts.Alert(s.Now, "first") // as an open page does
	s.starts(alertTo("more", 0))
}

func TestACancelLeavesACorrectedListAndItsRepeats(t *testing.T) {
	s := newScript(t)
	s.ask("wrong", "safe?", "", time.Hour)
	corrected := alertTo("corrected", 1)
	corrected.Key, corrected.Ask, corrected.Body = s.alerts.find("wrong").Key, []string{"Yes", "No"}, []byte("safe?")
	s.starts(corrected)
	s.ask("again", "safe?", "corrected", time.Hour)
	s.cancelAlert("wrong")
	s.restart()
	s.Wait(time.Second)
	s.hasCancelled("[wrong]")
}

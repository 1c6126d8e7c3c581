package alerts

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/wire"
)

func (s *script) starts(a *mail.Alert) {
	s.Helper()
	if err := s.startAlert(a); err != nil {
		s.Fatal(a.ID, err)
	}
}

func (s *script) ask(id, text, replyTo string, deadline time.Duration) {
	s.Helper()
	a := alertTo(id, 0)
	a.Ask, a.Body, a.ReplyTo, a.Deadline = []string{"Yes", "No"}, []byte(text), replyTo, deadline
	s.starts(a)
	s.takeAll()
}

func TestARollCallIsKeptWholeWhileAnyPartIsOpen(t *testing.T) {
	s := newScript(t)
	s.ask("over", "safe?", "", time.Minute)
	s.ask("first", "safe?", "bulletin-1", time.Minute)
	s.ask("again", "safe?", "first", time.Hour)
	s.ask("latest", "water?", "first", time.Minute)
	s.Wait(2 * time.Minute)
	for i := range maxAlerts {
		s.starts(alertTo(fmt.Sprint(i), 0))
		s.takeAll()
	}
	for id, want := range map[string]string{"over": "", "first": "first", "again": "first", "latest": "latest"} {
		if a, err := s.alerts.Alert(s.Now, id); a.RollCall != want {
			t.Errorf("%s is of the roll call %q, %v", id, a.RollCall, err)
		}
	}
}

func TestAnAlertIsRefusedIfOnlyAnOpenRollCallCouldMakeRoom(t *testing.T) {
	s := newScript(t)
	for i := range maxAlerts {
		s.ask(fmt.Sprint(i), "safe?", "", time.Hour)
	}
	if _, busy := errors.AsType[*mail.Busy](s.startAlert(alertTo("more", 0))); !busy {
		t.Fatal("it is not refused")
	}
	s.cancelAlert("0")
	s.starts(alertTo("more", 0))
}

func TestAFinishedAlertWhoseLettersCameFirstMakesRoom(t *testing.T) {
	s := newScript(t)
	s.absent, s.present, s.alerts.memory = true, "far", 500<<10
	s.starts(alertTo("first", 5000))
	s.takeAll()
	s.cancelAlert("first")
	s.present = ""
	s.starts(alertTo("second", 5000))
	s.Wait(followedFor)
	s.starts(alertTo("third", 5000))
}

func TestAForgottenAlertLeavesATraceForAWeek(t *testing.T) {
	s := newScript(t)
	s.Own.Size = 1 << 20
	for i := range newestAlerts + 1 {
		s.starts(alertTo(fmt.Sprint(i), 0))
		s.takeAll()
		s.Wait(time.Minute)
	}
	s.churn()
	s.restart()
	want := mail.AlertTrace{ID: "0", Digest: mail.AlertDigest([]byte("0"), func(yield func(wire.ID) bool) { yield(identity.Name("far").ID()) })}
	if got := s.alerts.Traces(s.Now); len(got) != 1 || got[0] != want || s.alerts.Traces(s.Now+traceLife) != nil {
		t.Error(got)
	}
}

func TestTheLatestRollCallOutlastsEveryEarlierOne(t *testing.T) {
	for _, deadline := range []time.Duration{time.Minute, time.Hour} { // the drill is followed, or cancelled
		s := newScript(t)
		s.ask("drill", "safe?", "", deadline)
		s.cancelAlert("drill")
		s.ask("real", "safe?", "", time.Minute)
		if s.Wait(2 * time.Minute); deadline == time.Minute {
			s.alerts.Alert(s.Now, "drill")
		}
		for i := range newestAlerts + 1 {
			s.starts(alertTo(fmt.Sprint(i), 0))
			s.takeAll()
		}
		if s.alerts.find("drill") == nil || s.alerts.find("real") == nil {
			t.Error("one is forgotten")
		}
		s.Wait(time.Hour)
		if s.starts(alertTo("last", 0)); len(s.alerts.Questions()) > 0 {
			t.Error("one is kept")
		}
	}
}

func TestACorrectionDoesNotMakeARollCallTheLatest(t *testing.T) {
	s, correction := newScript(t), alertTo("drill", 1)
	s.ask("drill", "drill", "", time.Hour)
	s.ask("real", "safe?", "", time.Minute)
	correction.ID, correction.Ask = "correction", []string{"Yes", "No"}
	s.starts(correction)
	s.Wait(2 * time.Minute)
	if s.crowdOut(); s.alerts.find("real") == nil {
		t.Error("the latest is forgotten before the drill")
	}
}

// crowdOut has the alerts forgotten that nothing needs.
func (s *script) crowdOut() {
	s.Wait(followedFor)
	for i := range newestAlerts + 1 {
		other := alertTo(fmt.Sprint(i), 0)
		other.Names[0] = "elsewhere"
		s.starts(other)
	}
}

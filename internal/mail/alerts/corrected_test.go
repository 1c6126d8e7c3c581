package alerts

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
)

func withoutLastName(a *mail.Alert) *mail.Alert {
	c := alertTo("corrected", len(a.Names)-2)
	c.Key, c.Body = a.Key, a.Body
	return c
}

func TestACorrectedListKeepsTheFirstOnesPlace(t *testing.T) {
	s, warning := newScript(t), alertTo("warning", 100)
	s.absent = true
	for _, a := range []*mail.Alert{alertTo("earlier", fewLetters), warning, alertTo("clear", 100), withoutLastName(warning)} {
		s.starts(a)
		s.Wait(time.Second)
	}
	s.cancelAlert("warning")
	s.restart()
	s.present = "far"
	s.Wait(time.Second)
	s.offer(1, 1, time.Hour)
	letterOf := func(id string) int {
		r, _ := s.alerts.find(id).find("far")
		return int(s.alerts.letterOf(r).Number().Place)
	}
	old, _ := s.alerts.Alert(s.Now, "warning")
	if names := old.Recipients.All(); letterOf("clear") < letterOf("corrected") || names[0].Reason == mail.Expired || names[100].Reason != mail.Expired {
		t.Error(letterOf("clear"), letterOf("corrected"), names[0], names[100])
	}
}

func TestACorrectedListIsRefusedIfItWouldSkipAName(t *testing.T) {
	s, first := newScript(t), alertTo("first", 3)
	first.Ask = []string{"Safe"}
	s.starts(first)
	s.cancelAlert("first")
	if err := s.startAlert(withoutLastName(first)); err != errHasFailed {
		t.Error(err)
	}
}

func TestAFullOutboxRefusesAnAlert(t *testing.T) {
	s := newScript(t)
	s.offer(10, 1, time.Hour)
	s.outbox.Memory = 10 << 10
	err := s.startAlert(alertTo("more", 0))
	if _, busy := errors.AsType[*mail.Busy](err); !busy {
		t.Error(err)
	}
}

func TestAStartHoldsNoForgottenAlertInMemory(t *testing.T) {
	s := newScript(t)
	s.starts(alertTo("old", 3))
	a := s.alerts.find("old")
	s.alerts.Replay(maillog.Record{Data: a.number.Append([]byte{kindAlertForgotten}, none)})
	if _, found := s.alerts.Shared(a.body); found || a.Body != nil || len(s.alerts.parts) > 0 {
		t.Error("its body or its names are held")
	}
}

func TestACorrectedListIsRefusedIfItLacksTheChoices(t *testing.T) {
	s, offer := newScript(t), mail.Offer{IdempotencyKey: "key", Body: []byte("safe?"), Deadline: time.Hour}
	plain := lists.New(offer, []identity.Name{"far", "near"})
	offer.Ask = []string{"Safe"}
	first, corrected := lists.New(offer, plain.Names[:1]), lists.New(offer, plain.Names)
	s.starts(&first)
	if err := s.startAlert(&plain); err != errOtherFields {
		t.Error(err)
	}
	s.starts(&corrected)
}

func TestAListKeepsItsPlaceThroughTwoCorrectionsAndManyLaterAlerts(t *testing.T) {
	s, warning := newScript(t), alertTo("warning", 100)
	s.absent = true
	second := withoutLastName(warning)
	third := withoutLastName(second)
	third.ID = "third"
	for _, a := range []*mail.Alert{alertTo("earlier", fewLetters), warning, alertTo("clear", 100), second} {
		s.starts(a)
		s.Wait(time.Second)
	}
	s.cancelAlert("warning")
	s.starts(third)
	s.cancelAlert(second.ID)
	for i := range newestAlerts + 1 {
		s.Wait(time.Minute)
		other := alertTo(fmt.Sprint(i), 0)
		other.Names[0] = "elsewhere"
		s.starts(other)
	}
	s.offer(1, 1, time.Hour)
	if s.letterToFar("clear").Number().Less(s.letterToFar("third").Number()) {
		t.Error("the all-clear comes first")
	}
}

func TestAForgottenAlertsFailedLetterRefusesAChangedListButNoRepeat(t *testing.T) {
	s, first := newScript(t), alertTo("first", 3)
	s.starts(first)
	s.cancelAlert("first")
	s.crowdOut()
	if err := s.startAlert(withoutLastName(first)); err != errHasFailed || s.alerts.find("first") != nil {
		t.Error(err)
	}
	s.starts(first)
}

func TestAListCannotBeCorrectedBackToACancelledOne(t *testing.T) {
	s, first := newScript(t), alertTo("first", 3)
	s.starts(first)
	s.starts(withoutLastName(first))
	s.starts(first)
	s.cancelAlert("first")
	if err := s.startAlert(first); err != errHasFailed {
		t.Error(err)
	}
}

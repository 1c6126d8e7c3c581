package alerts

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
)

// withoutItsFirstNames has an alert whose letters have outlived their names.
func withoutItsFirstNames(t *testing.T) (*script, *mail.Alert, mail.AlertState) {
	s := newScript(t)
	s.absent = true
	dark := func(dark bool) {
		for _, friend := range s.Friends {
			friend.Dark = dark
		}
	}
	dark(true)
	_, first := s.Own.Span(disk.Own)
	a := alertTo("evacuate", 20_000)
	a.Urgent = true
	answered := false
	for s.alerts.Start(s.Now, a, func(mail.AlertState, error) { answered = true }); !answered; {
		s.Wait(time.Second)
	}
	s.Own.Damage(func(_ string, i uint64) bool { return i == first })
	s.restart()
	dark(false)
	s.Wait(time.Minute)
	before, err := s.alerts.Alert(s.Now, a.ID)
	if err != nil || len(before.Recipients.All()) == len(a.Names) {
		t.Fatalf("it has %d names, %v", len(before.Recipients.All()), err)
	}
	return s, a, before
}

func TestACancelReachesTheLettersOfNamesThatWereLost(t *testing.T) {
	s, a, _ := withoutItsFirstNames(t)
	if s.cancelAlert(a.ID); s.status().Pending != 0 {
		t.Errorf("%d letters go on", s.status().Pending)
	}
}

func TestARepeatThatBringsNamesBackCallsNoneOfTheirLettersLost(t *testing.T) {
	s, a, _ := withoutItsFirstNames(t)
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	if _, err := s.outbox.Sent(s.Now, s.outbox.IDOf(s.alerts.list[0].offer(a.Names[1000]))); err != nil {
		t.Error(err)
	}
}

func TestAnAlertThatHasLostItsNamesIsFinishedByARepeat(t *testing.T) {
	s, a, before := withoutItsFirstNames(t)
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	s.restart()
	after, err := s.alerts.Alert(s.Now, a.ID)
	if err != nil || len(after.Recipients.All()) != len(a.Names) || after.Counts[mail.Failed] > 0 || after.Left >= before.Left {
		t.Errorf("it has %d names, %v, and %s left, %v", len(after.Recipients.All()), after.Counts, after.Left, err)
	}
}

func TestAnAlertCountsTheNamesThatItHasLost(t *testing.T) {
	if _, a, state := withoutItsFirstNames(t); state.Lost != len(a.Names)-len(state.Recipients.All()) {
		t.Error(state.Lost)
	}
}

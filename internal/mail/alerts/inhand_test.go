package alerts

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
)

func (s *script) HearOld(record maillog.Record) {
	s.outbox.HearOld(record)
	s.alerts.HearOld(record)
}

func TestAHalfOpenNodeStartsOnlyAnAlertWhoseKeyIsProvablyNew(t *testing.T) {
	s := newScript(t)
	s.absent = true
	for _, key := range []string{"drill", "water"} {
		if err := s.startAlert(alertTo(key, 0)); err != nil {
			t.Fatal(err)
		}
	}
	s.cancelAlert("drill")
	s.Wait(time.Second)
	s.Friends[2].Dark = true
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	if s.Wait(12 * time.Second); !s.Log.HalfOpen() {
		t.Fatal("it is not half open")
	}
	for key, want := range map[string]error{"drill": mail.ErrCatchingUp, "water": mail.ErrCatchingUp, "other": mail.ErrCatchingUp, s.Log.KeyStamp(): nil} {
		if err := s.startAlert(alertTo(key, 0)); !errors.Is(err, want) {
			t.Errorf("%s: %v", key, err)
		}
	}
}

// A search of each old list for each name of a new one would stall the node.
func TestAnOldAlertsNamesAreLookedUpByTheirIndex(t *testing.T) {
	s := newScript(t)
	s.absent = true
	alert := alertTo("water", 2*fewLetters)
	if err := s.startAlert(alert); err != nil {
		t.Fatal(err)
	}
	s.Wait(time.Second)
	s.Friends[2].Dark = true
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	s.Wait(12 * time.Second)
	last := alert.Names[len(alert.Names)-1]
	if !s.alerts.owedBeforeLoss(s.Now, last) {
		t.Fatal("nothing is owed")
	}
	for _, a := range s.alerts.old.byMark {
		a.byID = nil
	}
	if s.alerts.owedBeforeLoss(s.Now, last) {
		t.Error("the list was searched")
	}
}

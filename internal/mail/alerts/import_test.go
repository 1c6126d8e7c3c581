package alerts

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

// importPassed has an earlier release let a later alert pass, at one name. Sending the older one now would break the
// order, and dropping it breaks its deadline.
func importPassed(t *testing.T) *script {
	s := newScript(t)
	s.absent = true
	old := &mail.OldAlert{Alert: *alertTo("old", 3), Age: time.Minute}
	old.Saved = slices.Repeat([]mail.Outcome{{State: mail.Unsent}}, len(old.Names))
	later := &mail.OldAlert{Alert: *alertTo("later", 0), Saved: old.Saved[:1]}
	offer := (&alert{Alert: later.Alert}).offer(later.Names[0])
	offer.Deadline = later.Deadline
	if err := s.send(offer); err != nil {
		t.Fatal(err)
	}
	s.alerts.Import(s.Now, s.Now, old, func(error) {})
	s.alerts.Import(s.Now, s.Now, later, func(error) {})
	s.Wait(time.Minute)
	return s
}

func (s *script) bodiesOnceFarIsBack() (bodies []string) {
	s.present = "far"
	s.outbox.Reachable(s.Now, "far", true)
	for range 60 {
		s.Wait(time.Second)
		var letters []int
		for _, item := range s.items() {
			if letters, s.numbers = append(letters, len(s.numbers)), append(s.numbers, item.Number.Mark); item.Ask == letter.Take {
				bodies = append(bodies, shortBody(item))
			}
		}
		s.answer(letter.Report{Verdict: letter.Missing}, letters...)
	}
	return slices.Compact(bodies)
}

// The name lacks both letters, and would take whichever it is sent.
func TestAnOldAlertThatWasPassedDoesNotArriveLast(t *testing.T) {
	for restarts := range 2 {
		s := importPassed(t)
		for range restarts {
			s.restart()
		}
		if bodies := s.bodiesOnceFarIsBack(); !slices.Equal(bodies, []string{"later"}) {
			t.Errorf("after %d restarts it is sent %q", restarts, bodies)
		}
		s.Wait(time.Hour)
		s.alertIs("old", "0 unsent, 0 pending, 0 delivered, 4 failed")
	}
}

func TestAnOldAlertThatWasPassedFailsOnlyAtItsDeadline(t *testing.T) {
	importPassed(t).alertIs("old", "0 unsent, 4 pending, 0 delivered, 0 failed")
}

// cancelledBeforeTheUpgrade has an earlier release call far expired, and save it as unsent.
func cancelledBeforeTheUpgrade(t *testing.T, lostADisk bool, want mail.Reason) *script {
	s := newScript(t)
	if s.absent = true; lostADisk {
		s.offer(1, 1, time.Hour)
		s.Wait(time.Second)
		s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty"})
	}
	old := &mail.OldAlert{Alert: *alertTo("old", 0), Saved: []mail.Outcome{{State: mail.Unsent}}, Cancelled: true}
	s.alerts.Import(s.Now, s.Now, old, func(error) {})
	s.Wait(time.Minute)
	if got := s.alertIs("old", "0 unsent, 0 pending, 0 delivered, 1 failed").Recipients.All()[0].Reason; got != want {
		t.Errorf("far is %s", got)
	}
	return s
}

func TestTheUnsentNamesOfAnOldCancelledAlertStayExpired(t *testing.T) {
	cancelledBeforeTheUpgrade(t, false, mail.Expired)
}

func TestLimitEarlierReleasesAnOldAlertsUnsentNamesAreUnconfirmedAfterALossUntilTheyAnswer(t *testing.T) {
	s := cancelledBeforeTheUpgrade(t, true, mail.Unconfirmed)
	s.absent = false
	s.restart()
	s.Wait(time.Minute)
	items := slices.DeleteFunc(s.items(), func(item letter.Item) bool { return !item.Tag.Keyed() })
	if len(items) == 0 {
		t.Fatal("far is not asked")
	}
	for _, item := range items {
		if item.Ask == letter.Take {
			t.Fatal("far is sent the alert")
		}
	}
}

func TestAnOldAlertReachesANameThatLacksWhatPassedIt(t *testing.T) {
	knownissue.Expect(t, "An unfinished alert of version 0.3 can skip a name")
	if bodies := importPassed(t).bodiesOnceFarIsBack(); len(bodies) == 0 || bodies[0] != "old" {
		t.Errorf("it is sent %q", bodies)
	}
}

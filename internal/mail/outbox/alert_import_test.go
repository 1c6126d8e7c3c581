package outbox

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// importPassed has an earlier release let a later alert pass, at one name. Sending the older one now would break the
// order, and dropping it breaks its deadline.
func importPassed(t *testing.T) *script {
	s := newScript(t)
	s.absent = true
	old := &mail.OldAlert{Alert: *alertTo("old", 3), Age: time.Minute}
	old.Saved = slices.Repeat([]mail.Outcome{{State: mail.Unsent}}, len(old.Names))
	later := &mail.OldAlert{Alert: *alertTo("later", 0), Saved: old.Saved[:1]}
	if _, err := s.o.accept(s.Now, s.Now, (&alert{Alert: later.Alert}).offer(later.Names[0])); err != nil {
		t.Fatal(err)
	}
	s.o.ImportAlert(s.Now, s.Now, old, func(error) {})
	s.o.ImportAlert(s.Now, s.Now, later, func(error) {})
	s.Wait(time.Minute)
	return s
}

func TestAnOldAlertThatWasPassedDoesNotArriveLast(t *testing.T) {
	s := importPassed(t)
	for range 2 {
		if m := s.o.byKey[s.o.tagger.Tag((&alert{Alert: *alertTo("old", 3)}).offer(alertTo("later", 0).Names[0])).Key()]; !m.tooLate(none) {
			t.Error("its body may leave")
		}
		s.restart()
	}
}

func TestAnOldAlertThatWasPassedFailsOnlyAtItsDeadline(t *testing.T) {
	importPassed(t).alertIs("old", "0 unsent, 4 pending, 0 delivered, 0 failed")
}

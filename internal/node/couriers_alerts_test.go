package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// entrustsAlert returns the id of the clinic's letter, once h1 and h2 have that.
func (w *towns) entrustsAlert(a mail.Alert) (id string) {
	w.t.Helper()
	w.startAlert(a)
	w.within(resumption, "the alert's letter", func() bool {
		state, _ := w.alert(a.ID)
		id = state.Recipients.All()[0].ID
		return id != ""
	})
	w.wish(id)
	w.handsOver(id, "h1", "h2")
	return id
}

func TestCouriersHearThatAnAlertIsCancelled(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		id := w.entrustsAlert(urgentAlert("leave", 0))
		w.CutPower("h1")
		w.cancelAlert("leave")
		w.Run(2 * time.Second)
		if got := w.carriage(id).Couriers; !slices.Equal(got, []identity.Name{"h1"}) {
			w.t.Fatalf("it says that %v may still deliver it", got)
		}
		w.Start("h1")
		w.within(resumption, "h1 to hear", func() bool { return w.carriage(id).Couriers == nil })
		w.turnOf("clinic", 0)
		w.Run(resumption)
		w.reads(0)
	})
}

func TestCouriersGetTheDeadlineOfACorrectedList(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		first, corrected := urgentAlert("boil", 0), urgentAlert("boil", 1)
		first.Deadline, corrected.ID = time.Minute, "corrected"
		id := w.entrustsAlert(first)
		w.startAlert(corrected)
		w.handsOver(id, "h1", "h2")
		w.turnOf("clinic", 5*time.Minute)
		w.reads(resumption, "boil")
	})
}

func TestACorrectedListLeavesCouriersTheirPouch(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		first, corrected := urgentAlert("boil", 0), urgentAlert("boil", 1)
		first.Deadline, corrected.Deadline, corrected.ID = time.Hour, time.Hour, "corrected"
		id := w.entrustsAlert(first)
		w.startAlert(corrected)
		if got := w.carriage(id).Couriers; got != nil {
			w.t.Fatalf("it says that %v have the later deadline", got)
		}
		w.turnOf("clinic", time.Second)
		w.reads(resumption, "boil")
	})
}

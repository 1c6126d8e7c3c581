package node_test

import (
	"testing"
	"time"
)

// alertOutlivesItsLetter has h2 hold an alert, and only h1 its letter to the clinic. Home then loses its disk with h1's.
func (w *towns) alertOutlivesItsLetter(deadline time.Duration, meanwhile func()) {
	a := urgentAlert("flood", 140)
	a.Deadline = deadline
	w.startAlert(a)
	w.Kill("h2")
	w.clinicBecomes(resumption, a.ID, "unsent", "pending", "delivered")
	w.reads(resumption, "flood")
	w.each(w.Kill, "home", "h1")
	w.each(w.Wipe, "home", "h1")
	meanwhile()
	w.each(w.Start, "home", "h1", "h2")
	w.opens("home")
}

func (w *towns) loseClinicAndItsFriends() {
	w.each(w.Kill, "clinic", "c1", "c2")
	w.each(w.Wipe, "clinic", "c1", "c2")
	w.each(w.Start, "clinic", "c1", "c2")
}

func TestAnAlertIsNeitherRepeatedNorExpiredWhereBothEndsHaveLostItsLetter(t *testing.T) {
	t.Parallel()
	for _, deadline := range []time.Duration{time.Hour, 20 * time.Second} {
		w := twoTowns(t, 1, 2, 10_000)
		w.alertOutlivesItsLetter(deadline, w.loseClinicAndItsFriends)
		w.clinicBecomes(2*resumption, "flood", "closed", "unsent", "pending", "unconfirmed", "unknown")
		w.reads(resumption, "flood")
	}
}

func TestAnAlertInDoubtGoesOnToANameWhoseEraItKnew(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.loseClinicAndItsFriends()
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.startAlert(urgentAlert("flood", 400))
	w.each(w.Kill, "home", "h1")
	w.each(w.Wipe, "home", "h1")
	w.each(w.Start, "home", "h1")
	w.clinicBecomes(5*time.Minute, "flood", "closed", "unsent", "pending", "delivered")
}

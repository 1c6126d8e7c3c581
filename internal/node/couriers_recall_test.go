package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/mailbox"
)

func TestAFailedLetterWaitsForNoCourierThatNeverHadIt(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			w := &towns{t: t, Network: settled(t, 1, cable("home", "h1", ms, 1000), cable("home", "h2", ms, 1000), cable("home", "clinic", ms, 1000))}
			w.become(resumption, "delivered", w.write(0, "m0")...)
			w.CutPower("clinic")
			first := w.entrusts(byCourier("m1", 0))[0]
			w.CutPower("h1")
			offer := byCourier("m2", 0)
			offer.Deadline = time.Minute
			second := w.accept(offer).ID
			w.handsOver(second, "h2")
			w.CutPower("h2") // before it can hear of the failure
			if w.Run(2 * time.Minute); restarts {
				w.CutPower("home")
				w.Start("home")
			}
			w.Start("clinic")
			w.become(resumption, "delivered", first)
			w.Run(time.Minute)
			w.become(0, "unconfirmed", second)
			w.Start("h2")
			w.become(resumption, "expired", second)
		})
	}
}

// The name has passed on and home has no date, so the clinic cannot tell whom the letters are for.
func TestRefusedLettersOfOnePouchDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.CutPower("home")
	w.StepClock("home", -40*365*24*time.Hour)
	w.Start("home")
	w.opens("home")
	w.adds(firstAna, nil)
	w.changesPeople(func(all mailbox.People, now time.Duration, done func(error)) { all.Remove(now, firstAna, done) })
	w.adds(secondAna, nil)
	w.become(resumption, "delivered", w.write(0, "m0")...)
	w.CutPower("clinic")
	first, second := dueIn(byCourier("m1", 0), 24*time.Hour), dueIn(byCourier("m2", 0), 24*time.Hour)
	first.Person, second.Person = "ana", "ana"
	ids := w.entrusts(first, second)
	w.turnOf("clinic", time.Minute)
	w.Run(resumption)
	w.Start("home")
	w.become(resumption, "expired", ids...)
	w.getsJust(secondAna)
}

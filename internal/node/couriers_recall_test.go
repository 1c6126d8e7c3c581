package node_test

import (
	"testing"
	"time"
)

func TestAFailedLetterWaitsForNoCourierThatNeverHadIt(t *testing.T) {
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			clinicIsOff(t, func(w *towns) {
				first := w.entrusts(byCourier("m1", 0))[0]
				w.Run(time.Minute)
				w.CutPower("h1")
				offer := byCourier("m2", 0)
				offer.Deadline = time.Minute
				second := w.accept(offer).ID
				w.handsOver(second, "h2")
				if w.Run(2 * time.Minute); restarts {
					w.CutPower("home")
					w.Start("home")
				}
				w.Start("clinic")
				w.become(resumption, "delivered", first)
				w.become(resumption, "expired", second)
			})
		})
	}
}

package api

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func TestAnAlertsDeadlineMovesWithAStepOfTheClock(t *testing.T) {
	for _, step := range []time.Duration{0, 2 * time.Hour, -2 * time.Hour} {
		for _, left := range []time.Duration{59 * time.Minute, -time.Minute} {
			began := time.Now().Add(left - time.Hour - step)
			a := alertJSON(mail.AlertState{Alert: mail.Alert{At: began, Deadline: time.Hour}, Left: left})
			if time.Now().Before(a.Until) != (left > 0) || step == 0 && !a.At.Equal(began) {
				t.Errorf("with %s left and a step of %s, it is from %s until %s", left, step, a.At, a.Until)
			}
		}
	}
}

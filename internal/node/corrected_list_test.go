package node_test

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestAnOldLossLetsNoCorrectedListSkipAName(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.lose("home", w.Wipe)
	w.clinicGoesOff()
	w.startAlert(urgentAlert("flood", 1))
	w.cancelAlert("flood")
	refusesCorrection(t, w)
}

func TestAWholeCatchUpLetsNoCorrectedListSkipAName(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.clinicGoesOff()
	w.startAlert(urgentAlert("flood", 1))
	w.cancelAlert("flood")
	w.lose("home", w.Wipe)
	refusesCorrection(t, w)
}

func TestALostAlertCanBeStartedAgainThoughItsLetterHasFailed(t *testing.T) {
	t.Parallel()
	w, a := alertLostWithoutItsLetters(t)
	w.Run(a.Deadline)
	w.startAlert(a)
}

func refusesCorrection(t *testing.T, w *towns) {
	right := urgentAlert("flood", 0)
	right.ID = "right"
	var answer error
	w.Do("home", func(n *node.Node, now time.Duration) {
		n.StartAlert(now, right, func(_ mail.AlertState, err error) { answer = err })
	})
	if w.Run(resumption); !errors.Is(answer, mail.ErrKeyReused) {
		t.Errorf("a list whose name has failed gets %v", answer)
	}
}

package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// loseAllAndWrite has home lose its disk with that of its only friend, and write as it opens with its clock that far off.
func (w *towns) loseAllAndWrite(step time.Duration, label string) {
	w.t.Helper()
	w.each(w.Kill, "home", "h1")
	w.each(w.Wipe, "home", "h1")
	w.StepClock("home", step)
	w.each(w.Start, "home", "h1")
	w.opens("home")
	w.become(resumption, "delivered", w.write(0, label)...)
}

func TestASlowClockAfterATotalLossMakesNoNewLetterUnknown(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-24 * time.Hour, -50 * 365 * 24 * time.Hour} {
		w := twoTowns(t, 1, 1, 10_000)
		w.IgnoreOutcomes("home")
		w.lose("home", w.Wipe)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.loseAllAndWrite(step, "m2")
	}
}

func TestNewKeysOutliveTotalLossesToo(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.restart("home", func(name identity.Name) { announce(t, w.Network, "h1", w.Replace(name)) })
	w.IgnoreOutcomes("home")
	w.opens("home")
	for _, label := range labels("m", 1, 6) {
		w.Run(resumption)
		w.loseAllAndWrite(0, label)
	}
}

// Terms go by whole seconds, so it tries each part of one.
func TestASlowClockAfterASecondTotalLossMakesNoNewLetterUnknown(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-24 * time.Hour, -50 * 365 * 24 * time.Hour} {
		for phase := time.Duration(0); phase < time.Second; phase += 100 * ms {
			w := twoTowns(t, 1, 1, 10_000)
			w.IgnoreOutcomes("home")
			w.Run(phase)
			for i, step := range []time.Duration{0, step, 0} {
				w.loseAllAndWrite(step, labels("m", 1, 3)[i])
			}
		}
	}
}

func TestALetterThatSlowClocksHaveNumberedTooLowIsNotUnknown(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("home")
	w.loseAllAndWrite(0, "m1")
	w.each(w.Kill, "home", "h1")
	w.each(w.Wipe, "home", "h1")
	w.each(func(name identity.Name) { w.StepClock(name, -24*time.Hour) }, "home", "h1")
	w.each(w.Start, "home", "h1")
	w.opens("home")
	ids := w.write(0, "m2")
	if w.Run(resumption); w.state(ids[0]) != "expired" && w.state(ids[0]) != "delivered" {
		t.Errorf("a letter that never left is %s", w.state(ids[0]))
	}
	w.become(resumption, "delivered", w.write(0, "m3")...)
}

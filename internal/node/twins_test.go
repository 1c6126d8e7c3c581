package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// repeatWithoutTheFirstTry has home accept a keyed letter alone, and again as it runs without that disk.
func (w *towns) repeatWithoutTheFirstTry() (id string) {
	w.IgnoreOutcomes("home")
	w.each(w.Kill, "h1", "clinic")
	w.Run(resumption)
	w.accept(keyed("clinic", "m1", 0))
	w.lose("home", w.Snapshot, w.Wipe, func(identity.Name) { w.Start("h1") })
	return w.accept(keyed("clinic", "m1", 0)).ID
}

func TestTheCancelOfARepeatHoldsWhenItsFirstTryTurnsUp(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	id := w.repeatWithoutTheFirstTry()
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, id, func(mail.Outcome, error) {}) })
	w.Run(resumption)
	w.restart("home", w.Rollback)
	for end := w.Now() + 3*time.Second; w.Now() < end; w.Run(ms / 4) {
		if w.state(id) == "pending" {
			t.Fatal("it is pending again")
		}
	}
	w.Start("clinic")
	w.become(resumption, "expired", id)
}

func TestARepeatThatLeftIsNotTakenAgainWhenItsFirstTryTurnsUp(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	id := w.repeatWithoutTheFirstTry()
	w.Start("clinic")
	for w.Node("home").Status().Mail.Pieces == 0 {
		w.Run(ms / 10)
	}
	w.deafen(1)
	w.Run(2 * ms)
	w.Kill("home")
	w.reads(resumption, "m1")
	w.Kill("clinic")
	w.loseClinicsTown(1)
	w.apart(1, w.Restore)
	w.Rollback("home")
	w.Start("home")
	w.become(resumption, "unknown", id)
}

func TestAKeyWhoseFirstTryItsSenderHasLostArrivesOnce(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("home")
	w.become(resumption, "delivered", w.accept(keyed("clinic", "m1", 0)).ID)
	w.reads(resumption, "m1")
	w.loseAllAndWrite(0, "m2")
	w.become(resumption, "delivered", w.accept(keyed("clinic", "m1", 0)).ID)
	w.become(resumption, "delivered", w.write(0, "m3")...)
	w.reads(resumption, "m1", "m2", "m3")
}

func TestARepeatDoesNotFailEarlyBecauseItsFirstTryHasTurnedUp(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.Cut("home", "h1")
	w.Send("home", keyed("clinic", "m1", 0)) // it waits for that friend, and gets no answer
	w.Run(100 * ms)
	w.lose("home", w.Snapshot, w.Wipe, func(identity.Name) { w.Restore("home", "h1") })
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.lose("home", w.Rollback)
	w.become(resumption, "delivered", w.accept(keyed("clinic", "m1", 0)).ID)
}

// repeatBehindALaterLetter has home lose a keyed letter, deliver m2, and accept the key again while the clinic is off.
func (w *towns) repeatBehindALaterLetter() (id string) {
	w.Kill("h1")
	w.Send("home", keyed("clinic", "m1", 0)) // it waits for that friend, and gets no answer
	w.Run(100 * ms)
	w.lose("home", w.Snapshot, w.Wipe, func(identity.Name) { w.Start("h1") })
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.Kill("clinic")
	return w.accept(keyed("clinic", "m1", 0)).ID
}

func TestARepeatKeepsItsPlaceWhenAFirstTryThatWasPassedTurnsUp(t *testing.T) {
	t.Parallel()
	for restarts := range 2 {
		w := twoTowns(t, 1, 1, 10_000)
		ids := []string{w.repeatBehindALaterLetter()}
		ids = append(ids, w.write(0, "m3")...)
		w.lose("home", w.Rollback)
		for range restarts {
			w.restart("home")
		}
		w.Start("clinic")
		w.become(resumption, "delivered", ids...)
		w.reads(resumption, "m2", "m1", "m3")
	}
}

func TestARepeatKeepsItsDeadlineWhenAnOverdueFirstTryTurnsUp(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.each(w.Kill, "h1", "clinic")
	w.Run(resumption)
	first := keyed("clinic", "m1", 0)
	first.Deadline = time.Minute
	w.accept(first)
	w.lose("home", w.Snapshot, w.Wipe, func(identity.Name) { w.Start("h1") })
	id := w.accept(keyed("clinic", "m1", 0)).ID
	w.Run(2 * time.Minute)
	w.lose("home", w.Rollback)
	w.trimAndRestart()
	w.Start("clinic")
	w.become(resumption, "delivered", id)
}

func TestARepeatOfALetterThatWasUnknownOutlastsATrim(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.each(w.Kill, "h1", "clinic")
	w.Run(resumption)
	id := w.accept(keyed("clinic", "m1", 0)).ID
	w.lose("home", w.Snapshot, w.Wipe, func(identity.Name) { w.Start("h1") })
	w.become(resumption, mail.ErrMayBeLost.Error(), id)
	w.accept(keyed("clinic", "m1", 0))
	w.lose("home", w.Rollback)
	w.trimAndRestart()
	w.Start("clinic")
	w.become(resumption, "delivered", id)
}

// trimAndRestart has so much other mail leave home that its log is trimmed.
func (w *towns) trimAndRestart() {
	for range 20 {
		w.become(resumption, "delivered", w.accept(labelled("h1", "filler", mail.MaxBody)).ID)
	}
	w.lose("home")
}

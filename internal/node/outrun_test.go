package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// outrun has home accept m1 alone, deliver m2 without that disk, and then find m1 again.
func outrun(t *testing.T, deadline time.Duration) (w *towns, id string) {
	return missWhile(t, deadline, func(w *towns) {
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.reads(resumption, "m2")
	})
}

// missWhile has home accept m1 alone, and run without that disk for a while.
func missWhile(t *testing.T, deadline time.Duration, meanwhile func(*towns)) (w *towns, id string) {
	w = twoTowns(t, 1, 1, 10_000)
	w.Cut("home", "h1")
	w.Run(resumption)
	offer := keyed("clinic", "m1", 0)
	offer.Deadline = deadline
	id = w.accept(offer).ID
	w.lose("home", w.Snapshot, w.Wipe, func(identity.Name) { w.Restore("home", "h1") })
	meanwhile(w)
	w.lose("home", w.Rollback)
	w.Run(resumption)
	return w, id
}

func TestALateLetterThatALaterOneHasPassedExpiresAtItsDeadline(t *testing.T) {
	t.Parallel()
	for restarts := range 2 {
		w, id := outrun(t, 10*time.Minute)
		for range restarts {
			w.lose("home")
		}
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.Run(10*time.Minute - w.Now())
		w.become(0, "pending", id)
		w.become(2*resumption, "expired", id)
		w.reads(resumption, "m2", "m3")
	}
}

func TestAnOutrunLetterCanBeCancelled(t *testing.T) {
	t.Parallel()
	w, id := outrun(t, time.Hour)
	w.expireOnlyIfCancelled(time.Second, id)
}

// expireOnlyIfCancelled is for letters that are outrun, and far from their deadlines.
func (w *towns) expireOnlyIfCancelled(limit time.Duration, ids ...string) {
	w.t.Helper()
	w.Run(resumption)
	w.become(0, "pending", ids...)
	for _, id := range ids {
		w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, id, func(mail.Outcome, error) {}) })
	}
	w.become(limit, "expired", ids...)
}

func TestAnOutrunLetterGoesOnceIfItsKeyIsRepeated(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*towns){
		"at once":           func(*towns) {},
		"after a restart":   func(w *towns) { w.lose("home") },
		"after a lost disk": func(w *towns) { w.covered("home"); w.lose("home", w.Wipe) },
	} {
		t.Run(name, func(t *testing.T) {
			w, id := outrun(t, time.Hour)
			then(w)
			w.Kill("clinic")
			w.write(0, "m3")
			w.accept(keyed("clinic", "m1", 0))
			last := w.write(0, "m4")[0]
			w.accept(keyed("clinic", "m1", 0))
			then(w)
			w.Start("clinic")
			w.become(resumption, "delivered", id, last)
			then(w)
			w.become(resumption, "delivered", id)
			w.reads(resumption, "m2", "m3", "m1", "m4")
		})
	}
}

func TestAnOutrunLetterIsNotSentWhenItsDestinationLosesItsLast(t *testing.T) {
	t.Parallel()
	w, id := outrun(t, time.Hour)
	w.each(w.Kill, "home", "clinic")
	w.loseClinicsTown(1)
	w.Start("home")
	w.Run(resumption)
	w.become(resumption, "delivered", w.write(0, "m3")...)
	w.reads(resumption, "m2", "m3")
	w.become(0, "pending", id)
}

// Until the disk was back, this was the same as one that is gone for good. So m2 had to go.
func TestLimitALostPlaceAnOutrunLetterFailsAtItsDeadline(t *testing.T) {
	t.Parallel()
	w, id := outrun(t, 10*time.Minute)
	w.Run(2 * resumption)
	w.become(0, "pending", id)
	w.become(10*time.Minute, "expired", id)
	w.reads(0, "m2")
}

// The destination has then been told to forget all earlier letters, though its last is below them.
func TestALateLetterWaitsIfALaterOneHasOnlyExpired(t *testing.T) {
	t.Parallel()
	w, id := missWhile(t, time.Hour, func(w *towns) {
		w.Kill("clinic")
		offer := keyed("clinic", "m2", 0)
		offer.Deadline = time.Second
		later := w.accept(offer).ID
		w.Run(2 * time.Second)
		w.Start("clinic")
		w.become(resumption, "expired", later)
	})
	w.become(0, "pending", id)
	w.accept(keyed("clinic", "m1", 0))
	w.become(resumption, "delivered", id)
	w.reads(resumption, "m1")
}

package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// shownFailed reports whether any way of asking says so of home's first letter, or of its alert.
func (w *towns) shownFailed() (failed bool) {
	w.Do("home", func(n *node.Node, now time.Duration) {
		outcomes, _, _ := n.Outcomes(now, "", 10)
		waiting, _, _ := n.Outbox(now, "", 1)
		failed = len(outcomes) > 0 || len(waiting) > 0 && waiting[0].State == mail.Failed
	})
	a, _ := w.alert("m1")
	return failed || a.Cancelled || a.Counts[mail.Failed] > 0
}

// holdUpCopies has home log a large letter at once, by asking for it. Its copy then takes the link.
func (w *towns) holdUpCopies(large mail.Offer) {
	large.IdempotencyKey = "large"
	w.Send("home", large)
	w.Do("home", func(n *node.Node, now time.Duration) {
		id, _ := n.IDOf(now, large)
		if _, err := n.Sent(now, id); err != nil {
			w.t.Error(err)
		}
	})
}

func TestACancelOutlivesALostDiskFromTheMomentThatItShows(t *testing.T) {
	t.Parallel()
	for _, alert := range []bool{false, true} {
		for _, restart := range []bool{false, true} {
			w, id := twoTowns(t, 1, 1, 32), ""
			if w.Kill("clinic"); alert {
				w.startAlert(mail.Alert{ID: "m1", Key: "m1", Body: []byte("m1"), Deadline: time.Hour, Names: []identity.Name{"clinic"}})
			} else {
				id = w.write(0, "m1")[0]
			}
			w.covered("home")
			w.holdUpCopies(labelled("clinic", "m2", 20_000))
			w.Run(100 * ms)
			w.Do("home", func(n *node.Node, now time.Duration) {
				if alert {
					n.CancelAlert(now, "m1", func(mail.AlertState, error) {})
				} else {
					n.Cancel(now, id, func(mail.Outcome, error) {})
				}
			})
			if w.Run(100 * ms); restart {
				w.restart("home")
			}
			w.within(resumption, "the cancel to show", w.shownFailed)
			w.lose("home", w.Wipe)
			w.Start("clinic")
			(&reader{towns: w}).gets("m2")
		}
	}
}

func TestADeadlineShowsOnTimeWhileACancelWaitsForItsCopy(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 32)
	w.Kill("clinic")
	ids := []string{w.write(0, "m1")[0], w.accept(due("clinic", "m2", 3*time.Second)).ID, w.accept(due("clinic", "m3", 3*time.Second)).ID}
	w.holdUpCopies(labelled("clinic", "m4", mail.MaxBody))
	for _, id := range ids[:2] {
		w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, id, func(mail.Outcome, error) {}) })
	}
	w.become(4*time.Second, "unconfirmed", ids[1:]...)
	w.become(0, "pending", ids[0])
}

func TestACancelSaysWhetherItsLetterHadLeft(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	neverLeft := func(id string) (answer bool) {
		answered := false
		w.Do("home", func(n *node.Node, now time.Duration) {
			n.Cancel(now, id, func(o mail.Outcome, err error) {
				answer, answered = o.NeverLeft, err == nil && o.Reason == mail.Unconfirmed
			})
		})
		w.within(resumption, "it to be unconfirmed", func() bool { return answered })
		return answer
	}
	mistyped, left := w.accept(labelled("clinik", "m1", 0)).ID, w.leaves("m2")[0]
	w.Kill("clinic")
	for range 2 {
		if !neverLeft(mistyped) || neverLeft(left) {
			t.Error("it confuses a letter that has left with one that has not")
		}
		w.lose("home")
	}
	if w.lose("home", w.Wipe, func(identity.Name) { w.restart("h1") }); neverLeft(mistyped) {
		t.Error("it is sure after a blind catch-up")
	}
}

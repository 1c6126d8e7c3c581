package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// stopUnsent has a letter fail while the clinic is off. Its refusal then waits for c2, which is dead.
func (w *towns) stopUnsent() (id string) {
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.each(w.Kill, "clinic", "c2")
	id = w.accept(due("clinic", "m2", time.Second)).ID
	w.Run(2 * time.Second)
	w.Start("clinic")
	w.Run(resumption)
	w.become(0, "unconfirmed", id)
	return id
}

func (w *towns) loseClinicAndGiveUp(friend identity.Name) {
	w.restart("clinic", w.Wipe)
	w.Run(5 * time.Second)
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		if err := n.GiveUp(now, friend); err != nil {
			w.t.Error(err)
		}
	})
	w.opens("clinic")
}

func TestALetterThatNeverLeftExpiresThoughItsRefusalIsOfAnEarlierEra(t *testing.T) {
	t.Parallel()
	for _, forgotten := range []bool{false, true} {
		w := twoTowns(t, 1, 2, 10_000)
		id := w.stopUnsent()
		if forgotten { // only its sender has the refusal then
			w.become(resumption, "delivered", w.write(0, "m3")...)
		}
		w.loseClinicAndGiveUp("c2")
		w.become(resumption, "expired", id)
	}
}

func TestALetterThatLeftIsUnknownIfItsRefusalIsOfAnEarlierEra(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("c2")
	w.Run(resumption)
	ids := w.leaves("m1")
	w.Kill("clinic")
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, ids[0], func(mail.Outcome, error) {}) })
	w.Run(resumption)
	w.Start("clinic")
	w.Run(resumption)
	w.become(0, "unconfirmed", ids...)
	w.loseClinicAndGiveUp("c2")
	w.become(resumption, "unknown", ids...)
}

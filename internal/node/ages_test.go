package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/node"
)

func TestAnAgeCountsTheTimeOnTheWayToANodeThatRestarts(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.Run(resumption)
	w.leaves("m1")
	accepted := w.Now()
	w.each(w.Pause, "home", "c1")
	w.Kill("clinic")
	w.Run(3 * time.Second)
	w.Start("clinic")
	w.Resume("c1")
	w.Run(3 * time.Second)
	w.Resume("home")
	w.wantAge(1, accepted)
}

// wantAge is about the last of so many letters.
func (w *towns) wantAge(letters int, accepted time.Duration) {
	w.t.Helper()
	w.Run(resumption)
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		messages, _, err := n.Inbox(now, "", letters)
		if err != nil || len(messages) != letters {
			w.t.Fatal(messages, err)
		}
		if got, age := messages[letters-1].Age, w.Now()-accepted; (got - age).Abs() > 2*time.Second {
			w.t.Errorf("its age is given as %s, and is %s", got, age)
		}
	})
}

// heldUpTwice has a letter's question wait on its way, and then the letter.
func (w *towns) heldUpTwice() (accepted time.Duration) {
	return w.heldUpAfter(func() { w.Pause("c1"); w.write(0, "late") })
}

// heldUpAfter holds up what is under way once a letter has been offered, and then the letter.
func (w *towns) heldUpAfter(offer func()) (accepted time.Duration) {
	holdUp := func() {
		w.each(w.Pause, "home", "c1")
		w.Run(3 * time.Second)
		w.Resume("c1")
		w.Run(100 * ms)
		w.Resume("home")
	}
	accepted, before := w.Now(), w.Node("home").Status().Mail.Pieces
	offer()
	holdUp()
	for w.Node("home").Status().Mail.Pieces == before && w.Now() < accepted+resumption {
		w.Run(ms / 10)
	}
	holdUp()
	return accepted
}

func TestAnAgeCountsTheTimeOnTheWayAfterAQuestionWasHeldUp(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.wantAge(2, w.heldUpTwice())
}

package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/node"
)

// An erasure takes the bodies of settled letters off the disk. Every copy of the outcome is then lost, but not the letter.
func TestAPurgedLetterWhoseOutcomeIsLostDoesNotFailBeforeItsDeadline(t *testing.T) {
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	ids := w.write(0, "m1")
	w.covered("home")
	_, afterLetter := w.Disk("home").Span(disk.Own)
	w.Start("clinic")
	w.become(resumption, "delivered", ids...)
	w.Do("home", func(n *node.Node, now time.Duration) {
		n.People().Add(now, firstAna, func(error) {})
		n.People().Remove(now, firstAna, func(error) {})
	})
	w.Run(resumption)
	w.each(w.Kill, "home", "h1", "clinic")
	w.Wipe("h1")
	w.Damage("home", func(log string, index uint64) bool { return log == disk.Own && index >= afterLetter })
	w.each(w.Start, "home", "h1")
	w.opens("home")
	w.Run(time.Second)
	if state := w.state(ids[0]); state != "delivered" {
		t.Error("it is", state)
	}
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

func TestRunsAreInOrderThroughRestartsAndCatchUps(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	keep := func(identity.Name) {}
	for _, disk := range []func(identity.Name){keep, w.Wipe, keep, w.Wipe, keep, keep} {
		w.become(resumption, "delivered", w.write(0, "m")...)
		w.covered("clinic")
		w.restart("clinic", disk)
		w.opens("clinic")
	}
	var order [][]uint64
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		messages, _, _ := n.Inbox(now, "", 64)
		for _, m := range messages {
			if term, known := n.TermOfRun(m.Place.Run); known {
				order = append(order, []uint64{term, m.Place.Number})
			}
		}
		if _, known := n.TermOfRun(7); known {
			t.Error("it knows a run that it never had")
		}
	})
	if len(order) != 6 || !slices.IsSortedFunc(order, slices.Compare) {
		t.Error(order)
	}
}

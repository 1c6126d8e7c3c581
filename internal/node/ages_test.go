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
	w.Run(resumption)
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		messages, _, err := n.Inbox(now, "", 1)
		if err != nil || len(messages) != 1 {
			t.Fatal(messages, err)
		}
		if age := w.Now() - accepted; messages[0].Age < age-2*time.Second {
			t.Errorf("its age is given as %s, and is %s", messages[0].Age, age)
		}
	})
}

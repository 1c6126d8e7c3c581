package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestALetterThatWasCalledUnknownDoesNotLeaveWhenItsDiskIsMounted(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("home")
	w.each(w.Kill, "h1", "clinic")
	w.Run(resumption)
	ids := w.write(0, "asked about", "cancelled", "left alone")
	ids = append(ids, w.accept(keyed("clinic", "keyed", 0)).ID, w.accept(keyed("clinic", "repeated", 0)).ID)
	w.lose("home", w.Snapshot, w.Wipe, func(identity.Name) { w.Start("h1") })
	for _, id := range []string{ids[0], ids[3], ids[4]} {
		w.become(0, mail.ErrMayBeLost.Error(), id)
	}
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, ids[1], func(mail.Outcome, error) {}) })
	w.accept(keyed("clinic", "repeated", 0))
	w.Run(resumption)
	w.lose("home", w.Rollback)
	w.Start("clinic")
	if state := w.state(ids[0]); state == "pending" {
		t.Errorf("it is %s again", state)
	}
	w.become(time.Second, "unknown", ids[0], ids[1], ids[3])
	w.become(resumption, "delivered", ids[2], ids[4])
	w.reads(resumption, "left alone", "repeated")
}

package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestALetterFailsInItsCancelledAlertNoSoonerThanByID(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 200*ms; delay += 20 * ms {
		w := twoTowns(t, 1, 1, 10_000)
		w.startAlert(urgentAlert("flood", 0))
		w.Run(delay)
		answered := false
		w.Do("home", func(n *node.Node, now time.Duration) {
			n.CancelAlert(now, "flood", func(mail.AlertState, error) { answered = true })
		})
		for !answered {
			w.Run(ms / 2)
			w.Do("home", func(n *node.Node, now time.Duration) {
				a, _ := n.Alert(now, "flood")
				r := a.Recipients.All()[0]
				if own, err := n.Sent(now, r.ID); r.ID != "" && own.State != r.State || answered && r.State == mail.Pending {
					t.Fatalf("cancelled after %v, it is %s in its alert, and %s by id: %v", delay, r.State, own.State, err)
				}
			})
		}
	}
}

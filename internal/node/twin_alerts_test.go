package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// firstTryTurnsUp has home accept an ordinary alert alone, start it again as urgent without that disk, and then find it.
func firstTryTurnsUp(t *testing.T, deadline time.Duration, cancel bool) *towns {
	w, a := twoTowns(t, 1, 1, 10_000), urgentAlert("boil water", 0)
	w.each(w.Kill, "h1", "clinic")
	w.Run(resumption)
	first := a
	first.Urgent, first.Deadline = false, deadline
	w.startAlert(first)
	if w.Run(5 * time.Second); cancel {
		w.cancelAlert(a.ID)
	}
	w.Snapshot("home")
	w.Start("h1")
	w.lose("home", w.Wipe)
	w.startAlert(a)
	w.Run(2 * time.Second)
	w.lose("home", w.Rollback)
	return w
}

func TestAnAlertThatWasStartedAgainKeepsItsTermsWhenItsFirstTryTurnsUp(t *testing.T) {
	t.Parallel()
	for _, deadline := range []time.Duration{3 * time.Second, 10 * time.Minute, 2 * time.Hour} {
		for restarts := range 2 {
			t.Run(fmt.Sprint(deadline, " ", restarts), func(t *testing.T) {
				w := firstTryTurnsUp(t, deadline, false)
				for range restarts {
					w.Run(time.Second)
					w.lose("home")
				}
				w.Start("clinic")
				w.clinicBecomes(2*resumption, "boil water", "closed", "pending", "delivered")
				a, _ := w.alert("boil water")
				w.Do("clinic", func(n *node.Node, now time.Duration) {
					if got, _, err := n.Inbox(now, "", 3); len(got) != 1 || !got[0].Urgent || !a.Urgent {
						t.Errorf("the alert's urgency is %t, and the clinic has %+v, %v", a.Urgent, got, err)
					}
				})
			})
		}
	}
}

func TestAFirstTryThatTurnsUpKeepsItsCancel(t *testing.T) {
	t.Parallel()
	w := firstTryTurnsUp(t, 10*time.Minute, true)
	w.Start("clinic")
	w.clinicBecomes(2*resumption, "boil water", "closed", "unconfirmed", "expired")
	w.reads(0)
}

func TestTheCancelOfALetterThatBothTriesHadOutlastsARestart(t *testing.T) {
	t.Parallel()
	w := firstTryTurnsUp(t, 10*time.Minute, false)
	w.clinicBecomes(resumption, "boil water", "closed", "pending")
	a, _ := w.alert("boil water")
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, a.Recipients[0].ID, func(mail.Outcome, error) {}) })
	w.Run(time.Second)
	w.lose("home")
	w.Start("clinic")
	w.clinicBecomes(2*resumption, "boil water", "closed", "unconfirmed", "expired")
	w.reads(0)
}

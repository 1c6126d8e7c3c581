package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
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
	w.Do("home", func(n *node.Node, now time.Duration) {
		n.Cancel(now, a.Recipients.All()[0].ID, func(mail.Outcome, error) {})
	})
	w.Run(time.Second)
	w.lose("home")
	w.Start("clinic")
	w.clinicBecomes(2*resumption, "boil water", "closed", "unconfirmed", "expired")
	w.reads(0)
}

// The first try is on a disk that is away while the second ends, and a query has the clinic expire.
func TestANameThatExpiredByAQueryDoesNotGetAFirstTryThatTurnsUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, second := range []string{"sorted", "corrected", "short", "short, and the first cancelled", "corrected, and then a third"} {
		for _, hadLetter := range []bool{false, true} {
			t.Run(fmt.Sprint(second, " ", hadLetter), func(t *testing.T) {
				w, first := twoTowns(t, 1, 1, 10_000), urgentAlert("storm", crowd)
				again := first
				again.Names = slices.Clone(first.Names)
				if hadLetter {
					first.Names = slices.Clone(first.Names)
					slices.Reverse(first.Names)
				}
				w.clinicGoesOff()
				w.Kill("h1")
				w.Run(resumption)
				w.startAlert(first)
				if w.Run(2 * time.Second); second == "short, and the first cancelled" {
					w.cancelAlert(first.ID)
				}
				w.Snapshot("home")
				w.Kill("home")
				w.Wipe("home")
				w.each(w.Start, "h1", "home")
				w.opens("home")
				switch second {
				case "sorted":
					again.ID, again.Names[0], again.Names[1] = "again", again.Names[1], again.Names[0]
				case "corrected", "corrected, and then a third":
					again.ID, again.Names[0] = "again", "another"
				default:
					again.Deadline = 3 * time.Second
				}
				if w.startUnsent(again); again.ID != first.ID {
					w.cancelAlert(again.ID)
				}
				w.Run(3 * time.Second)
				w.Start("clinic")
				w.clinicBecomes(time.Minute, again.ID, "unsent", "unconfirmed", "expired")
				var want []string
				if second == "corrected, and then a third" {
					third := urgentAlert("storm", 0)
					third.ID, want = "third", []string{"storm"}
					w.Kill("clinic")
					w.startAlert(third)
				}
				for _, how := range []func(identity.Name){w.Rollback, func(identity.Name) {}, w.Wipe} {
					w.Run(2 * time.Second)
					w.lose("home", how)
					w.clinicBecomes(resumption, again.ID, "closed", "expired")
					w.Run(time.Minute)
				}
				if want != nil {
					w.Start("clinic")
				}
				w.Run(2 * resumption)
				w.clinicBecomes(0, again.ID, "expired")
				w.reads(resumption, want...)
				if a, _ := w.alert(first.ID); a.Counts[mail.Unsent]+a.Counts[mail.Pending] > 0 != strings.HasPrefix(second, "corrected") {
					t.Errorf("the first try has %v", a.Counts)
				}
			})
		}
	}
}

// The third try has the first's list, and so its id.
func TestAThirdTryKeepsItsOutcomeWhenTheFirstTurnsUp(t *testing.T) {
	t.Parallel()
	for _, arrived := range []bool{false, true} {
		w, first := twoTowns(t, 1, 1, 10_000), urgentAlert("storm", crowd)
		second := first
		second.ID, second.Names = "second", nil
		for _, name := range first.Names { // a cancelled letter to a name of the third would have that refused
			if name != "clinic" {
				name += "x"
			}
			second.Names = append(second.Names, name)
		}
		w.clinicGoesOff()
		w.Kill("h1")
		w.Run(resumption)
		w.startAlert(first)
		w.lose("home", w.Snapshot, w.Wipe, func(identity.Name) { w.Start("h1") })
		w.startUnsent(second)
		w.cancelAlert(second.ID)
		w.Start("clinic")
		w.clinicBecomes(time.Minute, second.ID, "unsent", "unconfirmed", "expired")
		if !arrived {
			w.Kill("clinic")
		}
		w.startAlert(first)
		w.Run(2 * time.Minute)
		w.lose("home", w.Rollback)
		w.Run(resumption)
		w.lose("home") // the log no longer has the third try
		if w.Run(time.Minute); !arrived {
			w.Start("clinic")
		}
		w.clinicBecomes(2*resumption, first.ID, "unsent", "pending", "delivered")
		w.reads(resumption, "storm")
	}
}

// Only c2 has the clinic's copy of the alert, and it is off when the clinic is back on an image.
func TestAQueryDoesNotExpireANameWhoseFriendKnowsBetter(t *testing.T) {
	w, a := twoTowns(t, 1, 2, 10_000), urgentAlert("flood", crowd)
	w.Kill("c1")
	w.Snapshot("clinic")
	w.startAlert(a)
	w.clinicBecomes(2*resumption, a.ID, "unsent", "pending", "delivered")
	w.reads(resumption, "flood")
	w.each(w.Kill, "home", "h1", "h2")
	w.each(w.Wipe, "home", "h1", "h2")
	w.each(w.Start, "home", "h1", "h2")
	w.opens("home")
	w.Run(11 * time.Minute)
	w.each(w.Kill, "clinic", "c2")
	w.RollbackImage("clinic")
	w.each(w.Start, "c1", "clinic")
	w.opens("clinic")
	w.startAlert(a)
	w.cancelAlert(a.ID)
	w.clinicHasNoLetterIn(a.ID)
	if w.Run(2 * time.Minute); w.clinicIn(a.ID) == "expired" {
		t.Error("the clinic has read it, and is called expired")
	}
}

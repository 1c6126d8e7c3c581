package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// The home loses its disk, and its friend goes back to a copy that has the alert but not the clinic's letter.
func TestAnAlertsLetterThatIsWrittenAgainIsListedAgainOnlyAfterAWarning(t *testing.T) {
	t.Parallel()
	w, cursor := twoTowns(t, 1, 1, 10_000), ""
	w.IgnoreOutcomes("home")
	listsDelivery := func() (listed bool, err error) {
		w.clinicBecomes(5*time.Minute, "flood", "closed", "unsent", "pending", "delivered")
		w.Do("home", func(n *node.Node, now time.Duration) {
			var list []mail.Outcome
			list, cursor, err = n.Outcomes(now, cursor, 10)
			listed = slices.ContainsFunc(list, func(o mail.Outcome) bool { return o.To == "clinic" })
		})
		return listed, err
	}
	w.startUnsent(urgentAlert("flood", crowd))
	w.covered("home")
	w.Snapshot("h1")
	w.Start("clinic")
	if listed, err := listsDelivery(); !listed {
		t.Fatal("the first outcome is not listed:", err)
	}
	w.each(w.Kill, "home", "h1")
	w.Wipe("home")
	w.Rollback("h1")
	w.each(w.Start, "home", "h1")
	listed, err := listsDelivery()
	if _, warned := errors.AsType[*mail.LostPlace](err); !warned {
		t.Errorf("with no warning, it is listed again: %v, %v", listed, err)
	}
}

package node_test

import (
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

// Ordinary offers are held while a thin way is looked up or tried, and an alert is not.
func TestAnAlertPassesNoOfferThatIsHeld(t *testing.T) {
	t.Parallel()
	for _, kbitPerS := range []float64{64, 200, 1000} {
		w := twoTowns(t, 1, 1, kbitPerS)
		all := labels("m", 1, 12)
		var read []string
		var accepted []func() bool
		for _, label := range all {
			answer := w.Send("home", labelled("clinic", label, mail.MaxBody/4))
			accepted = append(accepted, func() bool { return answer.Done && answer.Err == nil })
		}
		w.startAlert(urgentAlert("flood", 0))
		w.Run(4 * resumption)
		for i, label := range all {
			if accepted[i]() {
				read = append(read, label)
			}
		}
		w.reads(resumption, append(read, "flood")...)
	}
}

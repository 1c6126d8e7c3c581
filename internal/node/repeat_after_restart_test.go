package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func TestAnOfferThatARestartCutOffWaitsForItsCopyWhenItIsRepeated(t *testing.T) {
	t.Parallel()
	for _, afterABlackout := range []bool{false, true} {
		w := twoTowns(t, 1, 1, 32)
		w.Kill("clinic")
		if afterABlackout {
			w.Cut("home", "h1")
			w.Run(resumption)
			w.write(10_000, "backlog")
			w.Restore("home", "h1")
			w.within(resumption, "the link", func() bool { return linked(w.Network, "home", "h1") })
			w.covered("home")
		}
		offer := labelled("clinic", "large", mail.MaxBody)
		offer.IdempotencyKey = "k"
		w.Send("home", offer)
		w.Run(3 * time.Second)
		w.restart("home")
		w.within(resumption, "the link", func() bool { return linked(w.Network, "home", "h1") })
		repeat := w.Send("home", offer)
		w.within(time.Minute, "the repeat's answer", func() bool { return repeat.Done })
		if repeat.Err != nil || repeat.Copies != 2 {
			t.Errorf("the repeat gives %+v", repeat)
		}
	}
}

package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// An entrusted letter is one that home has written to the clinic, which is off.
type entrusted struct {
	id                 string
	due                time.Duration
	cancelled, carried bool
}

// drawErrands has home write, cancel and restart, while its couriers change their minds.
func (w *towns) drawErrands(dice *rand.Rand) (letters []*entrusted) {
	usual := time.Duration(2+dice.IntN(30)) * time.Minute
	for step := range 5 + dice.IntN(40) {
		switch kind, courier := dice.IntN(12), identity.Name(fmt.Sprint("h", 1+dice.IntN(2))); {
		case kind == 0 && letters != nil:
			l := letters[dice.IntN(len(letters))]
			l.cancelled = true
			w.cancels(l.id)
		case kind == 1:
			settings := mail.CourierSettings{CarryFor: [...]mail.Clients{mail.Nobody, mail.Friends}[dice.IntN(2)]}
			w.Do(courier, func(n *node.Node, _ time.Duration) { n.SetCouriers(settings) })
		case kind == 2:
			name := [...]identity.Name{"home", courier}[dice.IntN(2)]
			w.CutPower(name)
			w.Start(name)
			w.Run(resumption)
		default:
			offer := byCourier(fmt.Sprint("m", step), [...]int{100, 100, 5000, 60_000}[dice.IntN(4)])
			offer.Deadline = [...]time.Duration{usual, usual, usual, 20 * time.Second, 24 * time.Hour}[dice.IntN(5)]
			letters = append(letters, &entrusted{due: w.Now() + offer.Deadline, id: w.accept(offer).ID})
		}
		w.Run(time.Duration(dice.IntN(15_000)) * ms)
	}
	return letters
}

func TestDrawnMailThatIsSaidToBeCarriedArrivesUnlessItIsCancelled(t *testing.T) {
	drawSeeds(t, func(t *testing.T, seed uint64, dice *rand.Rand) {
		w := twoTowns(t, seed, 2, 10_000)
		w.IgnoreInbox("clinic", false)
		w.CutPower("clinic")
		letters := w.drawErrands(dice)
		w.Run(handOver)
		for _, l := range letters {
			l.carried = len(w.carriage(l.id).Couriers) > 0
		}
		w.turnOf("clinic", max(0, append(letters, &entrusted{})[dice.IntN(len(letters)+1)].due-w.Now())+time.Second)
		// A letter that has just run out holds up the next for a fiftieth of its life.
		w.Run(resumption + 32*time.Minute/49)
		for i, l := range letters {
			arrived := slices.ContainsFunc(w.Inbox("clinic"), func(m sim.Received) bool { return m.ID == l.id })
			if l.due > w.Now() && (l.cancelled && arrived || !l.cancelled && l.carried && !arrived) {
				t.Errorf("letter %d is %+v, and its arrival is %t", i, *l, arrived)
			}
		}
	})
}

package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

func TestACatchUpJustAfterABusySpellFetchesLittleHandledMail(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		friends := []identity.Name{"h1", "h2", "h3", "clinic"}
		var links []sim.Link
		for _, friend := range friends {
			links = append(links, cable("home", friend, time.Duration(seed%3+1)*ms, 100_000))
		}
		w := &towns{Network: settled(t, seed, links...), t: t}
		var answers []*sim.Answer
		for i := range 30_000 {
			if answers = append(answers, w.Send("home", keyed("clinic", fmt.Sprint(i), 100))); i%10 == 0 {
				w.Run(5 * ms)
			}
			if i == 15_000 { // perhaps between the batches of one trim
				w.CutPower("home")
				w.Start("home")
				w.opens("home")
			}
		}
		for _, friend := range friends {
			w.Change("home", friend, func(c *radio.Conditions) { c.KbitPerS = 128 })
		}
		w.restart("home", w.Wipe)
		began := w.Now()
		w.within(5*time.Minute, "it to open", func() bool { return w.Node("home").Status().Mail.CaughtUp })
		if w.Now()-began > resumption {
			t.Errorf("it opened after %s", w.Now()-began)
		}
		w.Run(resumption)
		accepted := 0
		for _, a := range answers {
			if a.Done && a.Err == nil {
				if accepted++; w.state(a.ID) != "delivered" {
					t.Fatalf("a letter is %s", w.state(a.ID))
				}
			}
		}
		if accepted < len(answers)*9/10 {
			t.Errorf("only %d letters were accepted", accepted)
		}
	})
}

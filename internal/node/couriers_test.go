package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// In these, home and the clinic are never on together unless a test says so.

const handOver = 35 * time.Second

func byCourier(label string, size int) mail.Offer {
	offer := labelled("clinic", label, size)
	offer.Couriers = mail.WithCouriers
	return offer
}

func (w *towns) carriage(id string) (c mail.Carriage) {
	w.Do("home", func(n *node.Node, now time.Duration) {
		if o, _ := n.Sent(now, id); o.Carriage != nil {
			c = *o.Carriage
		}
	})
	return c
}

func (w *towns) handsOver(id string, couriers ...identity.Name) {
	w.t.Helper()
	w.within(handOver, fmt.Sprint(couriers, " to have it"), func() bool { return slices.Equal(w.carriage(id).Couriers, couriers) })
}

// entrusts offers letters, and waits until h1 and h2 have them.
func (w *towns) entrusts(offers ...mail.Offer) (ids []string) {
	w.t.Helper()
	for _, offer := range offers {
		ids = append(ids, w.accept(offer).ID)
	}
	w.handsOver(ids[len(ids)-1], "h1", "h2")
	return ids
}

// turnOf cuts one end's power, and starts the other some time later.
func (w *towns) turnOf(name identity.Name, after time.Duration) {
	for _, end := range []identity.Name{"home", "clinic"} {
		if w.Running(end) {
			w.CutPower(end)
		}
	}
	w.Run(after)
	w.Start(name)
}

func (w *towns) carrying() (parcels int) {
	for _, name := range w.Names() {
		if n := w.Node(name); n != nil {
			parcels += n.Status().Mail.Carrying
		}
	}
	return parcels
}

func (w *towns) shelvesEmpty() {
	w.t.Helper()
	w.within(time.Minute, "the couriers to hold nothing", func() bool { return w.carrying() == 0 })
}

func (w *towns) wish(id string) {
	w.t.Helper()
	err := fmt.Errorf("no answer")
	w.Do("home", func(n *node.Node, now time.Duration) { n.WishCouriers(now, id, func(e error) { err = e }) })
	w.within(resumption, "the wish to be stored", func() bool { return err == nil })
}

func (w *towns) cancels(id string) {
	w.t.Helper()
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, id, func(mail.Outcome, error) {}) })
	w.become(resumption, "unconfirmed", id)
}

// clinicIsOff runs a test on several seeds.
func clinicIsOff(t *testing.T, test func(w *towns)) {
	t.Parallel()
	for seed, kbitPerS := range []float64{10_000, 1000, 500} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := twoTowns(t, uint64(seed+1), 2, kbitPerS)
			w.CutPower("clinic")
			test(w)
		})
	}
}

func TestCouriersCarryMailAndReceiptsThroughFaults(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *towns){
		"none":               func(*towns) {},
		"their power is cut": func(w *towns) { w.each(w.CutPower, "h1", "h2"); w.Run(time.Minute); w.each(w.Start, "h1", "h2") },
		"one loses its disk": func(w *towns) { w.Kill("h1"); w.Wipe("h1"); w.Start("h1") },
		"one cannot write":   func(w *towns) { w.SetDiskFailing("h2", true) },
	} {
		t.Run(name, func(t *testing.T) {
			clinicIsOff(t, func(w *towns) {
				keyed := byCourier("m2", mail.MaxBody)
				keyed.IdempotencyKey, keyed.Type = "photo", "image/jpeg"
				ids := w.entrusts(byCourier("m1", 0), keyed)
				ids = append(ids, w.entrusts(byCourier("m3", 2000))...)
				w.CutPower("home")
				fault(w)
				w.turnOf("clinic", 5*time.Minute)
				w.reads(resumption, "m1", "m2", "m3")
				w.CutPower("clinic")
				fault(w)
				w.turnOf("home", 5*time.Minute)
				w.become(resumption, "delivered", ids...)
				w.SetDiskFailing("h2", false)
				w.Run(time.Minute)
				w.entrusts(byCourier("m4", 0))
				w.turnOf("clinic", time.Minute)
				w.reads(resumption, "m1", "m2", "m3", "m4")
				w.turnOf("home", time.Second)
				w.shelvesEmpty()
			})
		})
	}
}

func TestACarriedLetterKeepsItsFieldsAndItsAgeAndNoCourierReadsIt(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		offer, at := byCourier("a secret", 0), w.Now()
		offer.Type, offer.Urgent = "text/plain", true
		id := w.entrusts(offer)[0]
		if _, found := w.held("h1", disk.Own, "a secret"); found {
			w.t.Error("a courier has the body in the clear")
		}
		w.IgnoreInbox("clinic", false)
		w.turnOf("clinic", 20*time.Minute)
		w.within(resumption, "the letter", func() bool { return len(w.Inbox("clinic")) > 0 })
		if m := w.Inbox("clinic")[0]; m.ID != id || m.From != "home" || m.Type != offer.Type || !m.Urgent || m.Hops != 3 || (m.At-at-m.Age).Abs() > 2*time.Second {
			w.t.Errorf("after %s it is %+v", m.At-at, m)
		}
	})
}

func TestASenderKnowsItsCouriersAfterARestartALostDiskOrATrim(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		id := w.entrusts(byCourier("m1", 10_000))[0]
		w.lose("home", w.Wipe)
		for _, name := range []identity.Name{"home", "h1"} {
			for range 40 {
				w.try(name, offer(name, 16<<10))
			}
			w.Run(time.Minute)
			if size, _ := w.held(name, disk.Own, ""); size > 40*16<<10 {
				w.t.Fatalf("%s has not trimmed its log of %d bytes", name, size)
			}
		}
		w.each(w.CutPower, "h1", "h2")
		w.restart("home")
		w.opens("home")
		if got := w.carriage(id).Couriers; len(got) != 2 {
			w.t.Errorf("its couriers are %v", got)
		}
		w.turnOf("h1", 0)
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m1")
	})
}

func TestMailThatDoesNotAskGoesToNoCourierAndIsNotPassed(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.SetCouriers("home", mail.CourierSettings{Always: true})
		plain := labelled("clinic", "m1", 0)
		plain.Couriers = mail.WithoutCouriers
		first, second := w.accept(plain).ID, w.write(0, "m2")[0]
		if w.Run(time.Minute); w.carrying() > 0 || w.carriage(second).Obstacle != mail.ForTurn {
			w.t.Fatalf("couriers hold %d parcels, and the second letter has %+v", w.carrying(), w.carriage(second))
		}
		w.wish(first)
		w.restart("home")
		w.handsOver(second, "h1", "h2")
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m1", "m2")
	})
}

func TestACarriedLetterThatFailsLeavesAGapAndSettlesTheSameWay(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		brief := byCourier("m2", 0)
		brief.Deadline = time.Minute
		ids := w.entrusts(byCourier("m1", 0), brief, byCourier("m3", 0), byCourier("m4", 0))
		w.cancels(ids[2])
		w.Run(time.Second)
		w.turnOf("clinic", 2*time.Minute)
		w.reads(resumption, "m1", "m4")
		w.turnOf("home", time.Minute)
		w.become(resumption, "delivered", ids[0], ids[3])
		w.become(time.Second, "expired", ids[2])
		w.become(0, "unconfirmed", ids[1])
		w.Run(handOver)
		w.turnOf("clinic", time.Minute)
		w.reads(0, "m1", "m4")
		w.turnOf("home", time.Minute)
		w.become(resumption, "expired", ids[1])
		w.shelvesEmpty()
	})
}

func TestACourierThatIsOffFullOrUnwillingCostsOnlyTime(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 10_000)
	w.SetCouriers("home", mail.CourierSettings{Named: []identity.Name{"c1"}})
	w.SetCouriers("h1", mail.CourierSettings{CarryFor: mail.Nobody})
	w.SetDiskFull("h2", true)
	w.each(w.CutPower, "clinic", "h3")
	id := w.accept(byCourier("m1", 0)).ID
	if w.Run(2 * time.Minute); w.carrying() > 0 || w.carriage(id).Couriers != nil {
		t.Fatalf("couriers hold %d parcels, and the letter has %+v", w.carrying(), w.carriage(id))
	}
	w.each(w.Kill, "c1", "c2", "c3")
	w.each(w.Wipe, "clinic", "c1", "c2", "c3")
	w.each(w.Start, "clinic", "c1", "c2", "c3", "h3")
	w.become(2*resumption, "delivered", id) // it had not left, so it goes to the new era
}

func TestANamedCourierServesOnceItHasAgreed(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.SetCouriers("home", mail.CourierSettings{Named: []identity.Name{"c2", "nobody"}})
		w.SetCouriers("h1", mail.CourierSettings{CarryFor: mail.Nobody})
		w.SetCouriers("h2", mail.CourierSettings{CarryFor: mail.Nobody})
		w.SetCouriers("c2", mail.CourierSettings{CarryFor: mail.Everyone})
		id := w.accept(byCourier("m1", 5000)).ID
		w.handsOver(id, "c2")
		w.each(w.CutPower, "h1", "h2")
		w.turnOf("clinic", 5*time.Minute)
		w.reads(resumption, "m1")
		w.turnOf("home", time.Minute)
		w.Start("h2")
		w.become(resumption, "delivered", id)
	})
}

func TestAFriendHandsAPouchOnToTheCourierThatItNames(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.SetCouriers("h1", mail.CourierSettings{Named: []identity.Name{"c1"}})
		w.SetCouriers("c1", mail.CourierSettings{CarryFor: mail.Everyone})
		ids := w.entrusts(byCourier("m1", 5000), byCourier("m2", 0))
		w.Run(time.Second)
		w.cancels(ids[1])
		w.Run(2 * time.Second)
		w.each(w.CutPower, "h1", "h2")
		w.turnOf("clinic", 5*time.Minute)
		w.reads(resumption, "m1")
		w.turnOf("h1", time.Minute)
		w.Run(resumption)
		w.CutPower("c1")
		w.turnOf("home", time.Minute)
		w.become(resumption, "delivered", ids[0])
		w.become(time.Second, "expired", ids[1])
		w.Start("c1")
		w.Run(resumption)
		w.shelvesEmpty()
	})
}

func TestAStalePouchDoesNoHarm(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		ids := w.entrusts(byCourier("m1", 0), byCourier("m2", 0))
		w.CutPower("h2")
		w.cancels(ids[1])
		w.Run(time.Second)
		w.Start("clinic")
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.Run(resumption)
		w.become(resumption, "delivered", w.write(0, "m4")...)
		w.shelvesEmpty()
		w.become(0, "unconfirmed", ids[1])
		w.CutPower("home")
		w.Run(5 * time.Second) // its word for h2 may still be on its way
		w.Start("h2")
		w.within(resumption, "the old pouch", func() bool { return w.carrying() > 0 })
		w.reads(resumption, "m1", "m3", "m4")
		w.Start("home")
		w.shelvesEmpty()
		w.become(resumption, "delivered", ids[0])
		w.become(resumption, "expired", ids[1])
	})
}

func TestACarriedLetterOutlastsItsDestinationsDisk(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		ids := w.entrusts(byCourier("m1", 0))
		w.Wipe("clinic")
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m1")
		w.turnOf("home", time.Minute)
		w.become(resumption, "delivered", ids...)
	})
}

func TestACarriedLetterIsUnknownIfItsDestinationLosesItsHistory(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		ids := w.entrusts(byCourier("m1", 0))
		w.each(w.CutPower, "home", "c1", "c2")
		w.each(w.Wipe, "clinic", "c1", "c2")
		w.each(w.Start, "clinic", "c1", "c2")
		w.Run(resumption)
		w.reads(0)
		w.turnOf("home", time.Minute)
		w.become(resumption, "unknown", ids...)
		w.entrusts(byCourier("m2", 0))
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m2")
	})
}

func TestACarriedLetterNeverGoesToNewKeysAndTheNextDoes(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		ids := w.entrusts(byCourier("m1", 0))
		if err := w.Announce("h1", w.Replace("clinic")); err != nil {
			w.t.Fatal(err)
		}
		w.IgnoreInbox("clinic", true)
		for range 2 { // the first time, its sender gets the new key
			w.turnOf("clinic", time.Minute)
			w.Run(resumption)
			w.reads(0)
			w.turnOf("home", time.Minute)
			w.Run(handOver)
		}
		w.become(0, "unknown", ids...)
		w.entrusts(byCourier("m2", 0))
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m2")
	})
}

func TestAPouchComesAgainUntilThereIsRoom(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		ids := w.entrusts(byCourier("m1", 5000))
		w.SetDiskFull("clinic", true)
		w.turnOf("clinic", time.Minute)
		w.reads(0)
		w.restart("clinic")
		w.SetDiskFull("clinic", false)
		w.reads(time.Minute, "m1")
		w.turnOf("home", time.Minute)
		w.become(resumption, "delivered", ids...)
	})
}

func TestAPouchHoldsUpNoOtherMailWhileNoFriendCanWrite(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.entrusts(byCourier("m1", 0))
		w.SetDiskFailing("c1", true)
		w.SetDiskFailing("c2", true)
		w.turnOf("clinic", time.Minute)
		w.Run(resumption)
		w.try("h1", labelled("clinic", "other", 0))
		(&reader{towns: w}).gets("other")
	})
}

func TestAPouchHoldsUpNoOtherMailIfTheFriendsHaveFailedUnnoticed(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.entrusts(byCourier("m1", 0))
		w.each(w.CutPower, "h1", "h2")
		w.turnOf("clinic", time.Minute)
		w.Run(2 * time.Minute)
		w.SetDiskFailing("c1", true)
		w.SetDiskFailing("c2", true)
		w.Start("h1")
		w.Run(resumption)
		w.try("h1", labelled("clinic", "other", 0))
		(&reader{towns: w}).gets("other")
	})
}

func TestWhatDoesNotFitAPouchGoesInTheNext(t *testing.T) {
	t.Parallel()
	for size, fit := range map[int]int{0: 256, mail.MaxBody: 4} {
		w := twoTowns(t, 1, 2, 10_000)
		w.CutPower("clinic")
		var ids []string
		for _, label := range labels("m", 1, fit+1) {
			ids = append(ids, w.accept(byCourier(label, size)).ID)
		}
		w.handsOver(ids[fit-1], "h1", "h2")
		if w.Run(handOver); w.carriage(ids[fit]).Obstacle != mail.ForTurn {
			t.Fatalf("the letter after %d has %+v", fit, w.carriage(ids[fit]))
		}
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, labels("m", 1, fit)...)
		w.turnOf("home", time.Minute)
		w.handsOver(ids[fit], "h1", "h2")
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, labels("m", 1, fit+1)...)
	}
}

func TestAFirstLetterFindsTheKeyOfANameThatHasLongBeenOff(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		links := append(grid(4), cable("home", "h1", ms, 1000), cable("h1", "n0", ms, 1000), cable("clinic", "n15", ms, 1000))
		w := &towns{Network: settled(t, seed, links...), t: t}
		w.IgnoreInbox("clinic", true)
		w.turnOf("home", 2*time.Hour)
		mistyped := byCourier("m0", 0)
		mistyped.To = "clinik"
		lost := w.accept(mistyped).ID
		w.handsOver(w.accept(byCourier("m1", 0)).ID, "h1")
		if w.Run(handOver); w.carriage(lost).Obstacle != mail.ForName {
			t.Errorf("a letter to no name has %+v", w.carriage(lost))
		}
		w.turnOf("clinic", time.Hour)
		w.reads(resumption, "m1")
	}
}

func TestAFirstLetterFindsAKeyThatNoBookHas(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		for _, name := range []identity.Name{"home", "h1", "h2", "c1", "c2"} {
			w.CutPower(name)
			files, _ := w.Cache(name)
			clear(files)
		}
		w.each(w.Start, "home", "h1", "h2", "c1", "c2")
		w.entrusts(byCourier("m1", 0))
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m1")
	})
}

func TestAPouchCrossesSlowAndLossyLinks(t *testing.T) {
	t.Parallel()
	for _, c := range []radio.Conditions{{KbitPerS: 10}, {KbitPerS: 250, Loss: 0.3}} {
		w := twoTowns(t, 1, 1, c.KbitPerS)
		for _, ends := range [][2]identity.Name{{"home", "h1"}, {"h1", "c1"}, {"c1", "clinic"}} {
			w.Change(ends[0], ends[1], func(link *radio.Conditions) { link.Loss = c.Loss })
		}
		w.CutPower("clinic")
		const size = 20_000
		before, id := w.Counters("home", "h1").OtherBytes, w.accept(byCourier("m1", size)).ID
		w.within(3*time.Minute, "a courier", func() bool { return w.carriage(id).Couriers != nil })
		if sent := w.Counters("home", "h1").OtherBytes - before; c.Loss == 0 && sent > 3*size {
			t.Errorf("its copy and its pouch took %d bytes", sent)
		}
		w.turnOf("clinic", time.Minute)
		w.reads(2*time.Minute, "m1")
		w.turnOf("home", time.Minute)
		w.become(resumption, "delivered", id)
	}
}

func TestACourierLetsGoAfterAWeek(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.entrusts(byCourier("m1", 0))
		w.each(w.CutPower, "home", "h1", "h2", "c1", "c2")
		w.Run(mail.MaxDeadline - 5*time.Minute)
		w.each(w.Start, "h1", "c1")
		if w.Run(4 * time.Minute); w.carrying() != 1 {
			w.t.Fatalf("it holds %d parcels", w.carrying())
		}
		w.Run(time.Minute)
		w.shelvesEmpty()
	})
}

func TestASenderThatHasRestartedSinceItsLastLetterNeedsOneTrip(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.turnOf("home", time.Minute)
	w.opens("home")
	w.entrusts(byCourier("m2", 0))
	w.turnOf("clinic", time.Minute)
	w.reads(resumption, "m1", "m2")
}

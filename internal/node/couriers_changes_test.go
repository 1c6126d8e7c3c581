package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// In these, something changes while couriers have mail: a deadline passes, a client cancels, or keys or settings are new.

func (w *towns) parcelsAt(name identity.Name) int { return w.Node(name).Status().Mail.Carrying }

func (w *towns) handsOn(from, to identity.Name) {
	w.SetCouriers(to, mail.CourierSettings{CarryFor: mail.Everyone})
	w.SetCouriers(from, mail.CourierSettings{Named: []identity.Name{to}})
}

func dueIn(offer mail.Offer, deadline time.Duration) mail.Offer {
	offer.Deadline = deadline
	return offer
}

func TestACarriedLetterThatHasJustRunOutHoldsUpNoOther(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		start := w.Now()
		w.entrusts(dueIn(byCourier("m1", 0), 3*time.Hour), byCourier("m2", 0))
		w.each(w.CutPower, "home", "h1", "h2", "c1", "c2")
		w.Run(start + 3*time.Hour - w.Now())
		w.each(w.Start, "h1", "h2", "c1", "c2", "clinic")
		w.reads(resumption, "m1", "m2")
	})
}

func TestNoNumberOfFailedLettersHoldsUpACarriedOne(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.each(w.CutPower, "clinic", "h2")
	first := w.accept(dueIn(byCourier("m1", 0), 3*time.Minute)).ID
	w.handsOver(first, "h1")
	w.turnOf("clinic", time.Second)
	w.reads(resumption, "m1")
	w.CutPower("h1")
	w.Start("h2")
	w.turnOf("home", 3*time.Minute)
	w.opens("home")
	for range 3 {
		var last string
		for _, label := range labels("brief", 1, 200) {
			last = w.accept(dueIn(byCourier(label, 0), 2*time.Minute)).ID
		}
		w.handsOver(last, "h2")
		w.become(2*time.Minute, "unconfirmed", last)
	}
	w.handsOver(w.accept(byCourier("m2", 0)).ID, "h2")
	w.turnOf("clinic", time.Minute)
	w.reads(resumption, "m1", "m2")
}

func TestASenderWithNewKeysNeedsOneTrip(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.each(w.CutPower, "home", "clinic")
	if err := w.Announce("h1", w.Replace("home")); err != nil {
		t.Fatal(err)
	}
	w.turnOf("home", time.Minute)
	w.opens("home")
	w.entrusts(byCourier("m2", 0))
	w.turnOf("clinic", time.Minute)
	w.reads(resumption, "m1", "m2")
}

func TestACancelReachesCouriersThatTakeNoNewPouch(t *testing.T) {
	t.Parallel()
	for name, refuse := range map[string]func(w *towns, courier identity.Name){
		"unwilling": func(w *towns, c identity.Name) { w.SetCouriers(c, mail.CourierSettings{CarryFor: mail.Nobody}) },
		"full":      func(w *towns, c identity.Name) { w.SetDiskFull(c, true) },
	} {
		t.Run(name, func(t *testing.T) {
			clinicIsOff(t, func(w *towns) {
				w.handsOn("h1", "c1")
				id := w.entrusts(byCourier("m1", 0))[0]
				w.within(resumption, "c1 to have it", func() bool { return w.parcelsAt("c1") == 1 })
				refuse(w, "h2")
				refuse(w, "c1")
				later := w.accept(byCourier("m2", 3000)).ID
				w.cancels(id)
				w.handsOver(later, "h1")
				w.Run(2 * time.Second)
				w.CutPower("h1")
				w.turnOf("clinic", time.Minute)
				w.Run(resumption)
				w.reads(0)
				w.Start("h1")
				w.reads(resumption, "m2")
			})
		})
	}
}

func TestACancelReachesCouriersThatWereOffThoughAllRestart(t *testing.T) {
	t.Run("home is on", func(t *testing.T) { cancelWhileCouriersAreOff(t, false) })
	t.Run("home is late", func(t *testing.T) { cancelWhileCouriersAreOff(t, true) })
}

func cancelWhileCouriersAreOff(t *testing.T, homeIsLate bool) {
	clinicIsOff(t, func(w *towns) {
		w.handsOn("h1", "c1")
		id := w.entrusts(byCourier("m1", 0))[0]
		w.within(resumption, "c1 to have it", func() bool { return w.parcelsAt("c1") == 1 })
		w.SetCouriers("h1", mail.CourierSettings{CarryFor: mail.Nobody, Named: []identity.Name{"c1"}})
		w.each(w.CutPower, "h1", "c1")
		w.accept(byCourier("m2", 3000))
		w.cancels(id)
		w.Run(resumption)
		w.restart("home")
		w.opens("home")
		if got := w.carriage(id).Couriers; !slices.Equal(got, []identity.Name{"h1"}) {
			w.t.Fatalf("it says that %v may still deliver it", got)
		}
		if homeIsLate { // so that h1 is seen with the letter before it hears
			w.CutPower("home")
			w.Start("h1")
			w.within(resumption, "h1 to open", func() bool { return w.parcelsAt("h1") == 1 })
			w.Start("home")
		} else {
			w.Start("h1")
			w.opens("h1")
		}
		w.within(resumption, "h1 to hear", func() bool { return w.parcelsAt("h1") == 0 })
		w.Run(time.Second)
		if got := w.carriage(id).Couriers; !slices.Equal(got, []identity.Name{"h1"}) {
			w.t.Fatalf("while c1 has it, it says that %v may still deliver it", got)
		}
		w.each(w.CutPower, "home", "h2")
		w.restart("h1")
		w.Start("c1")
		w.Run(resumption)
		w.turnOf("clinic", 0)
		w.Run(resumption)
		w.reads(0)
	})
}

func TestACourierIsNamedUntilThoseThatGotACancelledLetterFromItHaveHeard(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.handsOn("h1", "c1")
		id := w.entrusts(byCourier("m1", 0))[0]
		w.within(resumption, "c1 to have it", func() bool { return w.parcelsAt("c1") == 1 })
		w.CutPower("c1")
		w.cancels(id)
		if w.Run(resumption); !slices.Equal(w.carriage(id).Couriers, []identity.Name{"h1"}) {
			w.t.Fatalf("it says that %v may still deliver it", w.carriage(id).Couriers)
		}
		w.Start("c1")
		w.within(2*time.Minute, "c1 to hear", func() bool { return w.carriage(id).Couriers == nil })
	})
}

func TestACourierThatHasLostItsKeysCarriesNothing(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		id := w.entrusts(byCourier("m1", 0))[0]
		w.each(w.CutPower, "home", "h1")
		if err := w.Announce("h2", w.Replace("h1")); err != nil {
			w.t.Fatal(err)
		}
		w.turnOf("home", time.Minute)
		w.handsOver(id, "h2")
		w.restart("home")
		w.handsOver(id, "h2")
		w.Start("h1")
		w.within(2*handOver, "the new machine to have it", func() bool { return w.parcelsAt("h1") == 1 })
	})
}

func TestCouriersGoByTodaysSettings(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.handsOn("home", "c2")
		w.handsOver(w.accept(dueIn(byCourier("m1", 9000), 2*time.Minute)).ID, "c2", "h1", "h2")
		w.handsOn("h1", "c1")
		w.within(resumption, "the newly named courier to have it", func() bool { return w.parcelsAt("c1") == 1 })
		w.SetCouriers("home", mail.CourierSettings{})
		w.SetCouriers("h1", mail.CourierSettings{})
		w.SetCouriers("h2", mail.CourierSettings{CarryFor: mail.Nobody})
		id := w.accept(byCourier("m2", 0)).ID
		if w.Run(20 * time.Minute); !slices.Equal(w.carriage(id).Couriers, []identity.Name{"h1"}) || w.parcelsAt("c1") > 0 {
			w.t.Fatalf("the new letter has %+v, and c1 has %d parcels", w.carriage(id), w.parcelsAt("c1"))
		}
		w.SetCouriers("h2", mail.CourierSettings{})
		w.handsOver(id, "h1", "h2")
	})
}

func TestSteadyMailRestartsNoTransferToACourier(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{time.Second, 5 * time.Second} {
		w := twoTowns(t, 1, 1, 64)
		w.handsOn("h1", "c1")
		w.CutPower("clinic")
		id := w.accept(byCourier("photo", 60_000)).ID
		for n, end := 0, w.Now()+90*time.Second; w.carriage(id).Couriers == nil || w.parcelsAt("c1") == 0; n++ {
			if w.Now() > end {
				t.Fatalf("with a letter every %s, the photo has %+v, and c1 has %d parcels", gap, w.carriage(id), w.parcelsAt("c1"))
			}
			w.accept(byCourier(fmt.Sprint("m", n), 0))
			w.Run(gap)
		}
	}
}

func TestNoPouchLeavesForARevokedName(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.SetCouriers("h2", mail.CourierSettings{CarryFor: mail.Nobody})
		id := w.accept(byCourier("m1", 0)).ID
		w.handsOver(id, "h1")
		if err := w.Announce("home", w.Revoke("clinic")); err != nil {
			w.t.Fatal(err)
		}
		w.SetCouriers("h2", mail.CourierSettings{})
		if w.Run(2 * time.Minute); w.carrying() > 0 || w.carriage(id).Couriers != nil {
			w.t.Errorf("couriers hold %d parcels, and the letter has %+v", w.carrying(), w.carriage(id))
		}
	})
}

func TestALetterForOldKeysHoldsUpNoneForTheNew(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.entrusts(byCourier("m1", 0))
		w.each(w.CutPower, "home", "h1", "h2")
		if err := w.Announce("c1", w.Replace("clinic")); err != nil {
			w.t.Fatal(err)
		}
		w.IgnoreInbox("clinic", true)
		w.turnOf("clinic", 0)
		w.Run(time.Minute)
		w.turnOf("home", 0)
		w.each(w.Start, "h1", "h2")
		w.Run(2 * time.Minute)
		w.entrusts(byCourier("m2", 0))
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m2")
	})
}

func TestAnOldReceiptCancelsNoNewLetterForAPerson(t *testing.T) {
	t.Parallel()
	w, _ := behindAFullTray(t, 1, "ana")
	w.Run(2 * resumption)
	w.each(w.CutPower, "h1", "h2")
	w.turnOf("home", time.Minute)
	w.opens("home")
	later := byCourier("m3", 0)
	later.Person = "ana"
	id := w.accept(later).ID
	w.each(w.Start, "h1", "h2")
	w.Run(resumption)
	w.become(0, "pending", id)
}

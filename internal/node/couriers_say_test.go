package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// In these, a carried letter fails, and its sender must decide what its destination's refusal is worth.

func TestARefusalWaitsForNoCourierThatHasHeardOfTheFailure(t *testing.T) {
	for name, deadline := range map[string]time.Duration{"cancelled": time.Hour, "run out": time.Minute} {
		t.Run(name, func(t *testing.T) {
			clinicIsOff(t, func(w *towns) {
				w.SetCouriers("h2", mail.CourierSettings{CarryFor: mail.Nobody}) // so that no courier brings the refusal
				ids := []string{w.accept(dueIn(byCourier("m1", 0), deadline)).ID, w.accept(byCourier("m2", 0)).ID}
				w.handsOver(ids[1], "h1")
				w.Run(time.Minute)
				w.cancels(ids[0])
				w.Run(10 * time.Second)
				w.CutPower("h1")
				w.restart("home")
				w.Start("clinic")
				w.become(resumption, "expired", ids[0])
				w.Start("h1")
				w.reads(resumption, "m2")
			})
		})
	}
}

func TestARefusalWaitsForNoCourierIfItsDestinationHasRunOnPastTheDeadline(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.Run(time.Minute)
	w.each(func(friend identity.Name) { w.Cut("clinic", friend) }, "c1", "c2")
	due := w.Now() + 3*time.Minute
	id := w.entrusts(dueIn(byCourier("m1", 0), 3*time.Minute))[0]
	w.CutPower("h1")
	w.cancels(id)
	w.each(func(friend identity.Name) { w.Restore("clinic", friend) }, "c1", "c2")
	w.Run(due - w.Now())
	w.become(0, "unconfirmed", id)
	w.become(resumption, "expired", id)
}

// ferried has a brief letter wait at h1, with the other nodes off. The clinic may read it and go back to an image.
func ferried(t *testing.T, read bool) (w *towns, id string) {
	w = &towns{t: t, Network: settled(t, 1, cable("home", "h1", ms, 1000), cable("h1", "clinic", ms, 1000), cable("home", "clinic", ms, 1000))}
	w.IgnoreInbox("clinic", true)
	w.Kill("clinic")
	w.Snapshot("clinic")
	id = w.accept(dueIn(byCourier("m1", 0), 2*time.Minute)).ID
	w.handsOver(id, "h1")
	if w.CutPower("home"); read {
		w.Start("clinic")
		w.reads(resumption, "m1")
		w.Kill("clinic")
		w.RollbackImage("clinic")
	}
	w.Run(2 * time.Minute)
	return w, id
}

func TestLimitImageAndFaultACarriedLetterIsUnknownIfItsReceiptMayBeLost(t *testing.T) {
	bothWays(t, "read and put back", func(t *testing.T, read bool) {
		w, id := ferried(t, read)
		w.wipeTogether("h1")
		w.each(w.Start, "home", "clinic")
		w.become(2*resumption, "unknown", id)
	})
}

func TestACouriersLostDiskMakesNothingUnknownIfAFriendOfTheDestinationStayedOn(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		id := w.entrusts(dueIn(byCourier("m1", 0), time.Minute))[0]
		w.CutPower("home")
		w.wipeTogether("h1")
		w.Run(time.Minute)
		w.each(w.Start, "home", "clinic")
		w.become(2*resumption, "expired", id)
	})
}

func TestACouriersLostDiskMakesNoLaterLetterUnknown(t *testing.T) {
	t.Parallel()
	w := &towns{t: t, Network: settled(t, 1, cable("home", "h1", ms, 1000), cable("h1", "relay", ms, 1000), cable("relay", "c1", ms, 1000), cable("c1", "clinic", ms, 1000))}
	w.become(resumption, "delivered", w.write(0, "m0")...)
	w.each(w.Kill, "clinic", "c1")
	w.Wipe("c1")
	w.handsOver(w.accept(byCourier("m1", 0)).ID, "h1")
	w.covered("h1")
	w.each(w.Kill, "home", "h1", "relay")
	w.Wipe("h1")
	w.each(w.Start, "home", "h1", "relay")
	w.opens("h1")
	id := w.accept(dueIn(byCourier("m2", 0), 2*time.Minute)).ID
	w.handsOver(id, "h1")
	w.Run(3 * time.Minute)
	w.each(w.Start, "clinic", "c1")
	w.become(2*resumption, "expired", id)
}

func TestACancelLeavesTheRestWithACourierThatTakesNoNewMail(t *testing.T) {
	for name, meanwhile := range map[string]func(w *towns, cancel func()){
		"nothing":    func(_ *towns, cancel func()) { cancel() },
		"later mail": func(w *towns, cancel func()) { w.handsOver(w.accept(byCourier("m3", 0)).ID, "h2"); cancel() },
		"a restart": func(w *towns, cancel func()) {
			w.Cut("home", "h1")
			w.Cut("c1", "h1")
			cancel()
			w.restart("home")
			w.Restore("home", "h1")
			w.Restore("c1", "h1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			clinicIsOff(t, func(w *towns) {
				ids := w.entrusts(byCourier("m1", 3000), byCourier("m2", 0))
				w.SetCouriers("h1", mail.CourierSettings{CarryFor: mail.Nobody})
				meanwhile(w, func() { w.cancels(ids[0]) })
				w.Run(handOver)
				w.handsOver(ids[1], "h1", "h2")
				w.CutPower("h2")
				w.turnOf("clinic", time.Minute)
				w.reads(resumption, "m2")
			})
		})
	}
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// renews gives home a new machine with new keys.
func (w *towns) renews() {
	w.t.Helper()
	w.CutPower("home")
	if err := w.Announce("h1", w.Replace("home")); err != nil {
		w.t.Fatal(err)
	}
	w.Run(time.Minute)
	w.Start("home")
	w.opens("home")
}

func order(label, key string) mail.Offer {
	offer := byCourier(label, 2000)
	offer.IdempotencyKey = key
	return offer
}

func TestARepeatIsKnownAfterItsSenderHasNewKeys(t *testing.T) {
	bothWays(t, "by courier", func(t *testing.T, carried bool) {
		w := twoTowns(t, 1, 2, 10_000)
		w.become(resumption, "delivered", w.accept(order("m1", "41")).ID, w.accept(order("stolen", "42")).ID)
		w.reads(resumption, "m1", "stolen")
		filler := labels("filler", 1, 100) // so that only the ids are left
		w.write(60_000, filler...)
		w.reads(time.Minute, slices.Concat(w.read[:2], filler)...)
		w.restart("clinic")
		w.renews()
		if w.renews(); carried {
			w.CutPower("clinic")
		}
		var ids []string
		for _, offer := range []mail.Offer{order("m1", "41"), order("m2", "42"), order("m1", "43"), order("m1", "41 clinic")} {
			ids = append(ids, w.accept(offer).ID)
		}
		if w.read = nil; carried {
			w.handsOver(ids[3], "h1", "h2")
			w.turnOf("clinic", time.Minute)
		}
		if w.reads(resumption, "m2", "m1", "m1"); carried {
			w.turnOf("home", time.Minute)
		}
		w.become(resumption, "delivered", ids...)
	})
}

func TestAnAlertIsKnownAfterItsSenderHasNewKeys(t *testing.T) {
	t.Parallel()
	w, a := twoTowns(t, 1, 2, 10_000), urgentAlert("flood", 0)
	w.startAlert(a)
	w.clinicBecomes(resumption, a.ID, "unsent", "pending", "delivered")
	w.renews()
	w.CutPower("clinic")
	w.startAlert(a)
	w.Run(time.Minute)
	w.restart("home")
	w.opens("home")
	w.Start("clinic")
	w.clinicBecomes(resumption, a.ID, "pending", "delivered")
	w.reads(resumption, "flood")
}

func TestARepeatByNewKeysIsNotDeliveredWhileOneDiskHasTheFirstTry(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.leaveOnlyMarks("c1", "c2")
	first := order("m1", "41")
	first.Body = labelled("clinic", "m1", 30_000).Body
	id := w.accept(first).ID
	w.seen(new(string))
	w.Run(resumption)
	w.become(0, "pending", id)
	w.renews()
	w.become(resumption, "unknown", w.accept(first).ID)
	w.write(0, "m2")
	w.reads(resumption, "m1", "m2")
}

func TestARepeatByNewKeysThatFailsIsExpiredOnlyIfNoFirstTryArrived(t *testing.T) {
	for how, meanwhile := range map[string]func(w *towns, ids []string){
		"it runs out": func(w *towns, _ []string) { w.Run(2 * time.Minute) },
		"it is cancelled": func(w *towns, ids []string) {
			for _, id := range ids {
				w.cancels(id)
			}
		},
		"its body is trimmed, and the disk lost": func(w *towns, _ []string) {
			w.Run(2 * time.Minute)
			for range 40 {
				w.become(resumption, "delivered", w.accept(labelled("h2", "filler", 60_000)).ID)
			}
			w.covered("home")
			w.lose("home", w.Wipe)
		},
	} {
		t.Run(how, func(t *testing.T) {
			bothWays(t, "by courier", func(t *testing.T, carried bool) {
				w := twoTowns(t, 1, 2, 10_000)
				w.become(resumption, "delivered", w.accept(order("m1", "41")).ID)
				w.reads(resumption, "m1")
				w.renews()
				w.CutPower("clinic")
				var ids []string
				for _, offer := range []mail.Offer{order("m1", "41"), order("m2", "42"), order("m1", "43")} {
					if offer.Deadline = time.Minute; !carried {
						offer.Couriers = mail.WithoutCouriers
					}
					ids = append(ids, w.accept(offer).ID)
				}
				if carried {
					w.handsOver(ids[2], "h1", "h2")
				}
				if meanwhile(w, ids); carried {
					w.Run(2 * time.Minute)
					w.turnOf("clinic", time.Minute)
					w.Run(time.Minute)
					w.turnOf("home", time.Minute)
					w.become(resumption, "delivered", ids[0])
				}
				w.Start("clinic")
				w.become(resumption, "delivered", ids[0])
				w.become(resumption, "expired", ids[1:]...)
				w.write(0, "m3")
				w.reads(resumption, "m1", "m3")
			})
		})
	}
}

func TestAnAlertThatNewKeysRepeatTooLateIsNotExpired(t *testing.T) {
	t.Parallel()
	w, a := twoTowns(t, 1, 2, 10_000), urgentAlert("flood", 0)
	w.startAlert(a)
	w.clinicBecomes(resumption, a.ID, "unsent", "pending", "delivered")
	w.renews()
	w.CutPower("clinic")
	a.Deadline = time.Minute
	w.startAlert(a)
	w.Run(2 * time.Minute)
	w.Start("clinic")
	w.clinicBecomes(resumption, a.ID, "unconfirmed", "delivered")
	w.reads(resumption, "flood")
}

package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
)

// drownHome has it lose its disk while h3 is off.
func (w *towns) drownHome() {
	w.Run(5 * time.Second)
	w.Kill("h3")
	w.restart("home", w.Wipe)
	w.opensHalf("home")
}

// The repeat's place is behind m2 and ahead of m3, whether or not its first try had arrived.
func TestAKeyThatIsRepeatedWhileItsDestinationIsOffSendsItsPassedLetter(t *testing.T) {
	for name, meanwhile := range map[string]func(w *towns){
		"at once":         func(*towns) {},
		"after a restart": func(w *towns) { w.restart("home"); w.opens("home") },
		"after a trim":    func(w *towns) { w.trims("home"); w.restart("home"); w.opens("home") },
	} {
		t.Run(name, func(t *testing.T) {
			w := halfOpenTowns(t, 1)
			w.Run(5 * time.Second)
			w.each(w.Kill, "clinic", "h3")
			offer := labelled("clinic", "m1", 0)
			offer.IdempotencyKey = "m1"
			id := w.accept(offer).ID
			w.Run(5 * time.Second)
			w.each(w.Kill, "h1", "h2")
			w.restart("home", w.Wipe)
			w.each(w.Start, "clinic", "h3")
			w.opensHalf("home")
			w.become(resumption, "delivered", w.write(0, "m2")...)
			w.Kill("clinic")
			w.each(w.Start, "h1", "h2")
			w.opens("home")
			w.accept(offer)
			later := w.write(0, "m3")
			meanwhile(w)
			w.Start("clinic")
			w.become(resumption, "delivered", id, later[0])
			w.reads(resumption, "m2", "m1", "m3")
		})
	}
}

func TestAHalfOpenSendersPouchFollowsItsEarlierMail(t *testing.T) {
	for _, inHand := range []bool{true, false} {
		w := halfOpenTowns(t, 1)
		w.Run(5 * time.Second)
		if !inHand {
			w.become(resumption, "delivered", w.write(0, "m0")...)
			w.Run(5 * time.Second)
			w.Kill("h1")
			w.restart("home")
		}
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.Run(5 * time.Second)
		w.Kill("clinic")
		want := []string{"m1", "m2"}
		if !inHand {
			w.Kill("h2")
			want = []string{"m0", "m1", "m2"}
		}
		w.Kill("h3")
		if w.restart("home", w.Wipe); !inHand {
			w.Start("h1")
		}
		w.opensHalf("home")
		if id := w.accept(byCourier("m2", 0)).ID; inHand {
			w.handsOver(id, "h1", "h2")
		} else {
			w.handsOver(id, "h1")
		}
		w.Kill("home")
		w.Start("clinic")
		w.reads(2*resumption, want...)
	}
}

func TestAHalfOpenOfficeWritesToAHomeThatHasHadItsCorrectedAlert(t *testing.T) {
	w := halfOpenTowns(t, 1)
	w.Run(5 * time.Second)
	w.Kill("clinic")
	alert := mail.Alert{ID: "a", Key: "a", Body: []byte("alert"), Deadline: time.Hour, Names: []identity.Name{"clinic", "off-1"}}
	w.startAlert(alert)
	w.Run(time.Second)
	alert.ID, alert.Names = "b", []identity.Name{"clinic", "off-2"}
	w.startAlert(alert)
	w.Start("clinic")
	w.reads(resumption, "alert")
	w.drownHome()
	w.become(resumption, "delivered", w.write(0, "m1")...)
}

// The letter was cancelled, but had arrived. It is dropped so that later mail can go.
func TestAFailedLetterThatHadArrivedIsListedOnceItsDestinationIsWhole(t *testing.T) {
	knownissue.Expect(t, "A failed message that had reached a node just before its lost disk can be dropped")
	w := halfOpenTowns(t, 1)
	w.Run(5 * time.Second)
	underWay := w.write(0, "m1")
	for w.Node("clinic").Status().Mail.Unread == 0 {
		w.Run(100 * time.Microsecond)
	}
	w.each(func(friend identity.Name) { w.Cut("home", friend) }, "h1", "h2", "h3")
	w.drownClinic("c3")
	w.each(func(friend identity.Name) { w.Restore("home", friend) }, "h1", "h2", "h3")
	later := w.write(0, "m2")
	w.cancels(underWay[0])
	w.Run(time.Minute)
	w.Start("c3")
	w.opens("clinic")
	w.become(resumption, "delivered", later...)
	w.reads(resumption, "m1", "m2")
}

// Only h1 has the first pouch, and it is off while home is half open and gives h2 another.
func TestACancelReachesACourierFromBeforeItsSenderWasHalfOpen(t *testing.T) {
	w := halfOpenTowns(t, 1)
	w.Run(5 * time.Second)
	w.each(w.Kill, "clinic", "h2", "h3")
	id := w.accept(byCourier("m1", 0)).ID
	w.handsOver(id, "h1")
	w.Run(5 * time.Second)
	w.Kill("h1")
	w.restart("home", w.Wipe)
	w.Start("h2")
	w.opensHalf("home")
	w.handsOver(w.accept(byCourier("m2", 0)).ID, "h2")
	w.SetCouriers("h1", mail.CourierSettings{CarryFor: mail.Nobody})
	w.each(w.Start, "h1", "h3")
	w.opens("home")
	w.trims("home")
	w.restart("home")
	w.opens("home")
	w.cancels(id)
	w.Run(resumption)
	w.each(w.Kill, "home", "h2", "h3")
	w.Start("clinic")
	w.reads(resumption)
}

package node_test

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

func TestALetterThatWasUnderWayAtAFloodGivesWayOnlyOnceCancelledAndNeverComesLater(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.reads(resumption, "m1")
		w.Run(5 * time.Second)
		underWay := w.write(0, "m2")
		for w.Node("clinic").Status().Mail.Unread == 0 {
			w.Run(100 * time.Microsecond)
		}
		w.each(func(friend identity.Name) { w.Cut("home", friend) }, "h1", "h2", "h3")
		w.drownClinic("c3")
		w.each(func(friend identity.Name) { w.Restore("home", friend) }, "h1", "h2", "h3")
		w.Run(time.Minute)
		w.become(0, "pending", underWay...)
		if held := w.Node("clinic").Status().Mail.HeldUp; len(held) != 1 || held[0].From != "home" || held[0].Cause != mail.WasUnderWay {
			t.Errorf("%+v", held)
		}

		later := w.write(0, "m3")
		w.Run(time.Minute)
		w.become(0, "pending", underWay[0], later[0])
		w.cancels(underWay[0])
		w.become(resumption, "delivered", later...)
		w.become(0, "unknown", underWay...)
		w.Start("c3")
		w.opens("clinic")
		w.become(resumption, "delivered", w.write(0, "m4")...)
		w.reads(resumption, "m1", "m3", "m4")
	})
}

func TestAPouchWaitsUntilItsDestinationIsWhole(t *testing.T) {
	w := halfOpenTowns(t, 1)
	w.Run(5 * time.Second)
	w.Kill("clinic")
	id := w.entrusts(byCourier("m1", 0))[0]
	w.Kill("home")
	w.Kill("c3")
	w.Wipe("clinic")
	w.Start("clinic")
	w.opensHalf("clinic")
	w.Run(time.Minute)
	w.reads(0)
	w.Start("c3")
	w.opens("clinic")
	w.Start("home")
	w.become(resumption, "delivered", id)
	w.reads(resumption, "m1")
}

func TestACarriedLetterThatWasOutrunExpiresWhileAnotherWaitsForItsDeadline(t *testing.T) {
	w := halfOpenTowns(t, 1)
	w.Run(5 * time.Second)
	w.each(w.Kill, "clinic", "h3") // so that friend neither carries the letters nor hears of them
	ids := w.entrusts(dueIn(byCourier("m1", 0), 5*time.Minute), dueIn(byCourier("m2", 0), 24*time.Hour))
	w.Run(5 * time.Second)
	w.each(w.Kill, "h1", "h2")
	w.restart("home", w.Wipe)
	w.Start("h3")
	w.opensHalf("home")
	w.Start("clinic")
	w.become(resumption, "delivered", w.write(0, "m3")...)
	w.each(w.Start, "h1", "h2")
	w.become(10*time.Minute, "expired", ids[0])
	w.reads(resumption, "m3")
}

func TestAnAlertsOwnNameWaitsWhileHalfOpenAndThenExpires(t *testing.T) {
	w := halfOpenTowns(t, 1)
	w.Run(5 * time.Second)
	w.Kill("h3")
	w.restart("home", w.Wipe)
	w.opensHalf("home")
	w.startAlert(mail.Alert{ID: "a", Key: "a", NewKey: true, Body: []byte("a"), Deadline: 10 * time.Second, Names: []identity.Name{"home"}})
	w.Run(time.Minute)
	w.Start("h3")
	w.opens("home")
	w.Run(resumption)
	if a, err := w.alert("a"); err != nil || a.Recipients.All()[0].Reason != mail.Expired || len(w.Inbox("home")) != 0 {
		t.Errorf("%+v, %v", a.Recipients.All(), err)
	}
}

func TestALetterThatLostMailHasPassedWaitsForItsDeadline(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		w.each(w.Kill, "clinic", "h1")
		passed := w.write(0, "m1")
		w.Run(resumption)
		w.each(w.Kill, "h2", "h3")
		w.restart("home", w.Wipe)
		w.each(w.Start, "clinic", "h1")
		w.opensHalf("home")
		w.become(2*resumption, "delivered", w.write(0, "m2")...)

		w.Kill("h1")
		w.restart("home", w.Wipe)
		w.each(w.Start, "h2", "h3")
		if err := w.GiveUp("home", "h1"); err != nil {
			t.Fatal(err)
		}
		w.opens("home")
		w.become(2*resumption, "delivered", w.write(0, "m3")...)
		w.become(0, "pending", passed...)
		w.reads(resumption, "m2", "m3")
	})
}

func TestAPassedLetterIsNotUnknownThoughItsDestinationWasFull(t *testing.T) {
	w := halfOpenTowns(t, 1)
	w.IgnoreInbox("clinic", true)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.SetDiskFull("clinic", true)
	w.each(w.Kill, "h1", "h2")
	passed := w.write(0, "m2")
	w.Run(resumption)
	w.Kill("h3")
	w.restart("home", w.Wipe)
	w.each(w.Start, "h1", "h2")
	w.opensHalf("home")
	for _, label := range labels("m", 3, 9) {
		offer := labelled("clinic", label, 0)
		offer.Deadline = time.Second
		w.accept(offer)
		w.Run(5 * time.Second)
	}
	w.SetDiskFull("clinic", false)
	w.become(2*resumption, "delivered", w.write(0, "m10")...)
	w.Start("h3")
	w.opens("home")
	w.Run(resumption)
	if w.state(passed[0]) == "unknown" {
		t.Error("it is unknown")
	}
}

// The list is so long that the alert writes no letter to a name that is off.
func TestNewMailOfAHalfOpenNodeDoesNotPassWhatAnAlertInHandOwes(t *testing.T) {
	w := halfOpenTowns(t, 1)
	w.Run(5 * time.Second)
	w.Kill("clinic")
	names := []identity.Name{"c1"}
	for _, label := range labels("off-", 1, 1100) {
		names = append(names, identity.Name(label))
	}
	w.startAlert(mail.Alert{ID: "a", Key: "a", Body: []byte("alert"), Deadline: time.Hour, Names: append(names, "clinic")})
	w.Run(resumption)
	w.Kill("h3")
	w.restart("home", w.Wipe)
	w.opensHalf("home")
	w.Start("clinic")
	w.become(resumption, "delivered", w.accept(labelled("c1", "after the alert", 0)).ID)
	if answer := w.try("home", labelled("clinic", "m1", 0)); !errors.Is(answer.Err, mail.ErrCatchingUp) {
		t.Fatal(answer.Err)
	}
	w.Start("h3")
	w.opens("home")
	w.become(2*resumption, "delivered", w.write(0, "m1")...)
	w.reads(resumption, "alert", "m1")
}

// With no old letter, the new one must flow, as its friends may never return. Nothing in reach tells the two histories apart.
func TestLimitNewMailOfAHalfOpenNodePassesALetterThatOnlyAbsentFriendsHave(t *testing.T) {
	var inReach [2]int
	for old := range inReach {
		w := halfOpenTowns(t, 1)
		w.Run(5 * time.Second)
		w.each(w.Kill, "clinic", "h3")
		offer := labelled("clinic", "m1", 0)
		offer.IdempotencyKey = "m1"
		if old == 1 {
			w.accept(offer)
		}
		w.Run(5 * time.Second)
		w.each(w.Kill, "h1", "h2")
		w.restart("home", w.Wipe)
		inReach[old], _ = w.held("h3", "home", "")
		w.each(w.Start, "clinic", "h3")
		w.opensHalf("home")
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.each(w.Start, "h1", "h2")
		w.opens("home")
		w.reads(resumption, "m2")
		w.become(resumption, "delivered", w.accept(offer).ID)
		w.reads(resumption, "m2", "m1")
	}
	if inReach[0] != inReach[1] {
		t.Errorf("the friend in reach holds %d bytes in one history, and %d in the other", inReach[0], inReach[1])
	}
}

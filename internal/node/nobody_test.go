package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func (w *towns) outcomeOf(id string) (outcome mail.Outcome) {
	w.Do("home", func(n *node.Node, now time.Duration) { outcome, _ = n.Sent(now, id) })
	return outcome
}

func (w *towns) failsForNobody(state string, ids ...string) {
	w.t.Helper()
	w.become(resumption, state, ids...)
	for _, id := range ids {
		if outcome := w.outcomeOf(id); !outcome.NoSuchPerson {
			w.t.Fatalf("its sender is told %+v", outcome)
		}
	}
}

func TestMailForNobodyFailsWithItsCause(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := twoTowns(t, seed, 2, 10_000)
		offer := forPerson("ana", "m1", 5000)
		offer.IdempotencyKey = "first"
		id := w.accept(offer).ID
		w.failsForNobody("expired", id)
		if err := w.try("clinic", offer).Err; !errors.Is(err, mail.ErrNoSuchAddressee) {
			t.Errorf("her own node says %v", err)
		}

		w.adds(firstAna, nil)
		w.covered("home")
		w.lose("home")
		w.failsForNobody("expired", id, w.accept(offer).ID) // a repeat is the same letter
		w.getsJust(firstAna, w.accept(forPerson("ana", "m2", 0)).ID)
		w.getsJust(mail.Person{})
	})
}

func TestMailForNobodyFailsWhileAFriendOfItsDestinationIsOff(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := twoTowns(t, seed, 2, 10_000)
		w.Kill("c2")
		id := w.accept(forPerson("ana", "m1", 0)).ID
		w.failsForNobody("unconfirmed", id)
		w.adds(firstAna, nil)
		w.each(w.Kill, "home", "clinic")
		w.each(w.Start, "home", "clinic", "c2")
		w.failsForNobody("expired", id)
		w.getsJust(firstAna)
		w.getsJust(mail.Person{})
	})
}

// Its destination may forget the refusal once the sender has that, so the cause must be in the sender's log.
func TestMailForNobodyKeepsItsCauseWhileItIsUnconfirmed(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("c2")
	id := w.accept(forPerson("ana", "m1", 0)).ID
	w.failsForNobody("unconfirmed", id)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.Kill("clinic")
	w.lose("home")
	w.failsForNobody("unconfirmed", id)
	w.trims("home")
	w.covered("home")
	w.lose("home", w.Wipe)
	w.failsForNobody("unconfirmed", id)
	w.each(w.Start, "clinic", "c2")
	w.failsForNobody("expired", id)
}

func TestARefusedLetterExpiresThoughLaterMailPassesItAtAHalfOpenNode(t *testing.T) {
	knownissue.Expect(t, "A refused message can be unknown after one lost disk")
	w := halfOpenTowns(t, 1)
	w.Kill("c3")
	id := w.accept(forPerson("ana", "m1", 0)).ID
	w.failsForNobody("unconfirmed", id)
	w.drownClinic()
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.Start("c3")
	w.opens("clinic")
	w.failsForNobody("expired", id)
}

func TestARunOfMailForNobodyHoldsUpNoOtherMail(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.adds(firstAna, nil)
	w.CutPower("clinic")
	var ids []string
	for i := range 1000 {
		ids = append(ids, w.accept(forPerson("anna", fmt.Sprint("m", i), 0)).ID)
	}
	hers := w.accept(forPerson("ana", "hers", 0)).ID
	w.Start("clinic")
	w.become(resumption, "delivered", hers)
	w.failsForNobody("expired", ids...)
}

func TestCouriersBringBackThatThereIsNoSuchPerson(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := twoTowns(t, seed, 2, 10_000)
		w.adds(firstAna, nil)
		w.CutPower("clinic")
		stray, hers := dueIn(byCourier("m1", 0), 24*time.Hour), byCourier("m2", 0)
		stray.Person, hers.Person = "anna", "ana"
		ids := w.entrusts(stray, hers)
		w.turnOf("clinic", time.Minute)
		w.opens("clinic")
		w.getsJust(firstAna, ids[1])
		w.getsJust(mail.Person{})
		w.turnOf("home", time.Minute)
		w.Run(resumption)
		if outcome := w.outcomeOf(ids[0]); outcome.State != mail.Failed || !outcome.NoSuchPerson {
			t.Errorf("its sender is told %+v", outcome)
		}
	})
}

func TestMailForTheGuestsOfANodeWithNewKeysWaitsADayForThem(t *testing.T) {
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("clinic")
	write := func(person string) string {
		return w.accept(mail.Offer{To: "clinic", Deadline: 48 * time.Hour, Fields: mail.Fields{Person: person}}).ID
	}
	hers, mistyped, owners := write(firstAna.Name), write("anna"), write("")
	w.Replace("clinic")
	w.Start("clinic")
	w.become(time.Minute, "delivered", owners)
	w.Run(time.Hour)
	w.restart("clinic")
	w.opens("clinic")
	w.adds(firstAna, nil)
	w.become(time.Minute, "delivered", hers)
	if w.Run(22 * time.Hour); w.state(mistyped) != "pending" {
		t.Errorf("the other letter is %s", w.state(mistyped))
	}
	w.Run(2 * time.Hour)
	w.failsForNobody("expired", mistyped)
}

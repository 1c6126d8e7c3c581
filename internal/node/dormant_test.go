package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// carryToAReplacedClinic has couriers take a letter for Ana, whom the clinic's new keys lack. The clinic is left off.
func carryToAReplacedClinic(t *testing.T, seed uint64) (w guesthouse, id string) {
	w = guesthouse{halfOpenTowns(t, seed)}
	w.Kill("clinic")
	w.Replace("clinic")
	w.IgnoreInbox("clinic", true)
	w.Start("clinic")
	w.become(time.Minute, "delivered", w.write(0, "hello")...)
	w.Kill("clinic")
	hers := byCourier("carried", 0)
	hers.Person = "ana"
	id = w.accept(hers).ID
	w.handsOver(id, "h1", "h2", "h3")
	return w, id
}

func TestACarriedLetterForAMissingGuestWaitsOnlyWhileItHoldsUpNothing(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		for _, alone := range []bool{true, false} {
			w, hers := carryToAReplacedClinic(t, seed)
			w.Start("clinic")
			w.Run(2 * resumption)
			if w.become(0, "pending", hers); alone {
				w.add(earlierTray)
				w.become(resumption, "delivered", hers)
				w.has("", "carried")
				continue
			}
			w.become(resumption, "delivered", w.write(0, "for the desk")...)
			w.become(resumption, "expired", hers)
			w.add(earlierTray)
			w.Run(resumption)
			w.has("")
		}
	})
}

func TestCarriedMailPassesALetterForAMissingGuest(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w, hers := carryToAReplacedClinic(t, seed)
		id := w.accept(byCourier("for the desk", 0)).ID
		w.handsOver(id, "h1", "h2", "h3")
		w.Kill("home")
		w.Start("clinic")
		if w.Run(2 * resumption); w.Node("clinic").Status().Mail.Received != 1 {
			t.Fatal("the couriers have not brought the later letter")
		}
		w.add(earlierTray)
		w.Start("home")
		w.become(resumption, "delivered", id)
		w.become(resumption, "expired", hers)
		w.has("")
	})
}

// answerToHer has Ana write to home, and returns the answer.
func (w guesthouse) answerToHer() mail.Offer {
	answer := labelled("clinic", "answer", 0)
	w.call(func(n *node.Node, now time.Duration, done func(error)) {
		question := labelled("home", "question", 0)
		question.FromPerson, question.Author, question.IdempotencyKey = "ana", earlierTray, "k"
		n.Send(now, question, func(accepted mail.Accepted, err error) {
			answer.Person, answer.ReplyTo = "ana", accepted.ID
			done(err)
		})
	})
	return answer
}

func TestAnAnswerToARenewedPersonWaitsAside(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := guesthouse{halfOpenTowns(t, seed)}
		w.add(earlierTray)
		answer := w.answerToHer()
		w.drownClinic("c3")
		w.Run(5 * time.Second)
		w.renew(0)
		id := w.accept(answer).ID
		w.Run(5 * time.Second)
		w.become(resumption, "delivered", w.write(0, "for the desk")...)
		w.become(0, "pending", id)
		w.becomesWhole("c3")
		w.become(resumption, "delivered", id)
		w.has("", "answer")
	})
}

func TestALetterThatAskedForCouriersStaysAsideWhileAHalfOpenNodeIsSilent(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := guesthouse{halfOpenTowns(t, seed)}
		w.add(earlierTray)
		w.drownClinic("c3")
		hers := byCourier("hers", 0)
		hers.Person = "ana"
		id := w.accept(hers).ID
		w.Run(5 * time.Second)
		w.Pause("clinic")
		meanwhile := w.write(0, "meanwhile")
		w.Run(time.Duration(3+10*seed) * time.Second)
		w.Resume("clinic")
		w.become(resumption, "delivered", meanwhile...)
		w.become(resumption, "delivered", w.write(0, "for the desk")...)
		w.become(0, "pending", id)
		w.becomesWhole("c3")
		w.become(resumption, "delivered", id)
	})
}

func TestRoomForOneLetterBringsBackNoneThatARenewedPersonCannotHave(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		for _, olderFirst := range []bool{true, false} {
			w := guesthouse{halfOpenTowns(t, seed)}
			w.add(earlierTray)
			answer := w.answerToHer()
			w.Run(5 * time.Second)
			w.each(w.Kill, "clinic", "c3")
			var waiting string
			if olderFirst {
				waiting = w.offer("older")
				w.Run(10 * time.Second)
				w.Pause("home") // so that both letters ask together
			}
			w.Wipe("clinic")
			w.Start("clinic")
			w.opensHalf("clinic")
			w.Run(5 * time.Second)
			if olderFirst {
				w.renew(0)
				w.Resume("home")
			}
			plain := w.offer("newer")
			if !olderFirst {
				waiting = w.accept(answer).ID
				w.Run(5 * time.Second)
				w.renew(0)
				w.become(resumption, "delivered", plain)
			}
			w.become(resumption, "delivered", w.write(0, "for the desk")...)
			w.become(0, "pending", waiting)
			w.becomesWhole("c3")
			w.become(resumption, "delivered", waiting, plain)
		}
	})
}

// The daemon calls her a successor if the settings have a forward for her name.
func TestAGuestWithAForwardGetsTheMailThatWaitedAtNewKeys(t *testing.T) {
	w := guesthouse{halfOpenTowns(t, 1)}
	w.Kill("clinic")
	w.Replace("clinic")
	w.IgnoreInbox("clinic", true)
	w.Start("clinic")
	id := w.offer("waiting")
	w.Run(time.Minute)
	w.call(func(n *node.Node, now time.Duration, done func(error)) {
		n.People().Add(now, mail.Person{Name: "ana", Tray: laterTray, Successor: true}, done)
	})
	w.become(resumption, "delivered", id)
	w.restart("clinic")
	w.opens("clinic")
	if w.has("", "waiting"); !w.ana().Successor {
		t.Error("a forward from the time of the old keys would get her mail")
	}
}

func TestARenewedPersonGetsMailFromOneWhoWroteOnlyToHerNode(t *testing.T) {
	knownissue.Expect(t, "A renewed person's mail can wait behind a letter that was for someone else")
	w := guesthouse{halfOpenTowns(t, 1)}
	reader := &follower{towns: w.towns}
	w.add(earlierTray)
	w.become(resumption, "delivered", w.write(0, "for the desk")...)
	reader.has("for the desk")
	w.drownClinic("c3")
	w.Run(5 * time.Second)
	w.renew(0)
	w.write(0, "lets its sender in")
	reader.has("for the desk", "lets its sender in")
	w.become(resumption, "delivered", w.offer("hers"))
}

func TestACarriedLetterForAMissingGuestOutlastsLaterMail(t *testing.T) {
	knownissue.Expect(t, "Mail for a dormant or renewed person can fail early")
	w, hers := carryToAReplacedClinic(t, 1)
	w.Start("clinic")
	w.become(2*resumption, "delivered", w.write(0, "for the desk")...)
	w.add(earlierTray)
	w.become(resumption, "delivered", hers)
}

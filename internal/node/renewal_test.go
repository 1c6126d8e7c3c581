package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// A guesthouse is a clinic whose guests are all called ana.
type guesthouse struct{ *towns }

const earlierTray, laterTray mail.Tray = 100, 101

func (w guesthouse) call(what func(n *node.Node, now time.Duration, done func(error))) {
	w.t.Helper()
	err := errors.New("no answer")
	w.Do("clinic", func(n *node.Node, now time.Duration) { what(n, now, func(answer error) { err = answer }) })
	if w.Run(5 * time.Second); err != nil {
		w.t.Fatal(err)
	}
}

func (w guesthouse) add(tray mail.Tray) {
	w.t.Helper()
	w.call(func(n *node.Node, now time.Duration, done func(error)) {
		n.People().Add(now, mail.Person{Name: "ana", Tray: tray}, done)
	})
}

func (w guesthouse) remove() {
	w.t.Helper()
	her := w.ana()
	w.call(func(n *node.Node, now time.Duration, done func(error)) { n.People().Remove(now, her, done) })
}

func (w guesthouse) renew(proof mail.Tray) {
	w.t.Helper()
	w.call(func(n *node.Node, now time.Duration, done func(error)) {
		n.People().RenewHolder(now, mail.Person{Name: "ana", Tray: proof}, done)
	})
}

func (w guesthouse) ana() (her mail.Person) {
	w.Do("clinic", func(n *node.Node, now time.Duration) { her, _ = n.People().Find(now, "ana") })
	return her
}

func (w guesthouse) offer(label string) string {
	w.t.Helper()
	offer := labelled("clinic", label, 0)
	offer.Person = "ana"
	return w.accept(offer).ID
}

// deliver has a sender with no earlier mail write to her.
func (w guesthouse) deliver(label string) {
	w.t.Helper()
	offer := labelled("clinic", label, 0)
	offer.Person = "ana"
	w.try("h1", offer)
	w.Run(10 * time.Second)
}

// has reads her tray from a cursor.
func (w guesthouse) has(after string, want ...string) (next string) {
	w.t.Helper()
	var got []string
	her := w.ana()
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		messages, cursor, err := n.Tray(her.Tray).Inbox(now, after, 10)
		for _, m := range messages {
			got = append(got, strings.TrimSpace(string(m.Body)))
		}
		if next = cursor; err != nil || !slices.Equal(got, want) {
			w.t.Fatalf("%+v has %q, and not %q: %v", her, got, want, err)
		}
	})
	return next
}

func (w guesthouse) becomesWhole(dark ...string) {
	w.t.Helper()
	w.each(w.Start, dark...)
	w.within(2*resumption, "the clinic to be whole", func() bool { return w.Node("clinic").Status().Mail.CaughtUp && !w.Node("clinic").HalfOpen() })
	w.Run(5 * time.Second)
}

// loseBesideAStaleFriend leaves only c3 in reach, which was off for what happens meanwhile. It returns the first Ana's cursor.
func loseBesideAStaleFriend(t *testing.T, seed uint64, meanwhile func(guesthouse)) (w guesthouse, cursor string) {
	return loseSoBesideAStaleFriend(t, seed, meanwhile, func(w guesthouse) { w.Wipe("clinic") })
}

func loseSoBesideAStaleFriend(t *testing.T, seed uint64, meanwhile, lose func(guesthouse)) (w guesthouse, cursor string) {
	w = guesthouse{halfOpenTowns(t, seed)}
	w.each(w.Kill, "c1", "c2")
	w.add(earlierTray)
	w.become(resumption, "delivered", w.offer("read"))
	cursor = w.has("", "read")
	w.become(resumption, "delivered", w.offer("unread"))
	w.each(w.Start, "c1", "c2")
	w.Run(20 * time.Second)
	w.Kill("c3")
	meanwhile(w)
	w.Run(5 * time.Second)
	w.each(w.Kill, "clinic", "c1", "c2")
	lose(w)
	w.each(w.Start, "clinic", "c3")
	w.opensHalf("clinic")
	w.Run(5 * time.Second)
	return w, cursor
}

func passOn(w guesthouse) {
	w.remove()
	w.add(laterTray)
	w.become(resumption, "delivered", w.offer("hers"))
}

func TestARenewalGivesNobodyTheMailOrTheIDOfARemovedPerson(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(guesthouse)
		proof     mail.Tray
		want      []string
	}{
		"passed on":             {passOn, 0, []string{"hers", "new"}},
		"passed on, with proof": {passOn, laterTray, []string{"hers", "new"}},
		"removed":               {guesthouse.remove, 0, []string{"new"}},
	} {
		t.Run(name, func(t *testing.T) {
			threeSeeds(t, func(t *testing.T, seed uint64) {
				w, cursor := loseBesideAStaleFriend(t, seed, c.meanwhile)
				w.renew(c.proof)
				lent := w.ana()
				if c.proof != 0 { // a cursor is of one tray
					cursor = ""
				}
				w.deliver("new")
				w.has(cursor, "new")
				w.restart("clinic")
				w.opensHalf("clinic")
				w.Run(5 * time.Second)
				w.has(cursor, "new")
				w.becomesWhole("c1", "c2")
				for range 2 {
					w.has("", c.want...)
					w.Do("clinic", func(n *node.Node, now time.Duration) {
						all, _ := n.People().All(now)
						_, old := n.People().OpenedBy(now, mail.Person{Name: "ana", Tray: earlierTray})
						her, err := n.People().OpenedBy(now, mail.Person{Name: "ana", Tray: lent.Tray | mail.OnLoan})
						if len(all) != 1 || her != all[0] || her.Tray == earlierTray || !her.Successor || old == nil {
							t.Errorf("the people are %+v; her token opens %+v (%v), and the first one's gets %v", all, her, err, old)
						}
					})
					w.restart("clinic")
					w.becomesWhole()
				}
			})
		})
	}
}

func TestOnlyAProofGivesARenewedPersonHerOlderMailAtOnce(t *testing.T) {
	for proof, want := range map[mail.Tray][]string{0: {"new"}, earlierTray: {"unread", "new"}} {
		w, cursor := loseBesideAStaleFriend(t, 1, func(guesthouse) {})
		w.renew(proof)
		w.deliver("new")
		w.has(cursor, want...)
		w.becomesWhole("c1", "c2")
		if w.has(cursor, "unread", "new"); w.ana() != (mail.Person{Name: "ana", Tray: earlierTray}) {
			t.Errorf("she is %+v", w.ana())
		}
	}
}

func TestALetterThatMayBeForAnEarlierHolderWaitsUntilTheNodeIsWhole(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		var id string
		w, _ := loseBesideAStaleFriend(t, seed, func(w guesthouse) {
			w.Kill("clinic")
			offer := labelled("clinic", "for the first", 0)
			offer.Person = "ana"
			id = w.try("h1", offer).ID
			w.Run(5 * time.Second)
			w.Pause("h1")
			w.Start("clinic")
			w.opens("clinic")
			passOn(w)
		})
		w.renew(0)
		w.Resume("h1")
		w.Run(resumption)
		w.has("")
		w.becomesWhole("c1", "c2")
		w.Run(resumption)
		if w.has("", "hers"); id == "" {
			t.Error("the letter was not accepted")
		}
	})
}

func TestAPersonWhoseRecordIsDarkCanBeRenewedByHerToken(t *testing.T) { renewInTheDark(t, earlierTray) }

func TestAPersonWhoseRecordIsDarkCanBeRenewedAfterARestore(t *testing.T) {
	knownissue.Expect(t, "A person whose record is only at absent friends cannot be renewed")
	renewInTheDark(t, 0)
}

func renewInTheDark(t *testing.T, proof mail.Tray) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := guesthouse{halfOpenTowns(t, seed)}
		w.Kill("c3")
		w.add(earlierTray)
		w.become(resumption, "delivered", w.offer("old"))
		w.each(w.Kill, "clinic", "c1", "c2")
		waiting := w.offer("waiting")
		w.Wipe("clinic")
		w.each(w.Start, "clinic", "c3")
		w.opensHalf("clinic")
		w.renew(proof)
		w.deliver("new")
		w.has("", "new")
		w.becomesWhole("c1", "c2")
		w.become(resumption, "delivered", waiting)
		w.has("", "old", "new", "waiting")
	})
}

func TestRemovingARenewedPersonRemovesTheOneWhoHadTheName(t *testing.T) {
	w, _ := loseBesideAStaleFriend(t, 1, passOn)
	w.renew(0)
	w.remove()
	w.becomesWhole("c1", "c2")
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		if all, err := n.People().All(now); len(all) > 0 || !n.Tray(laterTray).Empty() {
			t.Errorf("the people are %+v: %v", all, err)
		}
	})
}

func TestANameThatWasOnceRemovedTwiceCanBeRenewed(t *testing.T) {
	w := guesthouse{halfOpenTowns(t, 1)}
	w.each(w.Kill, "c2", "c3")
	w.add(earlierTray)
	w.remove()
	w.Do("clinic", func(n *node.Node, now time.Duration) { n.People().RemoveAbsent(now, "ana", func(error) {}) })
	w.Run(5 * time.Second)
	w.add(laterTray)
	w.drownClinic()
	w.Run(5 * time.Second)
	if w.renew(0); w.ana().Tray != laterTray {
		t.Errorf("she is %+v", w.ana())
	}
}

// The owner's cursor lets home in, and hers has not passed home's earlier letter.
func TestNoLetterIsDeliveredThatItsPersonCannotSee(t *testing.T) {
	for _, added := range []bool{true, false} {
		w := guesthouse{halfOpenTowns(t, 1)}
		owner := &follower{towns: w.towns}
		if !added {
			w.add(earlierTray)
			w.become(resumption, "delivered", w.offer("unread"))
		}
		w.become(resumption, "delivered", w.write(0, "m1")...)
		owner.has("m1")
		w.drownClinic("c3")
		owner.has("m1")
		if added {
			w.add(earlierTray)
			w.become(resumption, "delivered", w.offer("new"))
			w.has("", "new")
			continue
		}
		w.renew(0)
		id := w.offer("new")
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.become(0, "pending", id)
		w.becomesWhole("c3")
		w.become(resumption, "delivered", id)
		w.has("", "unread", "new")
	}
}

// One of her readers has had the earlier letter, and its cursor lets the sender in.
func TestARenewedPersonsSecondReaderGetsHerMailInOrder(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := guesthouse{halfOpenTowns(t, seed)}
		w.add(earlierTray)
		w.become(resumption, "delivered", w.offer("earlier"))
		first := w.has("", "earlier")
		w.drownClinic("c3")
		w.Run(5 * time.Second)
		w.renew(0)
		w.has(first)
		w.become(resumption, "delivered", w.offer("later"))
		w.has(first, "later")
		second := w.has("")
		w.becomesWhole("c3")
		w.has(second, "earlier", "later")
	})
}

func TestALetterFromBeforeTheLossHoldsUpNoMailForOthers(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := guesthouse{halfOpenTowns(t, seed)}
		w.add(earlierTray)
		w.each(w.Kill, "c3", "clinic")
		hers := w.offer("hers")
		w.Run(5 * time.Second)
		w.Wipe("clinic")
		w.Start("clinic")
		w.opensHalf("clinic")
		w.renew(0)
		w.Run(resumption)
		w.become(resumption, "delivered", w.write(0, "for the desk")...)
		w.Run(resumption)
		w.become(0, "pending", hers)
		w.becomesWhole("c3")
		w.become(resumption, "delivered", hers)
	})
}

func TestAnAnswerToALetterFromBeforeTheLossWaitsForItsAuthor(t *testing.T) {
	var asked string
	w, _ := loseBesideAStaleFriend(t, 1, func(w guesthouse) {
		offer := labelled("h1", "what was the result?", 0)
		offer.FromPerson, offer.Author, offer.IdempotencyKey = "ana", earlierTray, "k"
		asked = w.try("clinic", offer).ID
		passOn(w)
	})
	w.renew(0)
	answer := labelled("clinic", "positive", 0)
	answer.Person, answer.ReplyTo = "ana", asked
	if err := w.try("h1", answer).Err; err != nil || asked == "" {
		t.Fatal(err)
	}
	w.Run(resumption)
	w.has("")
	w.becomesWhole("c1", "c2")
	w.Run(resumption)
	w.has("", "hers")
}

func TestACursorOfATrayOnLoanGoesOnOnceTheNodeIsWhole(t *testing.T) {
	w, _ := loseBesideAStaleFriend(t, 1, passOn)
	w.renew(0)
	w.deliver("new")
	cursor := w.has("", "new")
	w.becomesWhole("c1", "c2")
	w.has(w.has(cursor, "hers"))
}

func (w guesthouse) givesUp(dark ...identity.Name) {
	w.t.Helper()
	for _, friend := range dark {
		if err := w.GiveUp("clinic", friend); err != nil {
			w.t.Fatal(err)
		}
	}
	w.becomesWhole()
}

func renewAndGiveUp(t *testing.T, proof mail.Tray) guesthouse {
	w, _ := loseBesideAStaleFriend(t, 1, passOn)
	w.renew(proof)
	w.deliver("new")
	w.givesUp("c1", "c2")
	w.has("", "new")
	return w
}

func TestAProvenHolderKeepsHerNameThoughTheFriendsThatKnewAreGivenUp(t *testing.T) {
	w := renewAndGiveUp(t, laterTray)
	w.restart("clinic")
	w.becomesWhole()
	w.has("", "new")
	w.each(w.Start, "c1", "c2")
	w.Run(2 * resumption)
	if w.has("", "hers", "new"); w.ana().Tray != laterTray {
		t.Errorf("she is %+v", w.ana())
	}
}

func TestARenewalWithNoProofGivesNoEarlierHoldersMailAfterAGiveUp(t *testing.T) {
	knownissue.Expect(t, "A guest can get the mail of her name's last holder after a give-up")
	renewAndGiveUp(t, 0)
}

// After a reboot her token proves nothing. But the row in hand does not list its tray, and so is the older.
func TestALaterHoldersTokenKeepsTheLastOnesMailFromHerAfterAGiveUp(t *testing.T) {
	for name, steps := range map[string]func() guesthouse{
		"renewed first": func() guesthouse { return renewAndGiveUp(t, laterTray|mail.OnLoan) },
		"given up first": func() guesthouse {
			w, _ := loseBesideAStaleFriend(t, 1, passOn)
			w.givesUp("c1", "c2")
			w.renew(laterTray | mail.OnLoan)
			w.deliver("new")
			return w
		},
	} {
		w := steps()
		for range 2 {
			w.has("", "new")
			w.Do("clinic", func(n *node.Node, now time.Duration) {
				if _, err := n.People().Find(now, earlierTray.StandInName()); err != nil || n.Tray(earlierTray).Empty() {
					t.Errorf("%s: the earlier mail has no stand-in: %v", name, err)
				}
			})
			w.restart("clinic")
			w.becomesWhole()
		}
		w.each(w.Start, "c1", "c2")
		w.Run(2 * resumption)
		want := []string{"hers", "new"}
		if name == "given up first" { // she was made the next holder, so what comes back has a stand-in
			want = want[1:]
		}
		if w.has("", want...); w.Node("clinic").Tray(laterTray).Empty() || !w.ana().Successor {
			t.Errorf("%s: she is %+v", name, w.ana())
		}
	}
}

func TestAnEarlierHoldersTokenTakesNobodysMailAfterAGiveUp(t *testing.T) {
	for _, halfOpen := range []bool{true, false} {
		w := guesthouse{halfOpenTowns(t, 1)}
		w.Kill("c3")
		w.add(earlierTray)
		passOn(w)
		if w.drownClinic("c3"); halfOpen {
			w.renew(earlierTray | mail.OnLoan)
		}
		w.givesUp("c3")
		w.renew(earlierTray | mail.OnLoan)
		w.has("", "hers")
	}
}

// The second Ana was added while the first one's row was at a friend that was away, so her row lists no earlier holder.
func TestATokenOfAHolderThatTheRowNeverKnewOpensNoneOfHerMail(t *testing.T) {
	for _, halfOpen := range []bool{true, false} {
		w := guesthouse{halfOpenTowns(t, 1)}
		w.each(w.Kill, "c2", "c3")
		w.add(earlierTray)
		w.become(resumption, "delivered", w.offer("the first one's"))
		w.each(w.Kill, "clinic", "c1")
		w.Wipe("clinic")
		w.each(w.Start, "clinic", "c2", "c3")
		w.opensHalf("clinic")
		w.givesUp("c1")
		w.add(laterTray)
		w.deliver("hers")
		w.Kill("clinic")
		if w.RestoreBackup("clinic"); halfOpen {
			w.Start("clinic")
			w.opensHalf("clinic")
			w.Run(5 * time.Second)
			w.renew(earlierTray | mail.OnLoan)
			w.becomesWhole("c1")
		} else {
			w.becomesWhole("c1", "clinic")
		}
		w.Run(2 * resumption)
		w.renew(earlierTray | mail.OnLoan)
		w.has("", "hers")
	}
}

func TestAPersonWhoseRecordIsDarkCanBeRenewedAfterAReboot(t *testing.T) {
	renewInTheDark(t, earlierTray|mail.OnLoan)
}

func TestARestoredFoldersTokenProvesNothing(t *testing.T) {
	w, cursor := loseSoBesideAStaleFriend(t, 1, passOn, func(w guesthouse) { w.RestoreBackup("clinic") })
	w.renew(earlierTray)
	w.deliver("new")
	w.has(cursor, "new")
}

func TestACursorOfATrayOnLoanIsTakenAfterTheNextLoss(t *testing.T) {
	w, _ := loseBesideAStaleFriend(t, 1, passOn)
	w.renew(0)
	w.deliver("new")
	cursor := w.has("", "new")
	w.becomesWhole("c1", "c2")
	w.Run(time.Minute)
	w.each(w.Kill, "clinic", "c3")
	w.Wipe("clinic")
	w.Start("clinic")
	w.opensHalf("clinic")
	w.Run(5 * time.Second)
	w.renew(0)
	w.has(cursor)
}

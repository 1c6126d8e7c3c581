package node_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// A follower reads the clinic's inbox with a cursor that outlasts its disk. With a name, the node keeps its cursor instead.
type follower struct {
	*towns
	name   identity.Name
	cursor string
	got    []string
}

// page reads one, and acknowledges it if the follower has a name.
func (f *follower) page() {
	f.t.Helper()
	f.Do("clinic", func(n *node.Node, now time.Duration) {
		var messages []mail.Message
		var next string
		var err error
		if f.name == "" {
			messages, next, err = n.Inbox(now, f.cursor, 2)
		} else if messages, next, err = readers.Of(n).Inbox(now, f.name, "", 2); errors.Is(err, readers.ErrNoSuchReader) {
			readers.Of(n).Add(now, f.name, func(error) {})
			return
		} else if len(messages) > 0 {
			readers.Of(n).Ack(now, f.name, next, func(error) {})
		}
		if err == nil {
			f.cursor = next
		} else if !errors.Is(err, mail.ErrCatchingUp) {
			f.t.Fatal(err)
		}
		for _, m := range messages {
			if f.got = append(f.got, strings.TrimSpace(string(m.Body))); m.Recovered {
				f.t.Errorf("%s is marked as recovered", m.Body)
			}
		}
	})
}

// has reads for as long as mail may take, and wants to have had just those.
func (f *follower) has(want ...string) {
	f.t.Helper()
	for start := f.Now(); f.Now()-start < resumption; f.Run(500 * ms) {
		f.page()
	}
	if !slices.Equal(f.got, want) {
		f.t.Fatalf("the reader %q has had %q, and not %q", f.name, f.got, want)
	}
}

func halfOpenTowns(t *testing.T, seed uint64) *towns {
	return twoTowns(t, seed, 3, 10_000)
}

func (w *towns) drownClinic(dark ...string) {
	w.t.Helper()
	w.Run(5 * time.Second)
	w.each(w.Kill, dark...)
	w.restart("clinic", w.Wipe)
	w.opensHalf("clinic")
}

// deliverFrom has a friend of home write to the clinic.
func (w *towns) deliverFrom(sender identity.Name, label string) {
	w.t.Helper()
	answer := w.try(sender, labelled("clinic", label, 0))
	w.within(resumption, label, func() bool {
		return slices.ContainsFunc(w.Outcomes(sender), func(o sim.Outcome) bool { return o.ID == answer.ID && o.State == mail.Delivered })
	})
}

func TestACursorLetsInMailThatOnlyReadersWhoHavePassedItGet(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		ahead, bare := &follower{towns: w}, &follower{towns: w}
		w.become(resumption, "delivered", w.write(0, "m1", "m2")...)
		ahead.has("m1", "m2")
		w.drownClinic("c3")
		bare.has()
		id := w.write(0, "m3")[0]
		if w.Run(resumption); w.state(id) != "pending" {
			t.Fatalf("with no sign that its earlier mail was read, a letter is %s", w.state(id))
		}
		ahead.has("m1", "m2", "m3")
		w.deliverFrom("h1", "first")
		w.become(resumption, "delivered", w.write(0, "m4")...)
		w.restart("clinic")
		w.opensHalf("clinic")
		w.become(resumption, "delivered", w.write(0, "m5")...)
		w.deliverFrom("h1", "second")
		bare.has("first", "second")
		ahead.has("m1", "m2", "m3", "first", "m4", "m5", "second")

		w.Start("c3")
		w.opens("clinic")
		bare.has("first", "second", "m1", "m2", "m3", "m4", "m5")
		ahead.has("m1", "m2", "m3", "first", "m4", "m5", "second")
	})
}

func TestAReaderWithACursorGoesOnInTheOldLog(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		slow := &follower{towns: w}
		w.become(resumption, "delivered", w.write(0, "m1")...)
		slow.has("m1")
		w.become(resumption, "delivered", w.write(0, "m2", "m3", "m4")...)
		w.restart("clinic")
		w.become(resumption, "delivered", w.write(0, "m5")...)
		w.drownClinic("c3")
		w.write(0, "m6")
		w.reads(0)
		slow.has(labels("m", 1, 6)...)
		w.reads(0)

		w.Start("c3")
		w.opens("clinic")
		slow.has(labels("m", 1, 6)...)
		w.reads(resumption, labels("m", 1, 6)...)
	})
}

func TestAReaderStopsAtTheFirstHoleOfTheOldLog(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		slow := &follower{towns: w}
		w.become(resumption, "delivered", w.write(0, "m1")...)
		slow.has("m1")
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.Kill("c1")
		w.Kill("c2")
		w.become(2*resumption, "delivered", w.write(0, "m3")...)
		w.Run(time.Second)
		w.Kill("c3")
		w.each(w.Start, "c1", "c2")
		w.Cut("clinic", "c1")
		w.Cut("clinic", "c2")
		w.restart("clinic", w.Wipe)
		w.Restore("clinic", "c1")
		w.Restore("clinic", "c2")
		w.opensHalf("clinic")
		w.write(0, "m4")
		slow.has("m1", "m2")

		w.Start("c3")
		w.opens("clinic")
		slow.has(labels("m", 1, 4)...)
	})
}

func TestAReaderDoesNotGoOnInTheOldLogAfterASecondLoss(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		slow := &follower{towns: w}
		w.become(resumption, "delivered", w.write(0, "m1")...)
		slow.has("m1")
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.drownClinic("c3")
		w.drownClinic()
		slow.has("m1")
		w.Start("c3")
		w.opens("clinic")
		slow.has("m1", "m2")
	})
}

func TestAHalfOpenNodeFreesNothingThatAnAbsentReaderNeeds(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		pager, printer := &follower{towns: w, name: "pager"}, &follower{towns: w, name: "printer"}
		printer.has()
		w.become(resumption, "delivered", w.write(0, "m1")...)
		pager.has("m1")
		w.become(resumption, "delivered", w.write(0, "m2")...)
		pager.has("m1", "m2")
		w.drownClinic("c3")
		w.write(0, "m3")
		pager.has("m1", "m2", "m3")
		w.deliverFrom("h1", "first")
		pager.has("m1", "m2", "m3", "first")

		w.Start("c3")
		w.opens("clinic")
		printer.has("m1", "m2", "m3", "first")
		pager.has("m1", "m2", "m3", "first")
		if unread := w.Node("clinic").Status().Mail.Unread; unread != 0 {
			t.Errorf("%d are not freed", unread)
		}
	})
}

func formatFiveNote(p mail.Person) mail.Note {
	data := wire.AppendMillis(binary.BigEndian.AppendUint64(nil, uint64(p.Tray)), 0)
	return mail.Note{Key: mail.PeopleNotes.Of(p.Name), Data: append(data, p.Name...)}
}

func TestAPersonsMailWaitsUntilSheIsRenewedOrTheNodeIsWhole(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		call := func(what func(n *node.Node, now time.Duration, done func(error))) {
			t.Helper()
			err := errors.New("no answer")
			w.Do("clinic", func(n *node.Node, now time.Duration) { what(n, now, func(answer error) { err = answer }) })
			if w.Run(5 * time.Second); err != nil {
				t.Fatal(err)
			}
		}
		names := []string{"ana", "ben", "cy"}
		for i, name := range names {
			call(func(n *node.Node, now time.Duration, done func(error)) {
				if person := (mail.Person{Name: name, Tray: mail.Tray(100 + i)}); seed == 2 { // as an upgraded node has them
					n.ChangeNotes(now, nil, []mail.Note{formatFiveNote(person)}, done)
				} else {
					n.People().Add(now, person, done)
				}
			})
		}
		w.drownClinic("c3")
		ids := map[string]string{}
		for _, name := range append(names, "") {
			offer := labelled("clinic", "for "+name, 0)
			offer.Person = name
			ids[name] = w.accept(offer).ID
		}
		w.become(resumption, "delivered", ids[""])
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			if _, err := n.People().Find(now, "ana"); !errors.Is(err, mail.ErrCatchingUp) || len(n.People().Dormant()) != len(names) {
				t.Errorf("%v are dormant: %v", n.People().Dormant(), err)
			}
		})
		call(func(n *node.Node, now time.Duration, done func(error)) { n.People().Renew(now, "ana", done) })
		call(func(n *node.Node, now time.Duration, done func(error)) { n.People().RemoveAbsent(now, "cy", done) })
		w.become(resumption, "delivered", ids["ana"])
		w.Run(resumption)
		w.become(0, "pending", ids["ben"], ids["cy"])

		w.Start("c3")
		w.become(2*resumption, "delivered", ids["ben"])
		w.become(resumption, "expired", ids["cy"])
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			if all, err := n.People().All(now); len(all) != 2 || n.Tray(100).Status(now).Unread != 1 || n.Tray(101).Status(now).Unread != 1 {
				t.Errorf("the people are %v: %v", all, err)
			}
		})
	})
}

func TestALetterThatHasLeftForADormantPersonBlocksNoOtherMail(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		w.drownClinic("c3")
		w.become(resumption, "delivered", w.write(0, "lets its sender in")...)
		w.Kill("clinic")
		hers := labelled("clinic", "for ana", 0)
		hers.Person, hers.Couriers = "ana", mail.WithCouriers
		w.accept(hers)
		w.Run(resumption) // couriers take it, so it cannot step aside
		w.Start("clinic")
		w.opensHalf("clinic")
		w.become(resumption, "delivered", w.write(0, "for the desk")...)
	})
}

func TestANameThatPassesOnWhileHalfOpenGetsNoOlderMail(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		add := func(tray mail.Tray) {
			w.Do("clinic", func(n *node.Node, now time.Duration) {
				n.People().Add(now, mail.Person{Name: "guest", Tray: tray}, func(error) {})
			})
			w.Run(5 * time.Second)
		}
		w.Kill("c3")
		add(100)
		w.each(w.Kill, "clinic", "c1", "c2") // only these have her row
		offer := labelled("clinic", "for the first guest", 0)
		offer.Person = "guest"
		id := w.accept(offer).ID
		w.Wipe("clinic")
		w.each(w.Start, "clinic", "c3")
		w.opensHalf("clinic")
		w.Do("clinic", func(n *node.Node, now time.Duration) { n.People().RemoveAbsent(now, "guest", func(error) {}) })
		w.Run(10 * time.Second)
		add(101)
		w.Run(resumption)
		w.each(w.Start, "c1", "c2")
		w.become(2*resumption, "expired", id)
	})
}

func TestARestartBeforeTheLossHoldsUpNobodyThoughItsRecordIsDark(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		reader := &follower{towns: w}
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.Kill("c3")
		w.restart("clinic")
		w.deliverFrom("h1", "other")
		reader.has("m1", "other")
		w.each(w.Kill, "clinic", "c1", "c2")
		w.Wipe("clinic")
		w.each(w.Start, "clinic", "c3")
		w.opensHalf("clinic")
		w.write(0, "m2")
		reader.has("m1", "other", "m2")
	})
}

func TestAnAbandonedEntryIsMarkedIfTheMailThatPassedItIsLost(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		reader := &follower{towns: w}
		w.become(resumption, "delivered", w.write(0, "m1")...)
		reader.has("m1")
		w.each(w.Kill, "c1", "c2")
		w.Run(time.Minute)
		underWay := w.write(0, "m2")
		for w.Node("clinic").Status().Mail.Unread < 2 {
			w.Run(100 * time.Microsecond)
		}
		w.each(func(friend identity.Name) { w.Cut("home", friend) }, "h1", "h2", "h3")
		w.Run(5 * time.Second)
		w.Kill("c3")
		w.restart("clinic", w.Wipe)
		w.each(w.Start, "c1", "c2")
		w.opensHalf("clinic")
		w.each(func(friend identity.Name) { w.Restore("home", friend) }, "h1", "h2", "h3")
		w.write(0, "m3")
		w.Run(10 * time.Minute)
		reader.has("m1")
		w.become(0, "pending", underWay...)
		w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, underWay[0], func(mail.Outcome, error) {}) })
		reader.has("m1", "m3")
		w.become(0, "unknown", underWay...)

		w.each(w.Kill, "c1", "c2")
		w.restart("clinic", w.Wipe)
		w.Start("c3")
		for _, friend := range []identity.Name{"c1", "c2"} {
			if err := w.GiveUp("clinic", friend); err != nil {
				t.Fatal(err)
			}
		}
		w.opens("clinic")
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			if messages, _, err := n.Inbox(now, reader.cursor, 9); len(messages) != 1 || !messages[0].Recovered {
				t.Errorf("after m3, the reader gets %+v: %v", messages, err)
			}
		})
	})
}

func TestMailThatTurnsUpAfterAHalfOpenSpellHasItsTrueAge(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := halfOpenTowns(t, seed)
		w.Run(time.Minute)
		w.each(w.Kill, "c1", "c2")
		sent := w.Now()
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.each(w.Kill, "c3", "clinic")
		w.Run(time.Minute)
		w.Wipe("clinic")
		w.Start("clinic")
		w.Run(resumption)
		w.each(w.Start, "c1", "c2")
		w.opensHalf("clinic")
		if err := w.GiveUp("clinic", "c3"); err != nil {
			t.Fatal(err)
		}
		w.opens("clinic")
		w.Start("c3")
		w.Run(time.Minute)
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			messages, _, err := n.Inbox(now, "", 9)
			if len(messages) != 1 || (messages[0].Age-(w.Now()-sent)).Abs() > time.Second {
				t.Errorf("%v after it was sent, the inbox has %+v: %v", w.Now()-sent, messages, err)
			}
		})
	})
}

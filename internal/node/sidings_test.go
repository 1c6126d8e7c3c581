package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

var nextBed = mail.Person{Name: "bob", Tray: 9}

func forPerson(name, label string, size int) mail.Offer {
	offer := labelled("clinic", label, size)
	offer.Person = name
	return offer
}

// fillsTray has the clinic write her blank letters until it is refused.
func (w *towns) fillsTray(p mail.Person) {
	for w.Node("clinic").Tray(p.Tray).Used() < 1 {
		w.try("clinic", forPerson(p.Name, "", mail.MaxBody))
		w.Run(10 * ms)
	}
}

// emptiesTray reads and frees all that is in it, and returns what home wrote.
func (w *towns) emptiesTray(p mail.Person) (read []mail.Message) {
	w.t.Helper()
	if err := w.finish(func(n *node.Node, now time.Duration, done func(error)) {
		var cursor string
		read, cursor, _ = n.Tray(p.Tray).Inbox(now, "", 1000)
		entries, _ := n.Tray(p.Tray).Passed(now, []string{cursor})
		n.Free(now, entries, done)
	}); err != nil {
		w.t.Fatal(err)
	}
	if len(read) == 0 {
		return nil
	}
	return append(slices.DeleteFunc(read, func(m mail.Message) bool { return m.From != "home" }), w.emptiesTray(p)...)
}

func (w *towns) getsJust(p mail.Person, ids ...string) {
	w.t.Helper()
	var got []string
	for range 60 {
		for _, m := range w.emptiesTray(p) {
			got = append(got, m.ID)
		}
		w.Run(time.Second)
	}
	if !slices.Equal(got, ids) {
		w.t.Fatalf("%s got %d of %d: %.300s", p.Name, len(got), len(ids), fmt.Sprint(got))
	}
}

func withAFullPerson(t *testing.T, seed uint64) *towns {
	w := twoTowns(t, seed, 2, 100_000)
	w.adds(firstAna, nil)
	w.adds(nextBed, nil)
	w.fillsTray(firstAna)
	return w
}

func (w *towns) refusesMailForAna() {
	w.t.Helper()
	if err := w.try("home", forPerson("ana", "more", 0)).Err; !errors.As(err, new(*mail.Busy)) {
		w.t.Fatalf("a further offer got %v", err)
	}
}

func TestMailForAFullPersonWaitsAndHerNeighboursPasses(t *testing.T) {
	t.Parallel()
	for _, end := range []identity.Name{"home", "clinic"} {
		for _, loss := range []string{"a restart", "a lost disk", "an old disk", "an image", "a restore"} {
			t.Log(loss, " at ", end)
			w := withAFullPerson(t, 1)
			w.Kill("clinic") // so that all are accepted
			var hers, his []string
			for i := range 6 {
				hers = append(hers, w.accept(forPerson("ana", "a", i*12_000)).ID)
				his = append(his, w.accept(forPerson("bob", "b", 0)).ID)
			}
			w.Start("clinic")
			w.Snapshot(end)
			w.become(resumption, "delivered", his...)
			w.refusesMailForAna()
			losses := w.lossesOfHome()
			losses["a restore"] = w.restores
			w.lose(end, losses[loss])
			his = append(his, w.accept(forPerson("bob", "b", 0)).ID)
			w.getsJust(nextBed, his...)
			w.become(0, "pending", hers...)
			w.refusesMailForAna()
			w.getsJust(firstAna, hers...)
			w.become(0, "delivered", hers...)
			w.getsJust(firstAna, w.accept(forPerson("ana", "a", 0)).ID)
		}
	}
}

func TestMailForAFullPersonExpiresAtItsDeadline(t *testing.T) {
	t.Parallel()
	w := withAFullPerson(t, 1)
	offer := forPerson("ana", "a", 0)
	offer.Deadline = 2 * time.Minute
	id := w.accept(offer).ID
	for range 3 { // the clinic then keeps no verdict as old as hers
		w.become(resumption, "delivered", w.accept(forPerson("bob", "b", 0)).ID)
	}
	w.lose("home")
	w.Run(100 * time.Second)
	w.become(0, "pending", id)
	w.become(resumption, "expired", id)
	w.getsJust(firstAna)
}

func TestABurstOverdrawsATrayOnlyByWhatHadLeft(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 100_000)
	w.adds(firstAna, nil)
	w.Kill("clinic")
	var hers []string
	for range 150 {
		hers = append(hers, w.accept(forPerson("ana", "a", 60_000)).ID)
	}
	owners := w.write(0, "m1")
	w.Start("clinic")
	w.become(resumption, "delivered", owners...)
	if unread := w.Node("clinic").Tray(firstAna.Tray).Status(0).Unread; unread > 90 {
		t.Errorf("she has %d photos", unread)
	}
	w.getsJust(firstAna, hers...)
}

func TestAFullPersonKeepsNoNeighbourOutOfABatch(t *testing.T) {
	t.Parallel()
	w := withAFullPerson(t, 1)
	for range 4 {
		w.accept(forPerson("ana", "a", 0))
		w.Run(time.Second)
	}
	batch := mail.Batch{}
	for _, name := range []string{"ana", "bob"} {
		offer := forPerson(name, "m", 0)
		offer.Batch = batch
		if err := w.try("home", offer).Err; (err == nil) != (name == "bob") {
			t.Errorf("the offer to %s got %v", name, err)
		}
	}
}

func TestCarriedMailForAFullPersonArrivesInOrder(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := withAFullPerson(t, 1)
	w.CutPower("clinic")
	var ids []string
	for _, name := range strings.Fields("ana ana ana ana ana ana ana ana ana ana bob") {
		offer := byCourier("m", 60_000)
		offer.Person = name
		ids = append(ids, w.accept(offer).ID)
	}
	trip := func() {
		w.Run(2 * handOver)
		w.turnOf("clinic", time.Minute)
		w.Run(resumption)
		w.turnOf("home", time.Minute)
		w.Run(resumption)
	}
	trip()
	trip()
	w.become(0, "delivered", ids[10])
	w.become(0, "pending", ids[9])
	w.refusesMailForAna()
	for range 5 {
		trip()
	}
	w.become(0, "delivered", ids...)
	w.turnOf("clinic", time.Minute)
	w.opens("clinic")
	w.getsJust(firstAna, ids[:10]...)
}

func TestEachAddressGetsItsMailOnceAndInOrderWhileTraysFillAndDisksAreLost(t *testing.T) {
	long.Test(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, dice := withAFullPerson(t, seed), rand.New(rand.NewPCG(seed, 3))
			all := []mail.Person{firstAna, nextBed, {}}
			sent, got, mayFail := map[string][]string{}, map[string][]string{}, map[string]bool{}
			read := func(p mail.Person) {
				for _, m := range w.emptiesTray(p) {
					got[p.Name] = append(got[p.Name], m.ID)
				}
			}
			for range 60 {
				p, end := all[dice.IntN(3)], []identity.Name{"home", "home", "clinic"}[dice.IntN(3)]
				switch step := dice.IntN(12); {
				case step < 6:
					for range 1 + dice.IntN(12) {
						offer := forPerson(all[dice.IntN(3)].Name, "m", []int{0, 200, 60_000}[dice.IntN(3)])
						if offer.Urgent = len(offer.Body) < 1000 && dice.IntN(4) == 0; dice.IntN(8) == 0 {
							offer.Deadline = 5 * time.Second
						}
						if a := w.try("home", offer); a.Err == nil {
							sent[offer.Person], mayFail[a.ID] = append(sent[offer.Person], a.ID), offer.Deadline < time.Hour
						}
					}
				case step < 8:
					read(p)
				case step == 8 && p.Name != "":
					w.fillsTray(p)
				case step == 9:
					w.CutPower(end)
					w.Start(end)
					w.opens(end)
				case step == 10:
					w.lose(end, w.Wipe)
					w.covered(end)
				}
				w.Run(time.Duration(dice.Int64N(int64(ms) << dice.IntN(14))))
			}
			for range 60 {
				for _, p := range all {
					read(p)
				}
				w.Run(time.Second)
			}
			for _, p := range all {
				want := slices.DeleteFunc(sent[p.Name], func(id string) bool { return mayFail[id] && w.state(id) == "expired" })
				if w.become(0, "delivered", want...); !slices.Equal(got[p.Name], want) {
					t.Errorf("%q got %v, want %v", p.Name, got[p.Name], want)
				}
			}
		})
	}
}

func (w *towns) restores(name identity.Name) { w.RestoreBackup(name) }

func TestMailForAFullPersonOutlastsARestoreAndStillFailsForCertain(t *testing.T) {
	t.Parallel()
	for _, passing := range []int{0, 3} {
		w, short := withAFullPerson(t, 1), forPerson("ana", "a", 2000)
		short.Deadline = 2 * time.Minute
		ids := []string{w.accept(short).ID}
		for range 3 {
			ids = append(ids, w.accept(forPerson("ana", "a", 60_000)).ID)
		}
		for w.Run(time.Second); passing > 0; passing-- {
			w.become(resumption, "delivered", w.accept(forPerson("bob", "b", 0)).ID)
		}
		w.covered("home")
		w.lose("home", w.restores)
		w.cancels(ids[1])
		w.lose("home")
		w.become(2*time.Minute+resumption, "expired", ids[:2]...)
		w.getsJust(firstAna, ids[2:]...)
		w.lose("home", w.Wipe)
		w.become(0, "expired", ids[:2]...)
		w.become(0, "delivered", ids[2:]...)
	}
}

// Only a friend that is given up knows what went: her second letter after the first was cancelled, or a neighbour's.
func asideAfterALostLetter(t *testing.T, hers bool) (_ *towns, id string) {
	w := withAFullPerson(t, 1)
	first, second := w.accept(forPerson("ana", "a", 0)).ID, w.accept(forPerson("ana", "a", 0)).ID
	w.Run(resumption)
	w.Kill("h1")
	if w.Run(resumption); hers {
		w.cancels(first)
		w.getsJust(firstAna, second)
	} else {
		w.getsJust(nextBed, w.accept(forPerson("bob", "b", 0)).ID)
	}
	w.Kill("h2")
	w.IgnoreOutcomes("home")
	w.restart("home", w.Wipe, func(identity.Name) { w.Start("h1") })
	w.Run(resumption)
	w.GiveUp("home", "h2")
	w.opens("home")
	return w, first
}

func TestALetterThatIsAsideNeverFollowsALaterOneThatIsLost(t *testing.T) {
	t.Parallel()
	bothHistories(t, func(t *testing.T, hers bool) {
		w, first := asideAfterALostLetter(t, hers)
		w.getsJust(firstAna)
		if state := w.state(first); state != "expired" && state != "unknown" {
			t.Errorf("it is %s", state)
		}
		w.getsJust(firstAna, w.accept(forPerson("ana", "a", 0)).ID)
	})
}

func TestALetterThatIsAsideOutlastsANeighboursThatIsLost(t *testing.T) {
	knownissue.Expect(t, "Mail for a full person can still fail early")
	w, first := asideAfterALostLetter(t, false)
	w.getsJust(firstAna, first)
}

func TestABacklogForAFullPersonKeepsOutNoNeighboursMail(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := withAFullPerson(t, 1)
	w.Kill("clinic")
	for w.Run(resumption); w.try("home", forPerson("ana", "a", 60_000)).Err == nil; {
	}
	w.Start("clinic")
	w.Run(resumption)
	w.getsJust(nextBed, w.accept(forPerson("bob", "b", 60_000)).ID)
}

func TestALetterThatHasWaitedForRoomKeepsItsPlaceInTheOutbox(t *testing.T) {
	t.Parallel()
	w, hers := withAFullPerson(t, 1), byCourier("a", 0)
	hers.Person = "ana"
	want := []string{w.accept(hers).ID, w.accept(labelled("absent", "b", 0)).ID}
	w.Run(time.Second)
	w.CutPower("clinic") // so it comes back, for the couriers
	for range 2 {
		w.Run(2 * handOver)
		w.Do("home", func(n *node.Node, now time.Duration) {
			first, cursor, _ := n.Outbox(now, "", 1)
			rest, _, _ := n.Outbox(now, cursor, 9)
			if got := append(first, rest...); !slices.EqualFunc(got, want, func(m mail.Waiting, id string) bool { return m.ID == id }) || got[0].WaitingFor == mail.ForRoom {
				t.Errorf("it lists %+v", got)
			}
		})
		w.lose("home")
	}
}

func TestFullPeopleAtOneNameLeaveRoomForOtherNames(t *testing.T) {
	t.Parallel()
	w := &towns{Network: settledWith(t, sim.Options{Seed: 1, Memory: 2 << 20}, cable("home", "clinic", ms, 100_000), cable("home", "h1", ms, 100_000)), t: t}
	w.IgnoreInbox("clinic", true)
	for i := range 14 {
		guest := mail.Person{Name: fmt.Sprint("guest", i), Tray: nextBed.Tray + mail.Tray(i)}
		w.adds(guest, nil)
		w.fillsTray(guest)
		for range 250 {
			w.Send("home", forPerson(guest.Name, "a", 0))
		}
		w.Run(5 * time.Second)
	}
	w.accept(labelled("h1", "b", 0))
}

func listsAFullPersonsFailureOnce(t *testing.T, restarts bool) {
	w, offer := withAFullPerson(t, 1), forPerson("ana", "a", 0)
	offer.Deadline = 2 * time.Minute
	id := w.accept(offer).ID
	w.Run(resumption)
	w.Kill("h1")
	w.Kill("h2")
	w.become(2*time.Minute, "unconfirmed", id)
	before, cursor, _ := w.Node("home").Outcomes(w.Now(), "", 10)
	w.restart("home", w.Wipe, func(identity.Name) { w.Start("h1"); w.Start("h2") })
	w.opens("home")
	if w.become(resumption, "expired", id); restarts {
		w.lose("home")
		w.Run(resumption)
	}
	after, _, err := w.Node("home").Outcomes(w.Now(), cursor, 10)
	if len(before) != 1 || len(after) != 1 || after[0].Reason != mail.Expired {
		t.Error(before, after, err)
	}
}

func TestAFullPersonsFailureIsListedOnce(t *testing.T) { listsAFullPersonsFailureOnce(t, false) }

func TestAFullPersonsFailureIsListedOnceAfterAFurtherRestart(t *testing.T) {
	listsAFullPersonsFailureOnce(t, true)
}

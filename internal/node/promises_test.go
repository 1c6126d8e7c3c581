package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// These are promises that the fault search seldom or never meets, or judges with some slack.

func due(to identity.Name, label string, deadline time.Duration) mail.Offer {
	return mail.Offer{To: to, Body: []byte(label), Deadline: deadline}
}

func keyed(to identity.Name, label string, size int) mail.Offer {
	offer := labelled(to, label, size)
	offer.IdempotencyKey = label
	return offer
}

// A friend that has stopped admitting its loss is taken at its word, so it must show what is missing.
func TestARefilledFriendIsEnoughToKeepALetterFromComingTwice(t *testing.T) {
	onSeeds(t, func(w *towns, friends int) {
		others := labels("c", 1, friends)[1:]
		w.each(w.Kill, others...)
		w.Run(resumption)
		ids := w.write(0, "m1")
		w.within(resumption, "it to arrive", func() bool { return w.Node("clinic").Status().Mail.Unread == 1 })
		w.Kill("home") // before it hears of that
		w.reads(resumption, "m1")
		w.restart("c1", w.Wipe, func(name identity.Name) { w.Disk(name).SetFree(8<<10 - disk.FullReserve/2) }) // only marks fit
		w.Run(resumption)
		w.restart("clinic", w.Wipe)
		w.each(w.Start, append(others, "home")...)
		w.become(resumption, "unknown", ids...)
		w.reads(0, "m1")
	})
}

// Whichever friends held the mail, one that has lost its disk leaves it with two copies.
func TestWhatAFriendLostHasTwoCopiesAgain(t *testing.T) {
	for _, second := range []string{"c1", "c2", "c3"} {
		w := twoTowns(t, 1, 3, 10_000)
		sent := labels("m", 1, 20)
		w.become(resumption, "delivered", w.write(3000, sent...)...)
		w.restart("c1", w.Wipe)
		w.Run(resumption)
		for _, fault := range []func(identity.Name){w.Kill, w.Wipe, w.Start} {
			w.each(fault, "clinic", second)
		}
		w.reads(resumption, sent...)
	}
}

func TestADestinationShowsASenderThatItsDiskIsOld(t *testing.T) {
	t.Run("cold", func(t *testing.T) { aDestinationShowsAnOldDisk(t, false) })
	t.Run("warm", func(t *testing.T) { aDestinationShowsAnOldDisk(t, true) })
}

func aDestinationShowsAnOldDisk(t *testing.T, warm bool) {
	w := twoTowns(t, 1, 3, 10_000)
	w.Cut("home", "h3") // so it hears nothing of the lost branch
	w.Snapshot("home")
	lost := w.write(0, "m1")
	w.within(resumption, "it to arrive", func() bool { return w.Node("clinic").Status().Mail.Unread == 1 })
	w.each(w.Kill, "home", "h1", "h2") // before the outcome, or its client's cursor would be a sign
	w.RollbackImage("home")
	if files, _ := w.Cache("home"); !warm {
		clear(files)
	}
	w.Start("home")
	w.Restore("home", "h3")
	answer := w.Send("home", labelled("clinic", "finds it out", 0))
	w.Run(resumption)
	if !answer.Done || answer.Err != nil && !errors.Is(answer.Err, mail.ErrCatchingUp) { // the destination may be heard first
		t.Fatalf("the offer was answered %+v", *answer)
	}
	if closed := w.Node("home").Status().Mail.Closed; closed == nil || !strings.Contains(closed.Cause, "clinic knows of mail") {
		t.Fatalf("it is not the destination that closed it: %+v", closed)
	}
	w.waitsFor("home", "h1", "h2")
	w.each(w.Start, "h1", "h2")
	w.become(resumption, "delivered", lost...)
}

func TestDeadlinesAndClocks(t *testing.T) {
	const day, to1970, off = 24 * time.Hour, -60 * 365 * 24 * time.Hour, 20 * time.Second
	for name, c := range map[string]struct {
		running, whileOff time.Duration // steps of the time of day
		offCounts         bool          // even if no friend has timed it
	}{
		"time switched off counts":      {0, 0, true},
		"a step forward":                {day, 0, true},
		"a step back":                   {-day, 0, true},
		"a boot in 1970":                {0, to1970, false},
		"a boot a day earlier":          {0, -day, false},
		"1970, and then the right time": {to1970, -to1970, false},
	} {
		play := func(t *testing.T, friendsStayOn bool) {
			w := twoTowns(t, 1, 2, 10_000)
			w.Kill("clinic")
			failsAt, slack := w.Now()+time.Minute, 2*time.Second
			if !c.offCounts && !friendsStayOn { // the time since the last reading was written is lost too
				failsAt, slack = failsAt+off, slack+time.Minute/8
			}
			short, long := w.accept(due("clinic", "short", time.Minute)), w.accept(due("clinic", "long", time.Hour))
			w.Run(15 * time.Second) // just after a reading was written, so that the step needs a write of its own
			w.StepClock("home", c.running)
			w.Run(3 * time.Second)
			w.restart("home", func(name identity.Name) {
				if !friendsStayOn {
					w.restart("h1")
					w.restart("h2")
				}
				w.Run(off)
				w.StepClock(name, c.whileOff)
			})
			w.Run(failsAt - ms - w.Now())
			w.become(0, "pending", short.ID)
			w.become(slack, "unconfirmed", short.ID)
			w.Start("clinic")
			w.become(resumption, "delivered", long.ID)
		}
		t.Run(name, func(t *testing.T) { play(t, false) })
		t.Run(name+", timed by friends", func(t *testing.T) { play(t, true) })
	}
}

func TestEqualBodiesUnderAFrozenClockAreAllDelivered(t *testing.T) {
	w := twoTowns(t, 1, 2, 10_000)
	w.SetClock("home", time.Date(2030, time.May, 1, 0, 0, 0, 0, time.UTC), true)
	var ids []string
	for _, fault := range []func(identity.Name){func(identity.Name) {}, w.Wipe, w.Wipe} {
		w.restart("home", fault)
		ids = append(ids, w.write(0, slices.Repeat([]string{"same"}, 100)...)...)
	}
	w.IgnoreInbox("clinic", false)
	w.become(resumption, "delivered", ids...)
	var read []string
	for _, m := range w.Inbox("clinic") {
		read = append(read, m.ID)
	}
	if distinct := len(slices.Compact(slices.Sorted(slices.Values(ids)))); !slices.Equal(read, ids) || distinct != len(ids) {
		t.Errorf("%d letters got %d ids, and %d were read", len(ids), distinct, len(read))
	}
}

func TestEachDeadlineIsReportedOnceThoughTheSenderRestarts(t *testing.T) {
	const count = 1000
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("clinic")
	start := w.Now()
	w.flood(count, func(i int) mail.Offer { return due("clinic", "", start+10*time.Second+time.Duration(i)*2*ms-w.Now()) })
	w.Run(start + 10_500*ms - w.Now())
	for range 3 {
		w.restart("home", func(identity.Name) { w.Run(100 * ms) })
		w.Run(700 * ms)
	}
	w.Run(2 * time.Second)
	failed := map[string]bool{}
	for _, o := range w.Outcomes("home") {
		if failed[o.ID] || o.Reason != mail.Unconfirmed {
			t.Fatalf("%+v; it had failed before: %t", o, failed[o.ID])
		}
		failed[o.ID] = true
	}
	if len(failed) != count {
		t.Errorf("%d have failed", len(failed))
	}
}

// 512 hops of 15 ms take as long as these.
func TestMailCrossesAPathWithARoundTripOf15Seconds(t *testing.T) {
	const hops = 25
	var links []sim.Link
	for i := range hops {
		links = append(links, cable(nth(i), nth(i+1), 7500*ms/hops, 1000))
	}
	net, err := sim.New(links, sim.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	net.Settle(2 * sim.SettleLimit)
	var offered []time.Duration
	for i := range 20 {
		offered = append(offered, net.Now())
		net.Send("n0", due(nth(hops), fmt.Sprint(i), time.Hour))
		net.Run(time.Second)
	}
	net.Run(resumption)
	read := net.Inbox(nth(hops))
	if len(read) != len(offered) {
		t.Fatalf("%d have arrived", len(read))
	}
	for i, m := range read {
		if string(m.Body) != fmt.Sprint(i) || m.At-offered[i] > resumption || m.Hops != hops {
			t.Errorf("letter %s came in place %d, after %s and %d hops", m.Body, i, m.At-offered[i], m.Hops)
		}
	}
}

func TestARepeatDuringTheSyncWaitsForItAndGetsTheSameID(t *testing.T) {
	w := twoTowns(t, 1, 2, 10_000)
	first, second := w.Send("home", keyed("clinic", "once", 0)), w.Send("home", keyed("clinic", "once", 0))
	if second.Done {
		t.Fatal("the repeat was answered before the letter was on disk")
	}
	w.reads(time.Second, "once")
	if first.Err != nil || first.Copies != 3 || second.Accepted != first.Accepted {
		t.Errorf("%+v and %+v", *first, *second)
	}
}

func TestARepeatNeedsNoRoomAndCountsOnlyTheCopiesThatExist(t *testing.T) {
	w := twoTowns(t, 1, 2, 10_000)
	w.each(w.Kill, "h1", "h2", "clinic")
	offer := keyed("clinic", "accepted alone", 20_000)
	first := w.accept(offer)
	w.restart("home")
	w.opens("home")
	w.SetDiskFull("home", true)
	if again := w.try("home", offer); again.Err != nil || again.Accepted != first || first.Copies != 1 {
		t.Errorf("first %+v, and with a full disk %+v", first, *again)
	}
	w.Start("h1")
	for again := first; again.Copies == 1; w.Run(ms) {
		again = w.try("home", offer).Accepted
		size, _ := w.held("h1", "home", "")
		if again.ID != first.ID || again.Copies > 1+size/len(offer.Body) || w.Now() > time.Hour {
			t.Fatalf("%+v, while the one friend holds %d bytes", again, size)
		}
	}
}

func TestAnOfferThatTheDiskRefusedNeverArrives(t *testing.T) {
	for _, from := range []identity.Name{"home", "clinic"} {
		w := twoTowns(t, 1, 2, 10_000)
		w.SetDiskFull(from, true)
		if refused := w.try(from, keyed("clinic", "note", 0)); refused.Err == nil {
			t.Fatalf("%s accepted it", from)
		}
		w.SetDiskFull(from, false)
		w.reads(0)
		w.try(from, keyed("clinic", "note", 0))
		w.reads(resumption, "note")
	}
}

func TestPowerCutAtEveryStepOfALetter(t *testing.T) {
	long.Test(t)
	t.Parallel()
	offer := keyed("clinic", "once", 2000)
	for _, victim := range []identity.Name{"home", "h1", "c1", "clinic"} {
		for _, loss := range []string{"nothing", "wipe", "rollback"} {
			for after, over := time.Duration(0), false; !over; after += 3 * ms {
				t.Run(fmt.Sprint(victim, " ", loss, " ", after), func(t *testing.T) {
					w := twoTowns(t, 1, 2, 10_000)
					w.Snapshot(victim)
					first := w.Send("home", offer)
					w.Run(after)
					over = len(w.Outcomes("home")) > 0 || after > time.Second
					w.CutPower(victim)
					if lose := map[string]func(identity.Name){"wipe": w.Wipe, "rollback": w.Rollback}[loss]; lose != nil {
						lose(victim)
					}
					w.Start(victim)
					w.Run(resumption)
					id := first.ID
					if id != "" {
						w.become(0, "delivered", id)
					}
					again := w.accept(offer).ID
					w.become(resumption, "delivered", again)
					w.reads(time.Second, "once")
					if id != "" && id != again {
						t.Errorf("it got the ids %s and %s", id, again)
					}
				})
			}
		}
	}
}

func TestASignFromAFriendsImageIsNotTakenForAClone(t *testing.T) {
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("clinic")
	w.Snapshot("home")
	w.write(0, "m1")
	w.Snapshot("h1")
	w.Kill("h2")
	w.restart("h1", w.Wipe, func(identity.Name) { w.restart("home", w.RollbackImage) })
	w.opens("home")
	w.restart("h1", w.RollbackImage)
	w.Run(resumption)
	w.each(w.Start, "h2", "clinic")
	w.Run(resumption)
	w.write(0, "m2")
	w.reads(resumption, "m1", "m2")
}

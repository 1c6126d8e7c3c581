package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// These are about friends that are small, slow, damaged or given up.

// shrink leaves each friend of those nodes that share. Bodies that have no other copy get pastShare more.
func (w *towns) shrink(share int64, names ...string) {
	w.each(func(name identity.Name) { w.Disk(name).SetFree(4 * share) }, names...)
}

const pastShare = disk.FullReserve / 6

func TestABacklogThatOutgrowsTheFriendsStopsNothing(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 1_000_000)
	w.shrink(300<<10, "h1", "h2")
	w.each(w.Kill, "h1", "h2", "h3")
	w.Run(resumption)
	var ids []string
	sent := labels("m", 1, 2000)
	for _, label := range sent {
		ids = append(ids, w.write(900, label)...)
	}
	w.each(w.Start, "h1", "h2")
	w.reads(resumption, sent...)
	w.become(0, "delivered", ids...)
	if copies := w.accept(labelled("clinic", "after", 900)).Copies; copies != 3 {
		t.Errorf("with room again, an offer has %d copies", copies)
	}
	deliver(t, w.Network, "clinic", "home", resumption)
}

func TestWhatFitsAtNoFriendIsReadAndOnlyThenDelivered(t *testing.T) {
	long.Test(t)
	onSeeds(t, func(w *towns, friends int) {
		w.shrink(100<<10, labels("c", 1, friends)...)
		var last mail.Accepted
		sent := labels("m", 1, friends*(pastShare+200<<10)/60_000)
		for _, label := range sent {
			last = w.accept(labelled("clinic", label, 60_000))
		}
		w.Run(resumption)
		if unread, state := w.Node("clinic").Status().Mail.Unread, w.state(last.ID); unread != len(sent) || state != "pending" {
			w.t.Fatalf("%d of %d can be read, and the last is %s", unread, len(sent), state)
		}
		w.reads(resumption, sent...)
		w.become(0, "delivered", last.ID)
	})
}

func TestWhatFitsNowhereIsSentAgainAfterAWipe(t *testing.T) {
	t.Parallel()
	for _, asked := range []bool{false, true} {
		w := twoTowns(t, 1, 2, 10_000)
		w.each(func(name identity.Name) { w.Disk(name).SetFree(16<<10 - disk.FullReserve/2) }, "c1", "c2") // only marks fit
		w.restart("clinic")
		sent := labels("m", 1, 20)
		ids := w.write(3000, sent...)
		w.Run(resumption)
		if asked {
			var cursor string
			w.within(time.Second, "all to be listed", func() bool { cursor = ""; read, _ := w.page(&cursor); return len(read) == len(sent) })
		}
		w.restart("clinic", w.Wipe)
		w.reads(resumption, sent...)
		w.become(0, "delivered", ids...)
	}
}

func TestAnOfferThatFitsAtNoFriendSaysSoAndIsCopiedWhenThereIsRoom(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("clinic")
	w.shrink(10<<10, "h1", "h2")
	for range 2*pastShare/60_000 + 1 {
		w.accept(labelled("nobody", "it fills the friends", 60_000))
	}
	if copies := w.accept(labelled("clinic", "large", 60_000)).Copies; copies != 1 {
		t.Errorf("it has %d copies", copies)
	}
	w.restart("home")
	if w.Run(resumption); w.Node("home").Status().Mail.Covered {
		t.Error("the status says that all has its copies")
	}
	w.shrink(1<<30, "h1")
	w.Run(resumption)
	w.restart("home", w.Wipe)
	w.Start("clinic")
	w.reads(resumption, "large")
}

// A friend that holds a body past its share must also take the record that ends it.
func TestAFullShareStillTakesAcknowledgementsAndOutcomes(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.shrink(300<<10, "h1", "c1")
	for range 10 {
		w.accept(labelled("nobody", "waits", 60_000))
		w.try("clinic", labelled("nobody", "waits", 60_000))
	}
	ids := w.write(100, "m1", "m2")
	w.become(resumption, "delivered", ids...)
	w.reads(resumption, "m1", "m2")
	w.restart("clinic", w.Wipe)
	w.restart("home", w.Wipe)
	w.reads(resumption, "m1", "m2")
	w.become(0, "delivered", ids...)
}

func TestLeavesDoNotUseUpTheReserveOfAHubWhoseDiskIsFull(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const leaves = 8
	var links []sim.Link
	for i := range leaves {
		links = append(links, cable("hub", nth(i), ms, 100_000))
	}
	net := settled(t, 1, links...)
	for i := range leaves * 10 {
		net.Send(nth(i%leaves), labelled("nobody", "waits", 60_000))
		net.Run(time.Second)
	}
	net.Disk("hub").SetFree(0)
	for i := range leaves * 200 {
		size := 100
		if i/leaves%20 == 0 {
			size = 30_000
		}
		deliverSize(t, net, nth(i%leaves), nth((i+1)%leaves), size, resumption)
	}
}

func TestACatchUpThatOutgrowsTheFriendsOpens(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 1_000_000)
	w.shrink(300<<10, "c1", "c2")
	sent := labels("m", 1, 40)
	w.become(resumption, "delivered", w.write(60_000, sent...)...)
	w.Kill("c3")
	w.restart("clinic", w.Snapshot, w.Rollback)
	w.Run(5 * time.Second)
	if err := w.GiveUp("clinic", "c3"); err != nil {
		t.Fatal(err)
	}
	w.reads(resumption, sent...)
}

func TestOutcomesAreNotForgottenForAFriendsRoom(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 1_000_000)
	w.shrink(20<<10, "h1")
	w.restart("home")
	first := w.write(0, "first")
	w.flood(3000, func(i int) mail.Offer { return labelled("clinic", fmt.Sprint(i), 0) })
	w.become(resumption, "delivered", w.write(0, "last")...)
	w.become(0, "delivered", first...)
}

// radiosAndFibre gives the clinic two radios and a fibre, which is a friend of home's.
func radiosAndFibre(t *testing.T, seed uint64) *towns {
	links := []sim.Link{cable("clinic", "fibre", 2*ms, 100_000), cable("home", "fibre", 2*ms, 100_000)}
	for _, radio := range []identity.Name{"r1", "r2"} {
		links = append(links, cable("clinic", radio, 20*ms, 16), cable("home", radio, 2*ms, 100_000))
	}
	w := &towns{Network: settled(t, seed, links...), t: t}
	w.IgnoreInbox("clinic", true)
	return w
}

func TestCopiesLeaveSlowFriendsForOneThatIsBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := radiosAndFibre(t, seed)
		w.Cut("clinic", "fibre")
		w.Run(resumption)
		for range 2 {
			w.Send("clinic", labelled("nobody", "large", mail.MaxBody))
		}
		w.Run(4 * time.Second)
		w.Restore("clinic", "fibre")
		w.write(0, "insulin")
		w.reads(15*time.Second, "insulin") // the radios would need 80 s
	}
}

func TestACatchUpFetchesFromTheFastFriend(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(3) {
		w := radiosAndFibre(t, seed)
		sent := labels("m", 1, 6)
		w.become(resumption, "delivered", w.write(mail.MaxBody, sent...)...)
		w.Run(5 * time.Minute) // for the second copies
		w.restart("clinic", w.Wipe)
		w.reads(15*time.Second, sent...)
	}
}

func TestDamageToAFriendsCopyClosesNothingAndIsMended(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	sent := labels("m", 1, 5)
	w.become(resumption, "delivered", w.write(0, sent...)...)
	w.Kill("h1")
	w.restart("c1", func(name identity.Name) {
		w.Disk(name).Damage(func(log string, index uint64) bool { return log == "clinic" && index%2 == 0 })
	})
	w.opens("c1") // although h1 is off
	w.Run(resumption)
	w.restart("clinic", w.Wipe)
	w.reads(resumption, sent...)
}

func TestAFriendThatWasGivenUpHoldsCopiesWhenItIsBack(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Kill("c2")
	w.restart("clinic", w.Wipe)
	w.Run(5 * time.Second)
	if err := w.GiveUp("clinic", "c2"); err != nil {
		t.Fatal(err)
	}
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.Start("c2")
	w.Run(resumption)
	for _, fault := range []func(identity.Name){w.Kill, w.Wipe, w.Start} {
		w.each(fault, "clinic", "c1")
	}
	w.reads(resumption, "m1", "m2")
}

func TestAFriendThatWasGivenUpCannotVoidLaterMail(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.restart("c1", w.Wipe, func(identity.Name) { w.restart("clinic", w.Wipe) }) // only after such a loss can a term be lower
	w.opens("clinic")
	w.Change("clinic", "c1", func(c *radio.Conditions) { c.Delay = 200 * ms })
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Run(resumption)
	before, _ := w.held("c2", "clinic", "")
	w.restart("clinic", w.Wipe)
	w.within(resumption, "the new term at c2", func() bool { size, _ := w.held("c2", "clinic", ""); return size > before })
	w.each(w.Kill, "clinic", "c1", "c2") // c1 has not had it
	w.Run(time.Second)
	w.StepClock("clinic", -24*time.Hour) // so the next term is lower
	w.each(w.Start, "clinic", "c1")
	w.Run(resumption)
	if err := w.GiveUp("clinic", "c2"); err != nil {
		t.Fatal(err)
	}
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.Start("c2")
	if w.RunUntil(resumption, func() bool { return !w.Node("clinic").Status().Mail.CaughtUp }) {
		t.Fatal("the clinic closed for the term of the friend that it gave up")
	}
	if keepers := w.Node("clinic").Status().Mail.Keepers; len(keepers) != 2 {
		t.Errorf("the keepers are %v", keepers)
	}
	w.reads(resumption, "m1", "m2")
}

func TestWhatWasConfirmedAloneOutlivesDamageBeforeIt(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("h1")
	w.Run(resumption)
	_, damaged := w.Disk("home").Span(disk.Own)
	w.write(0, "lost")
	kept := w.write(0, "kept")
	w.restart("home", func(name identity.Name) {
		w.Disk(name).Damage(func(log string, index uint64) bool { return log == disk.Own && index == damaged })
	})
	w.Start("h1")
	w.become(resumption, "delivered", kept...)
}

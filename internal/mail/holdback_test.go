package mail

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// cutMidway has n0, whose friends are n1 to n3, lose all but n3 just as it has taken a message from each sender.
// So n3 alone confirms the entries. The senders are n4, behind n1, and n5, behind n3.
func cutMidway(t *testing.T, deadline time.Duration) (w *world, far, near *sending) {
	w = newWorld(t, 1, 6, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 4}, {3, 5}}...)
	a := w.nodes[0]
	w.nodes[4].mail(a, "first", time.Hour)
	w.nodes[5].mail(a, "first", time.Hour)
	w.run(2 * time.Second)
	a.snapshot = a.Clone()
	w.filter = func(from, _ *station, _ *post.Datagram) bool { return from != a }
	far = w.nodes[4].mail(a, "far", deadline)
	w.runUntil(func() bool { return a.box.Status().Received == 3 })
	near = w.nodes[5].mail(a, "near", deadline)
	w.runUntil(func() bool { return a.box.Status().Received == 4 })
	a.reachOnly(3)
	w.filter = nil
	return w, far, near
}

func TestAnEntryThatOnlyAMinorityConfirmedOutlivesTheDisk(t *testing.T) {
	for _, deadline := range []time.Duration{time.Second, time.Hour} {
		for _, restart := range []bool{false, true} {
			for _, lose := range []func(*station){(*station).wipe, (*station).rollBack} {
				w, far, near := cutMidway(t, deadline)
				a := w.nodes[0]
				if restart {
					w.run(100 * ms)
					a.restart(time.Second, func() {})
				}
				w.run(25 * time.Second)
				near.expect("delivered", 1) // it does not wait for the entry before it
				a.restart(time.Second, func() { lose(a); a.reachOnly(1, 2) })
				w.run(20 * time.Second)
				a.reachOnly(1, 2, 3)
				if w.run(20 * time.Second); deadline == time.Hour || far.state() != "expired" {
					far.expect("delivered", 1)
				} else {
					far.expect("expired", 0)
				}
				near.expect("delivered", 1)
			}
		}
	}
}

func TestAHeldEntryIsShownWhenTheFriendsAreBack(t *testing.T) {
	w, far, near := cutMidway(t, time.Hour)
	a := w.nodes[0]
	w.run(20 * time.Second)
	far.expect("pending", 0)
	near.expect("delivered", 1) // and acknowledged, which must not free the entry that the cursor stepped over
	later := w.nodes[4].mail(a, "later", time.Hour)
	a.reachOnly(1, 2, 3)
	w.run(20 * time.Second)
	far.expect("delivered", 1)
	if later.expect("delivered", 1); string(a.read[len(a.read)-1].Body) != "later" || a.box.Status().Unread != 0 {
		t.Errorf("the last read is %q, and %d are left", a.read[len(a.read)-1].Body, a.box.Status().Unread)
	}
}

// n0 takes a message as n2 falls quiet, so n1 alone confirms it. n2 then sees n0 come back on a disk that lacks it.
func TestOneOfTwoFriendsCannotBringADouble(t *testing.T) {
	for _, lose := range []func(*station){(*station).wipe, (*station).rollBack} {
		w := newWorld(t, 1, 3, clique(3)...)
		a, sender := w.nodes[0], w.nodes[2]
		a.snapshot = a.Clone()
		w.filter = func(from, to *station, _ *post.Datagram) bool { return from != a || to != sender }
		m := sender.mail(a, "kept by n1 alone", time.Hour)
		w.runUntil(func() bool { return a.box.Status().Received == 1 })
		w.run(10 * time.Second)
		w.nodes[1].kill()
		a.restart(time.Second, func() { lose(a) })
		w.filter = nil
		w.run(time.Minute)
		w.nodes[1].start()
		w.run(30 * time.Second)
		m.expect("delivered", 1)
	}
}

// A hub that restarts after most of its links were cut is blind, but knows what it took before and during the cut.
func TestARestartDuringACutLosesNoMail(t *testing.T) {
	w := newWorld(t, 1, 6, [][2]int{{0, 1}, {0, 2}, {0, 3}, {3, 4}, {3, 5}}...)
	a, quiet, talking := w.nodes[0], w.nodes[4], w.nodes[5]
	quiet.mail(a, "before the cut", time.Hour)
	w.run(2 * time.Second)
	a.reachOnly(3)
	w.run(10 * time.Second)
	talking.mail(a, "during the cut", time.Hour)
	w.run(2 * time.Second)
	a.kill()
	all := []*sending{quiet.mail(a, "while it was off", time.Hour), talking.mail(a, "while it was off", time.Hour)}
	w.run(3 * time.Second)
	a.start()
	w.run(20 * time.Second)
	for _, m := range all {
		m.expect("delivered", 1)
	}
}

func TestARefusalStandsOnlyAgainstErasThatItOwned(t *testing.T) {
	const stream, taker bootID = 1 << 40, 2 << 40
	const owned, other era = eraFamily + hiddenEra, 2*eraFamily + hiddenEra
	for under, want := range map[era]verdict{owned: refused, other: taken} {
		refusal := inflow{stream, progress{next: 2, gaps: []span{only(1)}}, []run{{0, []era{allEras, owned}, false, only(1)}}, 0}
		taking := inflow{stream, progress{next: 2}, []run{{taker, []era{under}, false, only(1)}}, 0}
		for _, pair := range [][2]inflow{{refusal, taking}, {taking, refusal}} {
			if pair[0].absorb(&pair[1]); pair[0].verdict(1) != want {
				t.Errorf("under era %x the verdict is %d, want %d", under, pair[0].verdict(1), want)
			}
		}
	}
}

// A node that restarts with most friends gone cannot vouch for mail that was sent to it meanwhile.
func TestMailWaitsForABlindNodesFriendsUnlessItBlocksOtherMail(t *testing.T) {
	w := newWorld(t, 1, 6, [][2]int{{0, 1}, {0, 2}, {0, 3}, {3, 4}, {3, 5}}...)
	a := w.nodes[0]
	w.nodes[4].mail(a, "so that the next leaves at once", time.Hour)
	w.nodes[5].mail(a, "so that the next leaves at once", time.Hour)
	w.run(2 * time.Second)
	a.kill()
	a.forgetCursor()
	a.reachOnly(3)
	alone, passed := w.nodes[4].mail(a, "alone", time.Hour), w.nodes[5].mail(a, "passed", time.Hour)
	w.run(3 * time.Second)
	a.start()
	w.run(time.Minute)
	later := w.nodes[5].mail(a, "later", time.Hour)
	w.run(20 * time.Second)
	later.expect("delivered", 1)
	a.reachOnly(1, 2, 3)
	w.run(20 * time.Second)
	alone.expect("delivered", 1)
	passed.expectAtDeadline("expired", 0)
}

func TestAnEntryThatWasReadJustBeforeACrashIsInTheFirstListing(t *testing.T) {
	w := newWorld(t, 1, 3, clique(3)...)
	a := w.nodes[0]
	a.hoarding = true
	w.nodes[1].mail(a, "read", time.Hour)
	w.runUntil(func() bool { return len(a.read) == 1 })
	a.Drop()
	a.restart(time.Second, func() {})
	w.runUntil(func() bool { return a.box.Status().CaughtUp })
	if list, _, err := a.box.Inbox("", 10); len(list) != 1 {
		t.Errorf("the inbox has %d messages (%v)", len(list), err)
	}
}

func TestMailToOneselfThatTheDiskRefusedNeverArrives(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a := w.nodes[0]
	offer := Offer{Body: []byte("note"), IdempotencyKey: "key"}
	a.full = true
	refused := a.offer(a, offer)
	w.run(time.Second)
	a.full = false
	if w.run(5 * time.Second); refused.err == nil || len(a.read) != 0 {
		t.Fatalf("the offer got %v, and %d messages arrived", refused.err, len(a.read))
	}
	again := a.offer(a, offer)
	w.run(time.Second)
	again.expect("delivered", 1)
}

func TestAnUnconfirmedLetterWaitsMostOfTheThirtySecondsForABlindNodesFriends(t *testing.T) {
	for away, want := range map[time.Duration]string{23 * time.Second: "expired", 29 * time.Second: "unknown"} {
		w := newWorld(t, 1, 5, [][2]int{{0, 1}, {0, 2}, {0, 3}, {3, 4}}...)
		a, sender := w.nodes[0], w.nodes[4]
		sender.mail(a, "so that the next leaves at once", time.Hour)
		w.run(2 * time.Second)
		a.kill()
		a.forgetCursor()
		a.reachOnly(3)
		m := sender.mail(a, "doubtful", time.Second)
		w.run(3 * time.Second)
		a.start()
		w.run(away)
		a.reachOnly(1, 2, 3)
		w.run(30*time.Second - away)
		m.expect(want, 0)
	}
}

func TestMailToASilentNodeStaysAtItsSenderAndSoSurvivesABlindStart(t *testing.T) {
	w, a, sender := blindWorld(t)
	a.kill()
	a.forgetCursor()
	a.reachOnly(3)
	sender.mail(a, "doubtful", time.Hour)
	w.run(2 * time.Second)
	second := sender.mail(a, "second", time.Hour)
	w.run(time.Minute)
	a.start()
	w.run(30 * time.Second)
	second.expect("delivered", 1)
}

func TestMailThatWasShownIsNotHeldAgainAfterACrash(t *testing.T) {
	for seed := range uint64(20) { // a batch that is on its way may outlive the crash
		w := newWorld(t, seed, 5, [][2]int{{0, 1}, {0, 2}, {0, 3}, {3, 4}}...)
		a := w.nodes[0]
		a.hoarding = true
		m := w.nodes[4].mail(a, "shown", time.Hour)
		w.runUntil(func() bool { return m.arrivals() == 1 })
		a.restart(3*time.Second, func() { a.forgetCursor(); a.reachOnly() })
		if w.run(20 * time.Second); m.arrivals() != 2 {
			t.Fatalf("seed %d: a client with no cursor does not find it", seed)
		}
	}
}

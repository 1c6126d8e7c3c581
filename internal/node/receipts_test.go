package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// These are about letters of which the destination's friends keep nothing, so that their senders keep receipts.

// gets waits until it has had just those letters in all, and a while for any further.
func (r *reader) gets(want ...string) {
	r.t.Helper()
	look := func() bool {
		read, _ := r.page(&r.cursor)
		r.had = append(r.had, read...)
		return len(r.had) >= len(want)
	}
	r.within(resumption, fmt.Sprint(want, " to be read"), look)
	for range 10 {
		r.Run(time.Second)
		look()
	}
	if !slices.Equal(r.had, want) {
		r.t.Fatalf("the reader got %v, not %v", r.had, want)
	}
}

func (w *towns) unread() int { return w.Node("clinic").Status().Mail.Unread }

func TestALetterThatFittedAtNoFriendIsSentAgainAfterALostDisk(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(w *towns){
		"at once":                    func(*towns) {},
		"after its sender's restart": func(w *towns) { w.restart("home") },
		"after its sender's loss":    func(w *towns) { w.lose("home", w.Wipe) },
		"after a restart":            func(w *towns) { w.restart("clinic") },
	} {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, 1, 1, 10_000)
			w.leaveOnlyMarks("c1")
			early, late := &reader{towns: w}, &reader{towns: w}
			ids := w.write(2000, "m1")
			early.gets("m1")
			ids = append(ids, w.write(2000, "m2", "m3")...)
			late.gets("m1", "m2", "m3")
			meanwhile(w)
			w.lose("clinic", w.Wipe)
			ids = append(ids, w.write(0, "m4")...)
			for _, r := range []*reader{early, late, {towns: w}} {
				r.gets("m1", "m2", "m3", "m4")
			}
			late.acknowledges()
			w.become(resumption, "delivered", ids...)
		})
	}
}

func TestALetterThatWasAcknowledgedWhileItsSenderWasOffDoesNotComeBack(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the loss", "after the loss", "after it is taken again"} {
		w := twoTowns(t, 1, 1, 1_000_000)
		w.onlyShortLettersFit("clinic", "c1")
		r, ids := &reader{towns: w}, w.write(mail.MaxBody, "m1")
		r.gets("m1")
		ackIf := func(now string) {
			if when == now {
				r.acknowledges()
			}
		}
		w.Kill("home")
		ackIf("before the loss")
		w.lose("clinic", w.Wipe)
		ackIf("after the loss")
		w.restart("clinic")
		w.Start("home")
		w.Run(resumption)
		ackIf("after it is taken again")
		if w.become(resumption, "delivered", ids...); w.unread() != 0 {
			t.Errorf("acknowledged %s, it is unread again", when)
		}
		r.gets("m1")
	}
}

func TestALostLetterIsNotTakenAgainOutOfOrderOrCalledExpired(t *testing.T) {
	t.Parallel()
	for _, cancelled := range []bool{false, true} {
		w := twoTowns(t, 1, 1, 1_000_000)
		w.onlyShortLettersFit("clinic", "c1")
		ids, kept := w.write(mail.MaxBody, "m1"), []string(nil)
		(&reader{towns: w}).gets("m1")
		if cancelled {
			w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, ids[0], func(mail.Outcome, error) {}) })
		} else {
			kept = []string{"m2"}
			w.become(resumption, "delivered", w.write(0, kept...)...)
		}
		w.lose("clinic", w.Wipe)
		w.become(resumption, "unknown", ids...)
		(&reader{towns: w}).gets(kept...)
	}
}

// stranded has the clinic's only friend fail its writes from now on.
func stranded(t *testing.T) *towns {
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m0")...)
	w.covered("clinic")
	w.SetDiskFailing("c1", true)
	return w
}

func (w *towns) rebootMended(name identity.Name) {
	w.restart(name, func(name identity.Name) { w.SetDiskFailing(name, false) })
}

func TestALetterThatWasReadBehindAnUnwritableFriendIsNeitherRepeatedNorExpired(t *testing.T) {
	t.Parallel()
	for _, first := range []bool{true, false} { // to meet the fault, or not
		for _, deadline := range []time.Duration{20 * time.Second, time.Hour} {
			w := stranded(t)
			r, want := &reader{towns: w}, []string{"m0"}
			if !first {
				want = append(want, "m1")
				w.write(0, "m1")
				r.gets(want...)
			}
			id := w.accept(due("clinic", "m2", deadline)).ID
			w.within(resumption, "it to be shown", func() bool {
				if read, _ := w.page(new(string)); slices.Contains(read, "m2") {
					w.CutPower("home")
				}
				return !w.Running("home")
			})
			r.gets(append(want, "m2")...)
			w.Kill("clinic")
			w.rebootMended("c1")
			w.Wipe("clinic")
			w.Start("clinic")
			w.Run(resumption)
			w.Start("home")
			w.Run(resumption)
			if state := w.state(id); state != "unknown" && state != "delivered" {
				t.Errorf("a letter that was read is %s", state)
			}
			w.write(0, "m3")
			r.gets(append(want, "m2", "m3")...)
		}
	}
}

func TestALossBehindAnUnwritableFriendConcernsOnlyTheLettersThatItTook(t *testing.T) {
	t.Parallel()
	w := stranded(t)
	r, ids := &reader{towns: w}, w.write(0, "m1", "m2")
	r.gets("m0", "m1", "m2")
	w.Cut("home", "h1")
	w.Kill("clinic")
	w.rebootMended("c1")
	w.Wipe("clinic")
	w.Start("clinic")
	w.opens("clinic")
	w.Restore("home", "h1")
	ids = append(ids, w.write(0, "m3")...)
	r.gets("m0", "m1", "m2", "m3")
	w.become(resumption, "delivered", ids...)
}

func TestAHubWhoseDiskHangsHoldsUpALetterOnlyOnce(t *testing.T) {
	t.Parallel()
	net := settled(t, 1, line(3)...)
	deliver(t, net, nth(0), nth(2), resumption)
	net.Run(resumption)
	net.SetDiskHung(nth(1), true)
	deliver(t, net, nth(0), nth(2), resumption)
}

func TestMuchMailPassesAnUnwritableFriendAndIsCopiedOnceItIsMended(t *testing.T) {
	t.Parallel()
	w := stranded(t)
	sent := append([]string{"m0"}, labels("m", 1, 300)...)
	ids := w.write(5000, sent[1:]...)
	(&reader{towns: w}).gets(sent...)
	if state := w.state(ids[0]); state != "pending" {
		t.Errorf("unread mail with no copy is %s", state)
	}
	w.restart("clinic")
	w.rebootMended("c1")
	w.become(resumption, "delivered", ids...)
	w.lose("clinic", w.Wipe)
	w.reads(resumption, sent...)
}

func TestASenderThatKeepsNoReceiptHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	w := stranded(t)
	r := &reader{towns: w}
	w.write(0, "m1")
	r.gets("m0", "m1")
	w.Disk("h1").SetFree(1 << 30)
	w.Cut("h1", "c1")
	w.write(0, "m2")
	w.Disk("home").SetFree(-disk.FullReserve / 3) // too little for a receipt
	w.Restore("h1", "c1")
	w.Run(resumption)
	w.try("h1", labelled("clinic", "m3", 0))
	r.gets("m0", "m1", "m3")
	w.rebootMended("c1")
	r.gets("m0", "m1", "m3", "m2")
}

func TestALetterThatLeftExpiresBehindAnUnwritableFriend(t *testing.T) {
	t.Parallel()
	expiresBehindAnUnwritableFriend(t, false)
}

func TestALetterThatLeftInAnEarlierBootExpiresBehindAnUnwritableFriend(t *testing.T) {
	knownissue.Expect(t, "A failed message can stay unconfirmed while none of its destination's friends can write")
	expiresBehindAnUnwritableFriend(t, true)
}

func expiresBehindAnUnwritableFriend(t *testing.T, restarts bool) {
	w := stranded(t)
	ids := w.leaves("m1")
	if w.Kill("clinic"); restarts {
		w.lose("home")
	}
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, ids[0], func(mail.Outcome, error) {}) })
	w.Run(resumption)
	w.Start("clinic")
	w.become(resumption, "expired", ids...)
}

func TestACatchUpBehindAnUnwritableFriendShowsNoLetterThatHasNoReceipt(t *testing.T) {
	t.Parallel()
	w := stranded(t)
	r := &reader{towns: w}
	r.gets("m0")
	ids := w.leaves("m1")
	w.Kill("home")
	w.Run(time.Second)
	w.lose("clinic", w.Snapshot, w.Rollback)
	r.gets("m0")
	w.Kill("clinic")
	w.rebootMended("c1")
	w.Wipe("clinic")
	w.each(w.Start, "clinic", "home")
	r.gets("m0", "m1")
	w.become(resumption, "delivered", ids...)
}

func TestALetterWhoseSenderHasGoneHoldsUpOthersUntilTheFriendThatTheStatusNamesIsMended(t *testing.T) {
	t.Parallel()
	w := stranded(t)
	w.leaves("m1")
	w.Run(2 * ms)
	w.Cut("home", "h1")
	w.Run(time.Second)
	w.try("h1", labelled("clinic", "m2", 0))
	r := &reader{towns: w}
	r.gets("m0")
	if named := w.Node("clinic").Status().Mail.FullFriends; !slices.Equal(named, []identity.Name{"c1"}) {
		t.Errorf("the status names %q", named)
	}
	w.rebootMended("c1")
	r.gets("m0", "m1", "m2")
}

func TestALetterThatHasACopyLeavesThoughItsNoteCanGetNone(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	w.write(0, "m1")
	w.SetDiskFailing("h1", true)
	w.Start("clinic")
	w.write(0, "m2")
	w.reads(resumption, "m1", "m2")
}

func TestALetterThatLeftBehindAnUnwritableFriendIsNotRepeatedAfterTwoLosses(t *testing.T) {
	w := twoTowns(t, 1, 1, 10_000)
	w.Cut("h1", "c1")
	w.write(0, "m1")
	w.SetDiskFailing("h1", true)
	w.Restore("h1", "c1")
	r := &reader{towns: w}
	r.gets("m1")
	w.each(w.Kill, "home", "clinic", "c1")
	w.each(w.Wipe, "home", "clinic", "c1")
	w.rebootMended("h1")
	w.each(w.Start, "home", "clinic", "c1")
	w.Run(resumption)
	r.gets("m1")
}

// loseWithItsTerm has the clinic lose its disk, and its friend what it had only in memory.
func (w *towns) loseWithItsTerm() {
	w.Kill("clinic")
	w.rebootMended("c1")
	w.Wipe("clinic")
	w.Start("clinic")
	w.opens("clinic")
}

func TestACursorOutlivesATermThatAnUnwritableFriendHasForgotten(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	early, late := &reader{towns: w}, &reader{towns: w}
	w.become(resumption, "delivered", w.write(0, "m0")...)
	early.gets("m0")
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("clinic")
	w.SetDiskFailing("c1", true)
	w.lose("clinic", w.Wipe)
	early.gets("m0", "m1")
	late.gets("m0", "m1")
	w.loseWithItsTerm()
	w.write(0, "m2")
	for _, r := range []*reader{early, late, {towns: w}} {
		r.gets("m0", "m1", "m2")
	}
}

func TestACursorOutlivesAForgottenTermThatHadOnlyOldMail(t *testing.T) {
	t.Parallel()
	w := stranded(t)
	w.lose("clinic", w.Wipe)
	r := &reader{towns: w}
	r.gets("m0")
	w.loseWithItsTerm()
	r.gets("m0")
}

// readPastAHole returns a reader that has had m2 in a term which lacks m1, and which the clinic's friend has only in memory.
func readPastAHole(t *testing.T) (*towns, *reader) {
	w := twoTowns(t, 1, 1, 1_000_000)
	w.onlyShortLettersFit("clinic", "c1")
	w.write(mail.MaxBody, "m1")
	w.write(0, "m2")
	(&reader{towns: w}).gets("m1", "m2")
	w.SetDiskFailing("c1", true)
	w.lose("clinic", w.Snapshot, w.Wipe)
	r := &reader{towns: w}
	r.gets("m2")
	return w, r
}

func TestACursorOutlivesAForgottenTermThatHadAHole(t *testing.T) {
	t.Parallel()
	w, r := readPastAHole(t)
	w.loseWithItsTerm()
	r.gets("m2")
	w.write(0, "m3")
	r.gets("m2", "m3")
}

func TestACursorOfAForgottenTermAcknowledgesForGood(t *testing.T) {
	t.Parallel()
	w, r := readPastAHole(t)
	w.loseWithItsTerm()
	r.acknowledges()
	w.lose("clinic", w.Wipe)
	(&reader{towns: w}).gets()
}

func TestALetterIsNotTakenAgainInTwoTermsOfWhichOneIsForgotten(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(w *towns){
		"with no doubt": func(w *towns) { w.SetDiskFailing("c1", true) },
		"in doubt":      func(w *towns) { w.leaveOnlyMarks("c1") },
	} {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, 1, 1, 10_000)
			w.covered("clinic")
			fail(w)
			ids, r := w.write(2000, "m1"), &reader{towns: w}
			first := &reader{towns: w}
			first.gets("m1")
			w.SetDiskFailing("c1", true)
			w.lose("clinic", w.Wipe)
			r.gets("m1")
			w.loseWithItsTerm()
			w.Run(resumption)
			w.Disk("c1").SetFree(1 << 30)
			w.write(0, "m2")
			first.gets("m1", "m2")
			r.gets("m1", "m2")
			w.become(resumption, "unknown", ids...)
		})
	}
}

func TestLostEntriesAreSentAgainThoughLaterLettersFillTheWindow(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, count := range []int{600, 630, 720} {
		w := twoTowns(t, 1, 1, 10_000)
		w.shrink(1<<20, "c1")
		ids := w.write(4000, labels("m", 1, count)...) // the last have no receipts, as nobody has needed their marks
		w.Run(resumption)
		w.lose("clinic", w.Wipe)
		w.Run(resumption)
		unknown := 0
		for _, id := range ids {
			if w.state(id) == "unknown" {
				unknown++
			}
		}
		if w.unread()+unknown < count {
			t.Errorf("of %d letters, %d have come and %d are unknown", count, w.unread(), unknown)
		}
	}
}

func TestALetterWhoseSenderCannotStoreItsReceiptHoldsUpNoOtherMail(t *testing.T) {
	bothWays(t, "its disk fails too", func(t *testing.T, fails bool) {
		if fails {
			knownissue.Expect(t, "Mail waits if all of a node's friends stop writing just as it takes a letter")
		}
		w := friendsFailAsALetterCrosses(t, fails)
		(&reader{towns: w}).has("m1", "other")
	})
}

func friendsFailAsALetterCrosses(t *testing.T, senderToo bool) *towns {
	w := twoTowns(t, 1, 2, 10_000)
	w.write(0, "m1")
	w.untilItLeaves()
	w.clinicsFriendsFail(true)
	w.SetDiskFailing("home", senderToo)
	w.Run(resumption)
	w.try("h1", labelled("clinic", "other", 0))
	return w
}

func TestTheStatusNamesTheFriendsThatAnEntryWaitsForAndOneIsEnough(t *testing.T) {
	bothWays(t, "by courier", func(t *testing.T, carried bool) {
		var w *towns
		if carried {
			w = friendsFailAsAPouchIsOpened(t)
		} else {
			w = friendsFailAsALetterCrosses(t, true)
		}
		w.Run(resumption)
		if full := w.Node("clinic").Status().Mail.FullFriends; len(full) != 2 {
			t.Errorf("the status names %v", full)
		}
		w.SetDiskFailing("c2", false)
		(&reader{towns: w}).has("m1", "other")
	})
}

package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// Each TestLimit pins the side that docs/promises.md takes. Where it can, it plays both of the histories that a node
// cannot tell apart. journal/limits.md has them.

// bothWays plays a history in which something happened, and one in which it did not.
func bothWays(t *testing.T, what string, play func(t *testing.T, happened bool)) {
	t.Parallel()
	for _, happened := range []bool{true, false} {
		t.Run(fmt.Sprint(what, " ", happened), func(t *testing.T) { play(t, happened) })
	}
}

func (w *towns) wipeTogether(names ...string) {
	for _, fault := range []func(identity.Name){w.Kill, w.Wipe, w.Start} {
		w.each(fault, names...)
	}
}

func (w *towns) cancelUnheard(id string) {
	w.t.Helper()
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, id, func(mail.Outcome, error) {}) })
	w.become(resumption, "unconfirmed", id)
}

func TestLimitLastCopyALetterThatIsLostWithItsKeepersIsUnknown(t *testing.T) {
	bothWays(t, "both keepers lost", func(t *testing.T, both bool) {
		w := twoTowns(t, 1, 4, 10_000)
		w.Kill("clinic")
		ids := w.write(0, "m1")
		lost, state, read := []string{"home", "h1"}, "delivered", []string{"m1", "m2"}
		if both {
			lost, state, read = append(lost, "h2"), mail.ErrMayBeLost.Error(), read[1:]
		}
		w.wipeTogether(lost...)
		w.Start("clinic")
		w.become(resumption, state, ids...)
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.reads(resumption, read...)
	})
}

func TestLimitDoneAloneALetterIsSentThoughItsCancelMayBeLost(t *testing.T) {
	bothWays(t, "cancelled", func(t *testing.T, cancelled bool) {
		w := twoTowns(t, 1, 1, 10_000)
		w.Kill("clinic")
		ids := w.write(0, "m1", "m2")
		if w.Kill("h1"); cancelled {
			w.cancelUnheard(ids[0])
		}
		w.lose("home", w.Wipe, func(identity.Name) { w.Start("h1") })
		w.become(0, "pending", ids...)
		w.Start("clinic")
		w.become(resumption, "delivered", ids...)
		w.reads(resumption, "m1", "m2")
	})
}

func TestLimitDoneAloneAKeyOfWhichNothingIsLeftIsNew(t *testing.T) {
	bothWays(t, "tried before", func(t *testing.T, tried bool) {
		w := twoTowns(t, 1, 1, 10_000)
		var cursor, first string
		if w.Kill("c1"); tried {
			first = w.try("clinic", keyed("clinic", "once", 0)).ID
			w.seen(&cursor)
		}
		w.lose("clinic", w.Wipe, func(identity.Name) { w.Start("c1") })
		for range 2 {
			if id := w.try("clinic", keyed("clinic", "once", 0)).ID; tried && id != first {
				t.Errorf("the repeat is %q, and the first try was %q", id, first)
			}
		}
		if read, err := w.page(&cursor); !slices.Equal(read, []string{"once"}) {
			t.Errorf("the reader went on with %q, %v", read, err)
		}
	})
}

func TestLimitLostHistoryAFormerFriendThatLostItsDiskCastsDoubt(t *testing.T) {
	bothWays(t, "it lost its disk", func(t *testing.T, lost bool) {
		w := threeFriends(t)
		w.befriends("c1", "clinic")
		w.Run(time.Hour)
		state, read := "delivered", []string{"m1", "m2", "m3"}
		if lost {
			w.lose("c1", w.Wipe, func(name identity.Name) { w.Forget(name, "clinic") })
			state, read = "unknown", []string{"m1", "m3"}
		} else {
			w.lose("c1", func(name identity.Name) { w.Forget(name, "clinic") })
		}
		w.Run(resumption)
		ids := w.leaves("m2")
		w.lose("clinic", w.Wipe)
		w.become(resumption, state, ids...)
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.reads(resumption, read...)
	})
}

func TestAnUnreadLetterWithNoCopyIsTakenAgainAfterALostDisk(t *testing.T) {
	knownissue.Expect(t, "Mail can be unknown for want of a record that could have been kept")
	w := twoTowns(t, 1, 1, 1_000_000)
	w.onlyShortLettersFit("clinic", "c1")
	ids := append(w.write(mail.MaxBody, "m1"), w.write(0, "m2")...)
	w.Run(5 * time.Second)
	w.lose("clinic", w.Wipe)
	w.Disk("c1").SetFree(1 << 30)
	w.become(resumption, "delivered", ids...)
}

func TestLimitLostHistoryALetterWithNoCopyIsNotTakenAgainBehindOneThatHadOne(t *testing.T) {
	bothWays(t, "read", func(t *testing.T, read bool) {
		w := twoTowns(t, 1, 1, 1_000_000)
		w.onlyShortLettersFit("clinic", "c1")
		long, short := w.write(mail.MaxBody, "m1"), w.write(0, "m2")
		r, rest := &reader{towns: w}, []string{"m2", "m3"}
		if w.Run(5 * time.Second); read {
			r.gets("m1", "m2")
			rest = rest[1:]
		}
		w.lose("clinic", w.Wipe)
		w.Disk("c1").SetFree(1 << 30)
		w.become(resumption, "unknown", long...)
		w.become(resumption, "delivered", append(short, w.write(0, "m3")...)...)
		if got, err := w.page(&r.cursor); !slices.Equal(got, rest) {
			t.Errorf("the reader went on with %q, %v", got, err)
		}
	})
}

func TestLimitLostHistoryAnAlertSkipsANameThatMayHaveHadItAndForgotten(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*towns){
		"it lost all its copies, and no clock says when": func(w *towns) {
			w.loseClinicAndItsFriends()
			w.Run(resumption)
			w.startUnsent(urgentAlert("flood", crowd))
			w.Kill("h2")
			w.wipeTogether("home", "h1")
			w.Start("h2")
		},
		"it has new keys": func(w *towns) {
			w.startUnsent(urgentAlert("flood", crowd))
			announce(w.t, w.Network, "h2", w.Replace("clinic"))
			w.IgnoreInbox("clinic", true)
			w.Run(resumption)
			w.clinicBecomes(0, "flood", "unsent")
			w.wipeTogether("home", "h1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, 1, 2, 10_000)
			story(w)
			w.Start("clinic")
			w.clinicBecomes(5*time.Minute, "flood", "closed", "unsent", "pending", "unknown")
			w.become(resumption, "delivered", w.write(0, "again")...)
			w.reads(resumption, "again")
		})
	}
}

func TestLimitLostPlaceALetterOfAnOldImageFailsEarlyAndPassesNone(t *testing.T) {
	t.Parallel()
	w, first, second := writeOnAnImage(t)
	w.become(0, "pending", first...)
	w.become(0, "unconfirmed", second...)
	w.Start("clinic")
	w.become(resumption, "expired", second...)
	w.become(resumption, "delivered", append(first, w.write(0, "again")...)...)
	w.reads(resumption, "m1", "again")
}

func TestLimitLostPlaceARepeatEndsWithItsCancelledFirstTry(t *testing.T) {
	bothWays(t, "the disk was away", func(t *testing.T, away bool) {
		w := twoTowns(t, 1, 1, 10_000)
		w.each(w.Kill, "h1", "clinic")
		w.Run(resumption)
		id := w.accept(keyed("clinic", "m1", 0)).ID
		w.cancelUnheard(id)
		leave, comeBack := func(identity.Name) {}, func(identity.Name) {}
		if away {
			leave, comeBack = w.Wipe, w.Rollback
		}
		w.lose("home", w.Snapshot, leave, func(identity.Name) { w.Start("h1") })
		w.accept(keyed("clinic", "m1", 0))
		w.lose("home", comeBack)
		w.Start("clinic")
		w.become(resumption, "expired", id)
		w.become(resumption, "delivered", w.write(0, "again")...)
		w.reads(resumption, "again")
	})
}

func TestLimitLostPlaceAnAlertThatHasRunOutStaysFailed(t *testing.T) {
	bothWays(t, "a longer first try comes back", func(t *testing.T, tried bool) {
		w, alert := twoTowns(t, 1, 1, 10_000), urgentAlert("storm", 0)
		w.each(w.Kill, "h1", "clinic")
		if w.Run(resumption); tried {
			w.startAlert(alert)
		}
		w.lose("home", w.Snapshot, w.Wipe, func(identity.Name) { w.Start("h1") })
		alert.Deadline = 3 * time.Second
		w.startAlert(alert)
		w.Run(resumption)
		w.clinicBecomes(0, "storm", "unconfirmed")
		w.lose("home", w.Rollback)
		w.Start("clinic")
		w.clinicBecomes(resumption, "storm", "closed", "unconfirmed", "expired")
		w.become(resumption, "delivered", w.write(0, "again")...)
		w.reads(resumption, "again")
	})
}

func TestLettersThatSlowClocksNumberTooLowArrive(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("home")
	w.loseAllAndWrite(0, "m1")
	w.each(func(name identity.Name) { w.StepClock(name, -24*time.Hour) }, "home", "h1")
	w.wipeTogether("home", "h1")
	w.opens("home")
	w.firstLettersArrive()
}

func TestLettersThatAFriendsImageNumbersTooLowArrive(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("home")
	w.Snapshot("h1")
	w.loseAllAndWrite(0, "m1")
	w.each(w.Kill, "home", "h1")
	w.Wipe("home")
	w.RollbackImage("h1")
	w.each(w.Start, "home", "h1")
	w.opens("home")
	w.firstLettersArrive()
}

func (w *towns) firstLettersArrive() {
	w.t.Helper()
	var answers []*sim.Answer
	for i, label := range []string{"m2", "m3", "m4"} {
		offer := labelled("clinic", label, 100)
		offer.IdempotencyKey = label[:i%2]
		answers = append(answers, w.Send("home", offer))
	}
	w.Run(resumption)
	w.restart("home")
	w.opens("home")
	for _, a := range answers {
		w.become(resumption, "delivered", a.ID)
	}
	w.become(resumption, "delivered", w.write(0, "m5")...)
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		if list, _, err := n.Inbox(now, "", 5); len(list) != 5 || list[1].ID != answers[0].ID {
			w.t.Errorf("the clinic has %v, and no %s: %v", list, answers[0].ID, err)
		}
	})
	w.reads(resumption, "m1", "m2", "m3", "m4", "m5")
}

// A friend's old disk closes a sound node, which has just accepted a letter with no copy, while its other friend is off.
func TestLimitLastCopyALetterThatIsLostDuringACatchUpIsUnknown(t *testing.T) {
	bothWays(t, "lost", func(t *testing.T, lost bool) {
		w := twoTowns(t, 1, 2, 10_000)
		w.IgnoreOutcomes("home")
		first := w.write(0, "m1")
		w.become(resumption, "delivered", first...)
		w.Snapshot("h1")
		w.wipeTogether("home", "h1", "h2")
		w.opens("home")
		w.each(w.Kill, "h1", "h2")
		ids := w.write(0, "m2")
		w.Rollback("h1")
		w.Start("h1")
		w.Run(resumption)
		w.Do("home", func(n *node.Node, now time.Duration) {
			if _, err := n.Sent(now, ids[0]); !errors.As(err, new(*mail.Closed)) {
				t.Fatalf("while it waits for a friend it answers %v", err)
			}
		})
		state := "delivered"
		if lost {
			state = mail.ErrMayBeLost.Error()
			w.wipeTogether("home")
		}
		w.Start("h2")
		w.become(resumption, state, ids...)
		w.become(0, "delivered", first...)
	})
}

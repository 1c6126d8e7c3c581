package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func TestDeliveredOutlastsALostDiskBehindAFriendWithRoomOnlyForMarks(t *testing.T) {
	bothWays(t, "delivered", func(t *testing.T, delivered bool) {
		w, state := twoTowns(t, 1, 1, 10_000), "pending"
		w.Kill("clinic")
		ids := w.write(0, "m1", "m2", "m3")
		w.cancels(ids[1])
		if w.leaveOnlyMarks("h1"); delivered {
			state = "delivered"
			w.Start("clinic")
			w.become(resumption, state, ids[0], ids[2])
			w.Kill("clinic")
		}
		w.lose("home") // its later marks must still name those letters
		w.write(0, "m4")
		for range 2 {
			w.Run(resumption)
			w.lose("home", w.Wipe)
			w.become(0, state, ids[0], ids[2])
		}
		w.Start("clinic")
		w.become(resumption, "delivered", ids[0], ids[2])
		w.become(resumption, "expired", ids[1])
		w.reads(resumption, "m1", "m3")
	})
}

func TestDeliveredOutlastsALostDiskIfItsFriendFailsAtThatWrite(t *testing.T) {
	w := twoTowns(t, 1, 1, 10_000)
	w.keepsStateThoughH1FailsNow(w.leaves("m1")[0])
}

func TestExpiredOutlastsALostDiskIfItsFriendFailsAtThatWrite(t *testing.T) {
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	id := w.accept(due("clinic", "m1", resumption)).ID
	w.Run(2 * resumption)
	w.Start("clinic")
	w.keepsStateThoughH1FailsNow(id)
}

func (w *towns) keepsStateThoughH1FailsNow(id string) {
	w.SetDiskFailing("h1", true)
	w.Run(resumption)
	before := w.state(id)
	w.each(w.Kill, "clinic", "home")
	w.SetDiskFailing("h1", false)
	w.Wipe("home")
	w.Start("home")
	w.opens("home")
	w.become(0, before, id)
}

// The home restarts with m2 unsent, and the clinic has m1 of a higher term. The home cannot tell which was offered first.
// If m2 was, a new number would bring it out of order. So it fails in both cases, and is not read.
func TestLimitLostPlaceALetterOfAnEarlierBootGetsNoNewNumber(t *testing.T) {
	bothWays(t, "offered first", func(t *testing.T, first bool) {
		w := twoTowns(t, 1, 1, 10_000)
		w.IgnoreOutcomes("home")
		var ids []string
		unsent := func() {
			w.Kill("clinic")
			ids = w.write(0, "m2")
			w.Snapshot("home")
			w.Snapshot("h1")
			w.each(w.Kill, "home", "h1")
			w.Start("clinic")
		}
		if w.Snapshot("h1"); first {
			w.wipeTogether("home") // so that m2 follows a catch-up in both cases
			w.opens("home")
			unsent()
		}
		w.loseAllAndWrite(0, "m1")
		w.each(w.Kill, "home", "h1")
		if w.RollbackImage("h1"); first {
			w.RollbackImage("home")
		} else {
			w.Wipe("home")
			w.each(w.Start, "home", "h1")
			w.opens("home")
			unsent()
		}
		w.each(w.Start, "home", "h1")
		w.become(resumption, "unknown", ids...)
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.reads(resumption, "m1", "m3")
	})
}

// withheld has the clinic take a letter just as home's only friend stops storing anything.
func withheld(t *testing.T, fault string, deadline time.Duration) (w *towns, id string, mend func()) {
	w = twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	id = w.accept(due("clinic", "m1", deadline)).ID
	w.Start("clinic")
	w.within(resumption, "the letter to arrive", func() bool { return w.Node("clinic").Status().Mail.Unread > 0 })
	w.SetDiskFailing("h1", true)
	w.Run(time.Second)
	mend = func() { w.SetDiskFailing("h1", false) }
	if fault == "goes off" {
		w.Kill("h1")
		mend = func() { w.SetDiskFailing("h1", false); w.Start("h1") }
	}
	w.Run(resumption)
	w.become(0, "pending", id)
	return w, id, mend
}

func TestALetterWhoseOutcomeHasNoCopyFailsOnTimeAndIsThenDelivered(t *testing.T) {
	for _, fault := range []string{"fails", "goes off"} {
		t.Run("the friend "+fault, func(t *testing.T) {
			bothWays(t, "cancelled", func(t *testing.T, cancelled bool) {
				w, id, mend := withheld(t, fault, 2*time.Minute)
				if w.become(0, "delivered", w.accept(labelled("home", "to itself", 0)).ID); cancelled {
					w.cancels(id)
				}
				w.become(2*time.Minute-resumption, "unconfirmed", id)
				mend()
				w.become(resumption, "delivered", id)
			})
		})
	}
}

func TestDeliveredIsShownAfterAPowerCutWithNoFriendInReach(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	id := w.write(0, "m1")[0]
	w.become(resumption, "delivered", id)
	w.Run(2 * time.Second)
	w.each(w.CutPower, "h1", "home")
	w.Start("home")
	w.become(resumption, "delivered", id)
}

func TestExpiredOutlastsALostDiskBehindAFriendWithRoomOnlyForMarks(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	id := w.write(0, "m1")[0]
	w.cancels(id)
	w.leaveOnlyMarks("h1")
	w.Start("clinic")
	w.become(resumption, "expired", id)
	w.Kill("clinic")
	for range 2 {
		w.lose("home", w.Wipe)
		w.become(0, "expired", id)
		w.Run(resumption)
	}
}

// backlogBehindAFullFriend has the clinic judge more letters than a mark can name. Every third has been cancelled.
func backlogBehindAFullFriend(t *testing.T, letters int) (w *towns, ids []string) {
	w = twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	ids = w.write(200, labels("m", 1, letters)...)
	for i := 0; i < len(ids); i += 3 {
		w.cancels(ids[i])
	}
	w.leaveOnlyMarks("h1")
	w.Start("clinic")
	w.Run(resumption)
	return w, ids
}

func (w *towns) states(ids []string) (states []string) {
	for _, id := range ids {
		states = append(states, w.state(id))
	}
	return states
}

func TestManyFinalStatesOutlastALostDiskBehindAFriendWithRoomOnlyForMarks(t *testing.T) {
	bothWays(t, "restarted", func(t *testing.T, restarted bool) {
		w, ids := backlogBehindAFullFriend(t, 100)
		before := w.states(ids)
		if !slices.Contains(before, "delivered") || !slices.Contains(before, "expired") {
			t.Fatal(before)
		}
		if w.Kill("clinic"); restarted {
			w.restart("home")
			w.Run(resumption)
		}
		for range 2 {
			w.lose("home", w.Wipe)
			if after := w.states(ids); !slices.Equal(before, after) {
				t.Fatalf("%v became\n%v", before, after)
			}
			w.Run(resumption)
		}
	})
}

func TestVerdictsThatWaitForAFullFriendHoldUpNothingAndEndOnceItHasRoom(t *testing.T) {
	w, ids := backlogBehindAFullFriend(t, 100)
	w.become(0, "pending", ids[98])
	later := w.write(0, "later")[0]
	w.become(resumption, "delivered", later)
	list, _, err := w.Node("home").Outcomes(w.Now(), "", 1000)
	if err != nil || list[len(list)-1].ID != later {
		t.Fatal(list, err)
	}
	w.Kill("clinic")
	w.CutPower("home")
	w.Start("home")
	w.opens("home")
	w.become(0, "pending", ids[98])
	w.Disk("h1").SetFree(1 << 30)
	for i, id := range ids {
		w.become(2*resumption, []string{"expired", "delivered", "delivered"}[i%3], id)
	}
}

func TestACancelledAlertIsNotPendingWhileItsOutcomeHasNoCopy(t *testing.T) {
	t.Parallel()
	w, a := twoTowns(t, 1, 1, 10_000), urgentAlert("flood", 0)
	w.startAlert(a)
	w.within(resumption, "the alert to arrive", func() bool { return w.Node("clinic").Status().Mail.Unread > 0 })
	w.SetDiskFailing("h1", true)
	w.Run(resumption)
	w.clinicBecomes(0, a.ID, "pending")
	w.cancelAlert(a.ID)
	w.clinicBecomes(0, a.ID, "unconfirmed")
	w.SetDiskFailing("h1", false)
	w.clinicBecomes(resumption, a.ID, "unconfirmed", "delivered")
}

func TestMailToTheNodeItselfIsListedBehindAnOutcomeThatHasNoCopy(t *testing.T) {
	bothWays(t, "restarted", func(t *testing.T, restarted bool) {
		w, waiting, mend := withheld(t, "fails", time.Hour)
		lists := func(cursor string, ids ...string) string {
			t.Helper()
			w.Run(resumption)
			list, next, err := w.Node("home").Outcomes(w.Now(), cursor, 10)
			same := func(o mail.Outcome, id string) bool { return o.ID == id && o.State == mail.Delivered }
			if err != nil || !slices.EqualFunc(list, ids, same) {
				t.Fatal(list, err)
			}
			return next
		}
		own := w.accept(labelled("home", "to itself", 0)).ID
		cursor := lists("", own)
		if restarted {
			w.restart("home")
		}
		cursor = lists(cursor)
		mend()
		lists(lists(cursor, waiting))
		lists("", waiting, own)
	})
}

func TestAWithheldOutcomeIsPendingAfterAPowerCutAndFailsOnTime(t *testing.T) {
	for _, fault := range []string{"fails", "goes off"} {
		t.Run("the friend "+fault, func(t *testing.T) {
			w, id, mend := withheld(t, fault, 3*time.Minute)
			for _, state := range []string{"pending", "unconfirmed"} {
				w.CutPower("home")
				w.Start("home")
				w.opens("home")
				w.become(0, state, id)
				if list, _, err := w.Node("home").Outbox(w.Now(), "", 10); len(list) != 1 {
					t.Fatal(list, err)
				}
				w.become(3*time.Minute, "unconfirmed", id)
			}
			mend()
			w.become(resumption, "delivered", id)
			w.each(w.CutPower, "h1", "home")
			w.Start("home")
			w.opens("home")
			w.become(0, "delivered", id)
		})
	}
}

func TestDeliveredAfterUnconfirmedOutlastsALostDiskBehindAFriendWithRoomOnlyForMarks(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	id := w.accept(due("clinic", "m1", resumption)).ID
	w.within(resumption, "the letter to arrive", func() bool { return w.Node("clinic").Status().Mail.Unread > 0 })
	w.Kill("clinic")
	w.become(2*resumption, "unconfirmed", id)
	w.covered("home")
	w.leaveOnlyMarks("h1")
	w.Start("clinic")
	w.become(resumption, "delivered", id)
	w.Kill("clinic")
	w.lose("home", w.Wipe)
	w.become(0, "delivered", id)
}

func TestATrimCarriesAnOutcomeOfOwnMailThatARestartListedOutOfTurn(t *testing.T) {
	t.Parallel()
	w, waiting, mend := withheld(t, "fails", time.Hour)
	own := w.accept(labelled("home", "to itself", 0)).ID
	w.become(resumption, "delivered", own)
	w.lose("home")
	for range 15_000 { // so many batches are trimmed even with no friend's copy
		w.accept(labelled("home", "filler", 0))
	}
	mend()
	w.become(resumption, "delivered", waiting, own)
}

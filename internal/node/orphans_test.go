package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// These are about letters whose every record may have gone with a disk. Most play two histories that no node can tell apart.

// bothHistories plays one in which the clinic has read the letter, and one in which that never left.
func bothHistories(t *testing.T, play func(t *testing.T, read bool)) {
	for _, read := range []bool{true, false} {
		t.Run(fmt.Sprint("read=", read), func(t *testing.T) { t.Parallel(); play(t, read) })
	}
}

// dieAsItIsRead lets no outcome reach home's disk.
func (w *towns) dieAsItIsRead(r *reader) {
	w.within(resumption, "it to be shown", func() bool {
		read, _ := w.page(&r.cursor)
		r.had = append(r.had, read...)
		return len(read) > 0
	})
	w.CutPower("home")
}

// orphan has home's friend fail, perhaps lets mail through, and has both ends lose their disks. The clinic's friend
// has either failed too, or loses its own.
func (w *towns) orphan(read, friendFails bool) *reader {
	w.SetDiskFailing("h1", true)
	w.SetDiskFailing("c1", friendFails)
	r := &reader{towns: w}
	if read {
		w.Restore("h1", "c1")
		r.gets("m1")
	}
	w.each(w.Kill, "home", "clinic", "c1")
	w.each(w.Wipe, "home", "clinic")
	if w.SetDiskFailing("c1", false); !friendFails {
		w.Wipe("c1")
	}
	w.rebootMended("h1")
	w.Run(2 * time.Minute)
	w.Restore("h1", "c1")
	w.each(w.Start, "home", "clinic", "c1")
	return r
}

func TestALetterWhoseNoteWasOnlyOnALostDiskIsUnknown(t *testing.T) {
	t.Parallel()
	bothHistories(t, func(t *testing.T, read bool) {
		for _, friendFails := range []bool{false, true} {
			for _, deadline := range []time.Duration{time.Minute, time.Hour} {
				w := twoTowns(t, 1, 1, 10_000)
				w.Cut("h1", "c1")
				id := w.accept(due("clinic", "m1", deadline)).ID
				r := w.orphan(read, friendFails)
				w.SetDiskFailing("c1", friendFails && deadline == time.Hour) // so it gets a new receipt
				w.become(resumption, "unknown", id)
				w.write(0, "m2")
				r.gets(append(r.had, "m2")...)
			}
		}
	})
}

func TestAnAlertWhoseLetterWasOnlyOnALostDiskIsUnknown(t *testing.T) {
	t.Parallel()
	for _, friendFails := range []bool{false, true} {
		for _, deadline := range []time.Duration{time.Minute, time.Hour} {
			w, a := twoTowns(t, 1, 1, 10_000), urgentAlert("m1", crowd)
			a.Deadline = deadline
			w.Cut("h1", "c1")
			w.startUnsent(a)
			w.Start("clinic")
			w.covered("clinic")
			r := w.orphan(true, friendFails)
			w.clinicBecomes(2*resumption, a.ID, "closed", "unsent", "pending", "unconfirmed", "unknown")
			r.gets("m1")
		}
	}
}

func TestAnOrphanArrivesIfItsDestinationCannotHaveLostIt(t *testing.T) {
	t.Parallel()
	blindLoss := func(w *towns) { w.lose("clinic", w.Wipe, func(identity.Name) { w.restart("c1") }) }
	for name, c := range map[string]struct {
		friends int
		before  func(*towns)
	}{
		"it has lost no disk":       {1, func(*towns) {}},
		"its friend had run on":     {1, func(w *towns) { w.Run(resumption); w.lose("clinic", w.Wipe) }},
		"a clock shows it is later": {2, blindLoss},
		"an earlier one came since": {1, func(w *towns) { blindLoss(w); w.become(resumption, "delivered", w.write(0, "m0")...) }},
		"its friend was mended in time": {1, func(w *towns) {
			w.SetDiskFailing("c1", true)
			w.try("clinic", labelled("nobody", "finds it out", 0))
			w.SetDiskFailing("c1", false)
			w.Run(resumption)
			w.lose("clinic", w.Wipe)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, 1, c.friends, 10_000)
			c.before(w)
			w.Run(time.Minute)
			w.apart(c.friends, w.Cut)
			ids := w.write(mail.MaxBody, "m1")
			w.lose("home", w.Wipe, func(identity.Name) { w.restart("h1") })
			w.apart(c.friends, w.Restore)
			w.become(resumption, "delivered", ids...)
		})
	}
}

func TestALetterOnADiskThatComesBackAfterABlindCatchUpIsNotCalledExpired(t *testing.T) {
	t.Parallel()
	bothHistories(t, func(t *testing.T, read bool) {
		w := twoTowns(t, 1, 1, 10_000)
		w.IgnoreOutcomes("home")
		w.Kill("h1")
		w.Run(resumption)
		id := w.accept(due("clinic", "m1", 5*time.Minute)).ID
		if w.Snapshot("home"); read {
			w.SetDiskFailing("h1", true)
			w.Start("h1")
			w.reads(resumption, "m1")
			w.Kill("h1")
			w.SetDiskFailing("h1", false)
		}
		w.lose("home", w.Wipe, func(identity.Name) { w.Start("h1") })
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.lose("home", w.Rollback)
		w.become(10*time.Minute, "unknown", id)
	})
}

func TestALetterToARestoredNodeIsNotCalledExpiredWhileANewerFriendIsAway(t *testing.T) {
	t.Parallel()
	w := withANewerFriend(t)
	r := &reader{towns: w}
	r.gets("m1")
	id := w.accept(due("clinic", "m2", time.Minute)).ID
	w.dieAsItIsRead(r)
	w.restoreWithoutIt()
	w.Run(time.Minute)
	w.Start("home")
	w.become(resumption, "unknown", id)
	w.write(0, "m3")
	r.gets("m1", "m2", "m3")
}

func TestLimitARestoredNodeLacksTheMailAtANewerFriendUntilThatIsHeard(t *testing.T) {
	t.Parallel()
	w := withANewerFriend(t)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.restoreWithoutIt()
	r := &reader{towns: w}
	r.gets("m1")
	w.addC3Again()
	r.gets("m1", "m2")
}

func TestALetterThatWaitedForARestoredNodeArrives(t *testing.T) {
	t.Parallel()
	w := withANewerFriend(t)
	w.Kill("clinic")
	ids := w.write(0, "m2")
	w.restoreWithoutIt()
	w.become(resumption, "delivered", ids...)
}

func TestLimitMailBetweenTwoFriendsThatBothLoseDisksIsUnknown(t *testing.T) {
	t.Parallel()
	bothHistories(t, func(t *testing.T, read bool) {
		w := &towns{t: t, Network: settled(t, 1, cable("home", "clinic", ms, 10_000), cable("north", "south", ms, 10_000),
			cable("home", "north", ms, 10_000), cable("home", "south", ms, 10_000), cable("clinic", "north", ms, 10_000), cable("clinic", "south", ms, 10_000))}
		across := func(act func(a, b identity.Name)) {
			w.each(func(end identity.Name) { act(end, "north"); act(end, "south") }, "home", "clinic")
		}
		w.IgnoreInbox("clinic", true)
		w.IgnoreOutcomes("home")
		w.Kill("clinic")
		r, ids := &reader{towns: w}, w.write(0, "m1")
		if across(w.Cut); read {
			w.Start("clinic")
			r.gets("m1")
		}
		for _, fault := range []func(identity.Name){w.Kill, w.Wipe, w.Start} {
			w.each(fault, "home", "clinic")
		}
		across(w.Restore)
		w.become(resumption, "unknown", ids...)
		w.write(0, "m2")
		r.gets(append(r.had, "m2")...)
	})
}

func TestASlowClockFailsNoLetterAfterAFriendHasForgottenATerm(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("home")
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("home")
	w.SetDiskFailing("h1", true)
	w.lose("home", w.Wipe)
	w.write(0, "m2")
	w.reads(resumption, "m1", "m2")
	w.Run(5 * time.Second)
	w.lose("home", w.Wipe, func(identity.Name) { w.StepClock("home", -time.Hour); w.rebootMended("h1") })
	w.become(resumption, "delivered", w.write(0, "m3")...)
}

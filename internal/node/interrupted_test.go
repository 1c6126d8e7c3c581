package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/node"
)

// halfCaughtUp has the clinic lose a disk with unread mail, and fetch some of that from its only friend.
func halfCaughtUp(t *testing.T) (_ *towns, unread []string) {
	t.Parallel()
	w, unread := twoTowns(t, 1, 1, 10_000), labels("m", 1, 40)
	w.become(resumption, "delivered", w.write(8000, unread...)...)
	w.covered("clinic")
	w.Change("clinic", "c1", func(c *radio.Conditions) { c.KbitPerS = 64 })
	w.restart("clinic", w.Wipe)
	w.Run(15 * time.Second)
	return w, unread
}

func (w *towns) clinicDoesWithoutItsFriend() {
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		if err := n.GiveUp(now, "c1"); err != nil {
			w.t.Error(err)
		}
	})
	w.opens("clinic")
}

func TestAFriendThatWasGivenUpHalfWayBringsBackTheRest(t *testing.T) {
	w, unread := halfCaughtUp(t)
	w.Kill("c1")
	w.Run(resumption)
	w.clinicDoesWithoutItsFriend()
	w.Start("c1")
	w.Run(2 * time.Minute)
	w.reads(resumption, unread...)
}

func TestAFriendsDiskThatGoesAwayHalfWayBringsBackTheRest(t *testing.T) {
	w, unread := halfCaughtUp(t)
	w.lose("c1", w.Snapshot, w.Wipe)
	w.Run(2 * resumption)
	w.opens("clinic")
	w.lose("c1", w.Rollback)
	w.Run(2 * time.Minute)
	w.reads(resumption, unread...)
}

func TestAFriendThatWasGivenUpAsTooSlowClosesNothingAgain(t *testing.T) {
	w, _ := halfCaughtUp(t)
	w.clinicDoesWithoutItsFriend()
	if w.RunUntil(time.Minute, func() bool { return !w.Node("clinic").Status().Mail.CaughtUp }) {
		t.Error("it has closed again")
	}
}

func TestAFriendThatWasGivenUpAsTooSlowBringsBackTheRest(t *testing.T) {
	w, unread := halfCaughtUp(t)
	w.clinicDoesWithoutItsFriend()
	w.Run(10 * time.Minute)
	w.reads(resumption, unread...)
}

func TestAFriendThatWasGivenUpAsTooSlowBringsBackTheRestOnceItIsQuick(t *testing.T) {
	knownissue.Expect(t, "Mail waits at a friend that was given up while it was sending")
	w, unread := halfCaughtUp(t)
	w.clinicDoesWithoutItsFriend()
	w.Change("clinic", "c1", func(c *radio.Conditions) { c.KbitPerS = 10_000 })
	w.Run(resumption)
	w.reads(time.Second, unread...)
}

func TestAFriendThatWasGivenUpWhileSendingBringsBackTheRestAsItReturns(t *testing.T) {
	for name, absence := range map[string]func(*towns){
		"a restart": func(w *towns) { w.Kill("c1"); w.Start("c1") },
		"a cut":     func(w *towns) { w.Cut("clinic", "c1"); w.Run(resumption); w.Restore("clinic", "c1") },
	} {
		t.Run(name, func(t *testing.T) {
			w, unread := halfCaughtUp(t)
			w.clinicDoesWithoutItsFriend()
			w.Change("clinic", "c1", func(c *radio.Conditions) { c.KbitPerS = 10_000 })
			absence(w)
			w.Run(resumption)
			w.reads(time.Second, unread...)
		})
	}
}

func TestAFriendThatIsGivenUpAgainIsLeftAloneForLonger(t *testing.T) {
	w, unread := halfCaughtUp(t)
	closed := func() bool { return !w.Node("clinic").Status().Mail.CaughtUp }
	w.clinicDoesWithoutItsFriend()
	w.within(6*time.Minute, "a second catch-up", closed)
	w.Run(5 * time.Second)
	w.clinicDoesWithoutItsFriend()
	if w.RunUntil(55*time.Minute, closed) {
		t.Error("it has closed again")
	}
	w.Run(10 * time.Minute)
	w.reads(resumption, unread...)
}

func TestAFriendThatWasGivenUpAsItWasNearlyDoneBringsBackTheRestAtOnce(t *testing.T) {
	t.Parallel()
	w, unread := twoTowns(t, 1, 1, 1000), labels("m", 1, 40)
	w.become(resumption, "delivered", w.write(8000, unread...)...)
	w.covered("clinic")
	w.restart("clinic", w.Wipe)
	w.Run(2 * time.Second)
	w.clinicDoesWithoutItsFriend()
	w.Run(resumption)
	w.reads(time.Second, unread...)
}

func TestOneOfTwoFriendsThatWereGivenUpBringsBackItsMail(t *testing.T) {
	oneOfTwoReturns(t, func(*towns) {})
}

func TestAFriendThatRunsOutOfRoomKeepsWhatWasPutOff(t *testing.T) {
	oneOfTwoReturns(t, func(w *towns) { w.SetCopyLimit("c1", 600_000) })
}

func oneOfTwoReturns(t *testing.T, prepare func(*towns)) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("clinic")
	w.each(w.Kill, "c1", "c2")
	w.restart("clinic", w.Wipe)
	w.Run(time.Minute)
	w.GiveUp("clinic", "c2")
	w.clinicDoesWithoutItsFriend()
	prepare(w)
	w.Start("c1")
	w.Run(time.Hour)
	for range 60 { // enough for a trim
		w.try("clinic", labelled("home", "photo", 30_000))
		w.Run(5 * time.Second)
	}
	if got := len(w.Inbox("home")); got != 60 {
		t.Errorf("%d of 60 photos have arrived", got)
	}
	w.Wipe("c2")
	w.Start("c2")
	w.reads(10*time.Minute, "m1")
	w.covered("clinic")
}

func TestAFriendThatWasGivenUpBringsBackMailThoughItsTermIsHigher(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.restart("clinic", func(name identity.Name) { w.RestoreBackup(name) })
	w.opens("clinic")
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.covered("clinic")
	w.each(w.Kill, "clinic", "c1", "c2")
	w.Wipe("clinic")
	w.StepClock("clinic", -time.Hour)
	w.Start("clinic")
	w.Run(time.Minute)
	w.GiveUp("clinic", "c2")
	w.clinicDoesWithoutItsFriend()
	w.Start("c1")
	w.Run(2 * time.Minute)
	w.waitsFor("clinic", "c2")
	w.Wipe("c2")
	w.Start("c2")
	w.reads(resumption, "m1", "m2")
}

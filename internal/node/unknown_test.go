package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

// loseHistory leaves the clinic in a new era, of which home has not heard.
func (w *towns) loseHistory() {
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.each(w.Kill, "clinic", "c3")
	w.each(w.Wipe, "clinic", "c3")
	w.restart("c1", w.Wipe)
	w.restart("c2", w.Wipe)
	w.each(w.Start, "clinic", "c3")
	w.opens("clinic")
	w.read = []string{}
}

// apart cuts or restores all links between the towns.
func (w *towns) apart(friends int, change func(a, b identity.Name)) {
	for i, h := range labels("h", 1, friends) {
		change(identity.Name(h), identity.Name(labels("c", 1, friends)[i]))
	}
}

// leaves has home accept letters that go out at once, and are lost on the way.
func (w *towns) leaves(labels ...string) (ids []string) {
	before := w.Node("home").Status().Mail.Pieces
	ids = w.write(0, labels...)
	w.within(time.Second, "a letter to leave", func() bool { return w.Node("home").Status().Mail.Pieces > before })
	return ids
}

func TestFriendsTimeALetterAcrossItsSendersRestarts(t *testing.T) {
	onSeeds(t, func(w *towns, friends int) {
		w.loseHistory()
		w.Run(3 * time.Second) // too soon for its record to prove anything
		w.apart(friends, w.Cut)
		w.leaves("m2", "m3")
		// No friend is up throughout, but one is up during each gap.
		for _, name := range slices.Concat([]string{"home"}, labels("h", 1, friends), slices.Repeat([]string{"home"}, 12)) {
			w.restart(identity.Name(name), func(name identity.Name) { w.SetClock(name, time.Unix(0, 0), false) })
			w.Run(2 * time.Second)
		}
		w.apart(friends, w.Restore)
		w.reads(resumption, "m2", "m3")
	})
}

func TestFriendsTimeAnEraWhileItsNodeIsOff(t *testing.T) {
	onSeeds(t, func(w *towns, friends int) {
		w.loseHistory()
		w.Run(3 * time.Second) // too soon for its record to prove anything
		w.apart(friends, w.Cut)
		w.leaves("m2")
		for range 2 {
			w.restart("clinic", func(identity.Name) { w.Run(15 * time.Second) })
			w.opens("clinic")
			w.Run(time.Second)
		}
		w.apart(friends, w.Restore)
		w.reads(resumption, "m2")
	})
}

// The sender's clock says that no time has passed, and the destination's that its era is a month old.
func TestNoTimeOfDayMovesALetterThatALostHistoryHeld(t *testing.T) {
	for _, witnessed := range []bool{true, false} {
		w := twoTowns(t, 1, 3, 10_000)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.Run(10 * time.Minute)
		for _, h := range labels("h", 1, 3) {
			w.CutOneWay("c"+identity.Name(h[1:]), identity.Name(h))
		}
		ids := w.leaves("m2")
		w.Kill("home")
		if !witnessed {
			w.each(w.Kill, labels("h", 1, 3)...)
		}
		w.reads(resumption, "m1", "m2")
		all := append(labels("c", 1, 3), "clinic")
		w.each(w.Kill, all...)
		w.each(w.Wipe, all...)
		w.each(w.Start, all...)
		w.Run(2 * time.Minute)
		w.restart("clinic", func(name identity.Name) { w.StepClock(name, 30*24*time.Hour) })
		w.apart(3, w.Restore)
		w.SetClock("home", time.Unix(0, 0), false)
		w.each(w.Start, "h1", "h2", "h3", "home")
		w.become(resumption, "unknown", ids...)
		w.reads(resumption, "m1", "m2")
	}
}

func TestARecordProvesALetterNewBeforeBothTownsGoDark(t *testing.T) {
	onSeeds(t, func(w *towns, friends int) {
		w.loseHistory()
		w.Run(2 * time.Minute)
		w.Kill("clinic")
		w.Run(5 * time.Second)
		w.write(0, "m2")
		w.Run(5 * time.Second)
		for _, name := range w.Names() {
			w.Kill(name)
		}
		w.Run(time.Hour)
		for _, name := range w.Names() {
			w.Start(name)
		}
		w.reads(2*resumption, "m2")
	})
}

func TestAFriendNeedsNoProof(t *testing.T) {
	w := &towns{Network: settled(t, 1, cable("home", "clinic", ms, 10_000), cable("clinic", "c3", ms, 10_000)), t: t}
	w.IgnoreInbox("clinic", true)
	w.each(w.Kill, "clinic", "c3")
	w.each(w.Wipe, "clinic", "c3")
	w.each(w.Start, "clinic", "c3")
	w.opens("clinic")
	w.restart("home", func(identity.Name) { w.Run(time.Minute) })
	w.Run(resumption)
	w.Kill("clinic")
	w.Send("home", labelled("clinic", "m1", 0))
	w.Run(100 * ms)
	w.restart("home")
	w.Start("clinic")
	w.reads(resumption, "m1")
}

func TestALetterSettlesAfterMonthsOff(t *testing.T) {
	onSeeds(t, func(w *towns, friends int) {
		w.become(resumption, "delivered", w.write(0, "m1")...)
		for _, h := range labels("h", 1, friends) {
			w.CutOneWay("c"+identity.Name(h[1:]), identity.Name(h))
		}
		arrives := w.leaves("m2")
		w.Run(5 * time.Second)
		w.apart(friends, w.Cut)
		stays := w.write(0, "m3")
		for range 3 {
			w.restart("home", func(name identity.Name) { w.StepClock(name, 35*24*time.Hour) })
			w.become(resumption, "unconfirmed", append(stays, arrives...)...)
		}
		w.apart(friends, w.Restore)
		w.become(resumption, "delivered", arrives...)
		w.become(resumption, "expired", stays...)
	})
}

func TestAClockThatIsSetRightAgesNoMail(t *testing.T) {
	w := twoTowns(t, 1, 3, 10_000)
	w.restart("clinic", func(name identity.Name) { w.StepClock(name, -35*24*time.Hour) })
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.StepClock("clinic", 35*24*time.Hour)
	w.Run(10 * time.Second)
	w.restart("clinic")
	w.opens("clinic")
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		if list, _, err := n.Inbox(now, "", 1); err != nil || len(list) != 1 || list[0].Age > time.Minute {
			t.Errorf("%+v, %v", list, err)
		}
	})
}

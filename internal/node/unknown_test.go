package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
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

// leaves has home accept a letter, and runs until that has just left.
func (w *towns) leaves(label string) (ids []string) {
	before := w.Node("home").Status().Mail.Pieces
	answer := w.Send("home", labelled("clinic", label, 0))
	for end := w.Now() + time.Second; w.Node("home").Status().Mail.Pieces == before || !answer.Done; w.Run(ms / 10) {
		if w.Now() > end {
			w.t.Fatalf("%s has not left", label)
		}
	}
	return []string{answer.ID}
}

// deafen loses all that the clinic's town sends to home's.
func (w *towns) deafen(friends int) {
	w.apart(friends, func(h, c identity.Name) { w.CutOneWay(c, h) })
}

func TestALetterAfterALossArrivesThoughEveryNodeRestartsBeforeTheEndsMeet(t *testing.T) {
	onSeeds(t, func(w *towns, friends int) {
		w.loseHistory()
		w.apart(friends, w.Cut)
		w.write(0, "m2", "m3")
		w.Run(90 * time.Second)
		for _, step := range []func(identity.Name){w.Kill, w.Start} {
			for _, name := range w.Names() {
				step(name)
			}
		}
		w.apart(friends, w.Restore)
		w.reads(resumption, "m2", "m3")
	})
}

// Home's friends are not at fault, so it catches up with nothing lost.
func TestMailForANameThatIsOffOutlastsItsLossWhateverBefallsTheSender(t *testing.T) {
	for name, fault := range map[string]func(*towns){
		"nothing":     func(*towns) {},
		"a restart":   func(w *towns) { w.restart("home") },
		"a lost disk": func(w *towns) { w.restart("home", w.Wipe) },
	} {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, 1, 3, 10_000)
			w.become(resumption, "delivered", w.write(0, "m1")...)
			w.each(w.Kill, "clinic", "c3")
			ids := w.write(700, labels("m", 2, 40)...)
			w.Run(10 * time.Second)
			if m := w.Node("home").Status().Mail; m.Pieces != 1 || m.PieceCopies > 1+4 {
				t.Errorf("%d pieces left for a name that is off, and %d went as drafts", m.Pieces-1, m.PieceCopies-m.Pieces)
			}
			fault(w)
			w.opens("home")
			w.each(w.Wipe, "clinic", "c3")
			w.each(w.Start, "clinic", "c3")
			w.become(resumption, "delivered", ids...)
		})
	}
}

func TestALetterThatLeftIsNotTakenAgainAfterBothEndsLoseTheirDisks(t *testing.T) {
	onSeeds(t, func(w *towns, friends int) {
		w.become(resumption, "delivered", w.write(0, "m1")...)
		ids := w.leaves("m2")
		w.deafen(friends)
		w.Run(2 * ms) // it has reached the first hop
		w.Kill("home")
		w.reads(resumption, "m1", "m2")
		all := append(labels("c", 1, friends), "clinic")
		w.each(w.Kill, all...)
		w.each(w.Wipe, append(all, "home")...)
		w.each(w.Start, append(all, "home")...)
		w.apart(friends, w.Restore)
		w.become(resumption, "unknown", ids...)
		w.reads(resumption, "m1", "m2")
	})
}

// The sender's clock says that no time has passed, and the destination's that its era is a month old.
func TestNoTimeOfDayMovesALetterThatALostHistoryHeld(t *testing.T) {
	w := twoTowns(t, 1, 3, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Run(10 * time.Minute)
	ids := w.leaves("m2")
	w.deafen(3)
	w.Kill("home")
	w.reads(resumption, "m1", "m2")
	all := append(labels("c", 1, 3), "clinic")
	w.each(w.Kill, all...)
	w.each(w.Wipe, all...)
	w.each(w.Start, all...)
	w.Run(2 * time.Minute)
	w.restart("clinic", func(name identity.Name) { w.StepClock(name, 30*24*time.Hour) })
	w.apart(3, w.Restore)
	w.SetClock("home", time.Unix(0, 0), false)
	w.Start("home")
	w.become(resumption, "unknown", ids...)
	w.reads(resumption, "m1", "m2")
}

func TestALetterAfterALossArrivesThoughBothTownsGoDark(t *testing.T) {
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

func TestALetterToAFriendAfterItsLossArrives(t *testing.T) {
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
		arrives := w.leaves("m2")
		w.deafen(friends)
		w.Run(5 * time.Second)
		w.apart(friends, w.Cut)
		stays := w.write(0, "m3")
		for range 3 {
			w.restart("home", func(name identity.Name) {
				w.StepClock(name, 35*24*time.Hour)
				w.each(func(friend identity.Name) { w.restart(friend) }, labels("h", 1, friends)...) // or they would know better
			})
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

func TestALetterCrossesAVeryLongLink(t *testing.T) {
	for _, delay := range []time.Duration{9 * time.Second, 10 * time.Second, 12 * time.Second, 20 * time.Second} {
		net, err := sim.New([]sim.Link{cable("home", "hub", delay, 1000), cable("hub", "clinic", ms, 1000)}, sim.Options{Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		net.Run(20 * delay)
		deliver(t, net, "home", "clinic", 10*delay)
	}
}

// behindLargeCopies returns a network whose home has half a minute of copying to do, with a letter that waits for the clinic.
func behindLargeCopies(t *testing.T, urgent bool) *sim.Network {
	net := settled(t, 1, cable("home", "hub", ms, 128), cable("hub", "clinic", ms, 10_000), cable("clinic", "c1", ms, 10_000))
	deliver(t, net, "home", "clinic", time.Second)
	net.Pause("clinic")
	net.Send("home", mail.Offer{To: "clinic", Urgent: urgent})
	net.Run(time.Second)
	for _, name := range labels("off-", 1, 8) {
		net.Send("home", offer(identity.Name(name), 60_000))
	}
	net.Resume("clinic")
	return net
}

func TestUrgentMailWaitsForNoCopiesOfLaterMail(t *testing.T) {
	t.Parallel()
	arrive(t, behindLargeCopies(t, true), 10*time.Second, 2, "clinic")
}

func TestUrgentMailAndTheLettersBeforeItWaitForNoCopiesOfEarlierMail(t *testing.T) {
	t.Parallel()
	net := behindLargeCopies(t, false)
	net.Run(2 * time.Second)
	net.Send("home", mail.Offer{To: "clinic", Urgent: true})
	arrive(t, net, 10*time.Second, 3, "clinic")
}

func TestOrdinaryMailWaitsNotLongForCopiesOfLaterMail(t *testing.T) {
	t.Parallel()
	arrive(t, behindLargeCopies(t, false), 20*time.Second, 2, "clinic")
}

func TestFriendsThatStayOnKeepAnAgeRightThoughTheClockIsSet(t *testing.T) {
	for _, step := range []time.Duration{0, time.Hour, -time.Hour, -8 * time.Minute} {
		w := twoTowns(t, 1, 3, 10_000)
		sent := w.Now()
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.restart("clinic", func(name identity.Name) { w.Run(10 * time.Minute); w.StepClock(name, step) })
		w.opens("clinic")
		w.Run(resumption)
		want := w.Now() - sent
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			if list, _, err := n.Inbox(now, "", 1); len(list) != 1 {
				t.Error(list, err)
			} else if (list[0].Age - want).Abs() > time.Minute {
				t.Errorf("after a step of %s the age is %s, want %s", step, list[0].Age, want)
			}
		})
	}
}

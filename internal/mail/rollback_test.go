package mail

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// reachOnly cuts the links to all friends but those.
func (s *station) reachOnly(friends ...int) {
	for _, f := range s.friends {
		cut := true
		for _, spared := range friends {
			cut = cut && f != spared
		}
		s.w.setCut(s.index, f, cut)
	}
}

// TestARollbackThatLeavesNoTrace has n0 take a message while only n3 is in reach, and boot on an older disk with
// only n1 and n2 in reach. The sender, n4, never hears that it was taken.
func TestARollbackThatLeavesNoTrace(t *testing.T) {
	for _, crash := range []bool{false, true} {
		w := newWorld(t, 1, 5, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 4}, {3, 4}}...)
		a, sender := w.nodes[0], w.nodes[4]
		sender.mail(a, "first", time.Hour)
		w.run(2 * time.Second)
		a.snapshot = a.Clone()
		w.setCut(1, 4, true)
		a.reachOnly(3)
		w.run(5 * time.Second)

		var copies []post.Datagram
		w.filter = func(from, _ *station, d *post.Datagram) bool {
			if d.Class == post.Body {
				copies = append(copies, *d)
			}
			return from != a || !isMail(d) || a.box.Status().Received < 2
		}
		m := sender.mail(a, "hidden", time.Hour)
		w.run(600 * ms)
		if m.expect("pending", 1); crash {
			sender.restart(0, func() {})
			w.run(historyPatience + time.Second)
		}
		a.restart(time.Second, func() { a.rollBack(); a.reachOnly(1, 2); w.setCut(3, 4, true) })
		w.setCut(1, 4, false)
		w.filter = nil
		w.run(3 * time.Second)
		for _, d := range copies {
			a.receiveAfter(0, d)
		}
		later := sender.mail(a, "later", time.Hour)
		w.run(30 * time.Second)
		later.expect("delivered", 1)
		m.expectAtDeadline("unknown", 1)
	}
}

// strand has n0 write an inbox entry that reaches only those keepers, and cuts its power.
func strand(w *world, deadline time.Duration, keepers ...int) *sending {
	a := w.nodes[0]
	w.filter = func(from, to *station, d *post.Datagram) bool {
		return from != a || len(keepers) > 0 && to.index == keepers[0] && !isMail(d)
	}
	m := w.nodes[len(w.nodes)-1].mail(a, "twice?", deadline)
	for a.box.Status().Received == 0 && w.now < time.Minute {
		w.run(ms)
	}
	w.run(100 * ms)
	a.kill()
	w.filter = nil
	return m
}

func TestARollbackPastAWipeShowsNoDouble(t *testing.T) {
	for _, c := range []struct {
		name                 string
		blind, damaged, away bool
	}{
		{name: "blind", blind: true},
		{name: "blind, and the second entry is unread", blind: true, away: true},
		{name: "damaged", damaged: true},
		{name: "damaged, and the second entry is unread", damaged: true, away: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 1, 3, line(3)...)
			a := w.nodes[0]
			m := strand(w, time.Hour)
			a.snapshot, a.away = a.Clone(), c.away
			a.wipe()
			a.start()
			w.run(10 * time.Second)
			a.restart(time.Second, func() { a.rollBack(); a.damaged = c.damaged; w.setCut(0, 1, c.blind) })
			a.comeBack()
			w.run(15 * time.Second)
			w.setCut(0, 1, false)
			w.run(10 * time.Second)
			m.expect("delivered", 1)
		})
	}
}

func TestARollbackPastAWipeKeepsAPromise(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a := w.nodes[0]
	m := strand(w, 2*time.Second)
	a.snapshot = a.Clone()
	a.wipe()
	w.run(3 * time.Second)
	a.start()
	w.run(15 * time.Second)
	m.expect("expired", 0)
	a.restart(time.Second, func() { a.rollBack(); a.damaged = true })
	w.run(15 * time.Second)
	m.expect("expired", 0)
}

// An old disk's unconfirmed entries must reach the keepers before a client sees them, however large they are.
func TestAnOldDisksLastEntriesAreKeptBeforeTheyAreShown(t *testing.T) {
	w := newWorld(t, 1, 3, clique(3)...)
	a := w.nodes[0]
	const kindParcel = 0x13
	w.filter = func(from, _ *station, d *post.Datagram) bool {
		return from != a || isMail(d) || d.Payload[0] != kindParcel || a.box.Status().Received == 0
	}
	m := w.nodes[1].offer(a, Offer{Body: make([]byte, 20<<10)})
	for a.box.Status().Received == 0 && w.now < time.Minute {
		w.run(ms)
	}
	w.run(20 * ms)
	a.snapshot = a.Clone()
	w.run(2 * time.Second) // it gives up on a keeper, and tells of the new roster
	w.filter = func(_, _ *station, d *post.Datagram) bool { return !isMail(d) }
	a.restart(time.Second, a.rollBack)
	for len(a.read) == 0 && w.now < time.Minute {
		w.run(ms)
	}
	w.filter = nil
	a.restart(time.Second, a.wipe)
	w.run(30 * time.Second)
	m.expect("delivered", 1)
}

func TestAKeeperThatMissedItsRosterIsStillHeard(t *testing.T) {
	w := newWorld(t, 1, 5, clique(5)...)
	a, off := w.nodes[0], w.nodes[4]
	const kindRoster = 0x12
	w.filter = func(_, _ *station, d *post.Datagram) bool { return isMail(d) || d.Payload[0] != kindRoster }
	off.kill()
	a.reachOnly(1)
	w.run(5 * time.Second)
	m := a.mail(off, "kept by n1 alone", time.Hour)
	w.run(time.Second)
	w.nodes[1].kill()
	w.filter = nil
	a.restart(time.Second, func() { a.wipe(); a.reachOnly(1, 2, 3, 4) })
	off.start()
	w.run(15 * time.Second)
	w.nodes[1].start()
	w.run(15 * time.Second)
	m.expect("delivered", 1)
}

func TestALateKeepersUnconfirmedEntryShowsNoDouble(t *testing.T) {
	for name, between := range map[string]func(*station){"restart": func(*station) {}, "wipe": (*station).wipe} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 5, clique(5)...)
			a := w.nodes[0]
			m := strand(w, time.Hour, 1)
			w.nodes[1].kill()
			a.wipe()
			a.start()
			w.run(15 * time.Second)
			m.expect("delivered", 1)
			a.restart(time.Second, func() { between(a) })
			w.nodes[1].start()
			w.run(15 * time.Second)
			m.expect("delivered", 1)
		})
	}
}

func TestNewMailDoesNotPassWhatTheLastFriendIsAboutToBringBack(t *testing.T) {
	w := newWorld(t, 1, 5, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 4}, {2, 4}}...)
	a, to := w.nodes[0], w.nodes[4]
	a.reachOnly(3)
	w.run(5 * time.Second)
	first := a.mail(to, "kept by the last friend alone", time.Hour)
	w.run(5 * time.Second)
	a.restart(time.Second, func() { a.wipe(); a.reachOnly(1, 2) })
	w.runUntil(func() bool { return a.box.Status().CaughtUp })
	second := a.mail(to, "offered as soon as the node opens", time.Hour)
	w.run(4 * time.Second)
	a.reachOnly(1, 2, 3)
	w.run(10 * time.Second)
	first.expect("delivered", 1)
	second.expect("delivered", 1)
}

package mail

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// blindWorld has a destination whose keepers are n1 and n2, and a sender behind its third friend.
func blindWorld(t *testing.T) (w *world, to, sender *station) {
	w = newWorld(t, 1, 5, [][2]int{{0, 1}, {0, 2}, {0, 3}, {3, 4}}...)
	to, sender = w.nodes[0], w.nodes[4]
	sender.mail(to, "so that the next leaves at once", time.Hour)
	w.run(2 * time.Second)
	return w, to, sender
}

// readOnOldDisk has a letter read, with no receipt, and then puts back a disk from before it.
func readOnOldDisk(w *world, to, sender *station) *sending {
	to.snapshot = to.Clone()
	w.filter = func(from, _ *station, d *post.Datagram) bool { return from != to || !isMail(d) }
	m := sender.mail(to, "read", 50*time.Second)
	w.run(time.Second)
	to.restart(time.Second, func() { to.rollBack(); to.reachOnly(3) })
	w.filter = nil
	return m
}

func TestAClientsCursorVouchesForADiskWhoseKeepersAreAway(t *testing.T) {
	w, to, sender := blindWorld(t)
	for range 3 { // the testimony is handed on from boot to boot
		var short, long *sending
		to.restart(5*time.Second, func() {
			to.reachOnly(3)
			short, long = sender.mail(to, "short", time.Second), sender.mail(to, "long", time.Hour)
		})
		w.run(20 * time.Second)
		short.expect("expired", 0)
		long.expect("delivered", 1)
	}
}

func TestACursorVouchesForALeafWhoseOnlyFriendWasWiped(t *testing.T) {
	w := newWorld(t, 1, 4, [][2]int{{0, 1}, {1, 2}, {1, 3}}...)
	leaf, hub, sender := w.nodes[0], w.nodes[1], w.nodes[2]
	sender.mail(leaf, "so that the next leaves at once", time.Hour)
	w.run(2 * time.Second)
	leaf.kill()
	m := sender.mail(leaf, "sent to a node that is off", time.Hour)
	w.run(time.Second)
	hub.restart(time.Second, hub.wipe)
	leaf.start()
	w.run(20 * time.Second)
	m.expect("delivered", 1)
}

func TestACursorThatIsAheadOfTheDiskOutweighsAnOlderOne(t *testing.T) {
	w, to, sender := blindWorld(t)
	older := to.inboxCursor
	m := readOnOldDisk(w, to, sender)
	to.box.Inbox(older, 1)
	w.run(100 * time.Second)
	m.expect("unknown", 1)
}

func TestACursorThatABlindBootBeganVouchesForNothing(t *testing.T) {
	w, to, sender := blindWorld(t)
	m := readOnOldDisk(w, to, sender)
	to.forgetCursor()
	w.run(15 * time.Second)
	to.restart(time.Second, func() {})
	w.run(100 * time.Second)
	m.expect("unknown", 1)
}

func TestABootThatLostItsHistoryDoesNotVouchForItself(t *testing.T) {
	w, to, sender := blindWorld(t)
	m := readOnOldDisk(w, to, sender)
	to.kill()
	to.forgetCursor()
	for _, keeper := range w.nodes[1:3] {
		keeper.restart(0, keeper.wipe)
	}
	to.reachOnly(1, 2, 3)
	to.start()
	w.run(3 * time.Second)
	to.do(to.reconnect)
	w.run(100 * time.Second)
	m.expect("unknown", 1)
}

func TestANodeThatItsClientShowsToBeOldWaitsLongerForAFriend(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a, to := w.nodes[0], w.nodes[1]
	w.filter = func(_, _ *station, d *post.Datagram) bool { return !isMail(d) }
	m := a.mail(to, "pending on the old disk", 5*time.Second)
	w.run(200 * ms)
	a.snapshot, w.filter = a.Clone(), nil
	w.run(2 * time.Second)
	a.restart(time.Second, func() { a.rollBack(); a.reachOnly() })
	w.run(25 * time.Second)
	a.reachOnly(1)
	w.run(10 * time.Second)
	if m.expect("delivered", 1); len(a.outcomes[m.ID]) != 1 {
		t.Errorf("the client saw %v", a.outcomes[m.ID])
	}
}

func TestAnAcknowledgementThatLagsVouchesForNothing(t *testing.T) {
	w, to, sender := blindWorld(t)
	older := to.inboxCursor
	m := readOnOldDisk(w, to, sender)
	to.restart(0, to.forgetCursor)
	to.box.Ack(w.now, older, func(error) {})
	w.run(100 * time.Second)
	m.expect("unknown", 1)
}

func TestACursorShowsThatANodeAndItsKeeperWereBothRolledBack(t *testing.T) {
	for _, deadline := range []time.Duration{2 * time.Second, 50 * time.Second} { // a false expiry, and a double
		w := newWorld(t, 1, 3, line(3)...)
		to, keeper, sender := w.nodes[0], w.nodes[1], w.nodes[2]
		sender.mail(to, "so that the next leaves at once", time.Hour)
		w.run(2 * time.Second)
		to.snapshot, keeper.snapshot = to.Clone(), keeper.Clone()
		w.filter = func(from, _ *station, d *post.Datagram) bool { return from != to || !isMail(d) }
		m := sender.mail(to, "read", deadline)
		w.run(time.Second)
		sender.kill() // or it would tell the keeper that its disk is old
		to.restart(3*time.Second, func() { to.rollBack(); keeper.restart(0, keeper.rollBack) })
		w.filter = nil
		w.run(5 * time.Second)
		sender.start()
		w.run(100 * time.Second)
		m.expect("unknown", 1)
	}
}

// The client has vouched for an old disk. A keeper then brings back unread mail in pages, and stalls after the first.
func TestHalfACopyShowsNothingThatIsThenCalledExpired(t *testing.T) {
	for run := range uint64(80) {
		w := newWorld(t, run/2, 5, [][2]int{{0, 1}, {0, 2}, {0, 3}, {3, 4}}...)
		to, sender := w.nodes[0], w.nodes[4]
		sender.mail(to, "so that the next leaves at once", time.Hour)
		w.run(2 * time.Second)
		to.snapshot, to.away = to.Clone(), true
		unanswered, stalled := true, false
		w.filter = func(from, at *station, d *post.Datagram) bool {
			if isMail(d) {
				return !unanswered || at != sender && (from != sender || to.box.Status().Received == 1)
			}
			return !stalled || from != to || at == w.nodes[3]
		}
		m := sender.mail(to, "unread", 5*time.Second)
		w.run(time.Second)
		for range 4 {
			w.nodes[3].offer(to, Offer{Body: make([]byte, MaxBody)})
		}
		w.run(10 * time.Second)
		to.restart(0, func() { to.rollBack(); to.reachOnly(3); to.away = false })
		w.run(15 * time.Second)
		to.reachOnly(1, 3)
		w.runUntil(func() bool { return to.box.Status().Unread > 0 })
		stalled = true
		w.run(200 * ms)
		if run%2 == 1 {
			to.restart(0, func() {})
		} else {
			to.do(to.InboxGrew)
		}
		unanswered = false
		w.run(30 * time.Second)
		stalled = false
		if w.run(time.Minute); m.state() == "expired" {
			m.expect("expired", 0)
		} else {
			m.expect("delivered", 1)
		}
	}
}

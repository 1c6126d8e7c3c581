package mail

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// leafWorld has a destination whose only friend is the hub, and two senders behind that.
func leafWorld(t *testing.T) (w *world, leaf, sender, other *station) {
	w = newWorld(t, 1, 4, [][2]int{{0, 1}, {1, 2}, {1, 3}}...)
	leaf, sender, other = w.nodes[0], w.nodes[2], w.nodes[3]
	sender.mail(leaf, "so that the next leaves at once", time.Hour)
	w.run(2 * time.Second)
	return w, leaf, sender, other
}

// loseHistory wipes a leaf and its keeper, and has mail sent while they are off.
func loseHistory(w *world, leaf *station, meanwhile func()) {
	leaf.kill()
	meanwhile()
	w.run(2 * time.Second)
	w.nodes[1].restart(time.Second, func() { leaf.wipe(); w.nodes[1].wipe() })
	w.filter = nil
	leaf.start()
}

func muteReceipts(w *world, from, to *station) {
	w.filter = func(a, b *station, d *post.Datagram) bool { return a != from || b != to || !isMail(d) }
}

func TestMailThatNoClientReadOutlivesALostHistory(t *testing.T) {
	for _, senderRestarts := range []bool{false, true} {
		w, leaf, sender, _ := leafWorld(t)
		muteReceipts(w, leaf, sender)
		read := sender.mail(leaf, "read, and its receipt lost", 50*time.Second)
		w.run(time.Second)
		var short, long *sending
		loseHistory(w, leaf, func() {
			short, long = sender.mail(leaf, "short", time.Second), sender.mail(leaf, "long", time.Hour)
			if w.run(3 * time.Second); senderRestarts {
				sender.restart(0, func() {})
			}
		})
		w.run(28 * time.Second)
		short.expect("expired", 0)
		long.expect("delivered", 1)
		w.run(time.Minute)
		read.expect("unknown", 1)
	}
}

// The keepers hold an entry that nobody has read. They return after the node has done without it.
func TestAnEntryThatComesBackYieldsToWhatTheClientsWordAllowed(t *testing.T) {
	for _, c := range []struct {
		deadline time.Duration
		state    string
		arrivals int
	}{{2 * time.Second, "expired", 0}, {time.Hour, "delivered", 1}} {
		w, to, sender := blindWorld(t)
		to.away = true
		muteReceipts(w, to, sender)
		m := sender.mail(to, "taken, and not read", c.deadline)
		w.run(3 * time.Second)
		to.restart(time.Second, func() {
			to.wipe()
			to.reachOnly(3)
			to.away, to.skew, w.filter = false, -60*365*24*time.Hour, nil // so the new boot's id is the lower
		})
		w.run(29 * time.Second)
		m.expect(c.state, c.arrivals)
		to.forgetCursor() // which would know the double too
		to.reachOnly(1, 2, 3)
		w.run(30 * time.Second)
		m.expect(c.state, c.arrivals)
	}
}

func TestAnAccountThatHasOverflowedSpeaksOnlyOfItsLatestPart(t *testing.T) {
	w, leaf, sender, other := leafWorld(t)
	muteReceipts(w, leaf, sender)
	forgotten := sender.mail(leaf, "read long ago", 10*time.Minute)
	for range maxAccountStreams {
		other.restart(0, func() {})
		w.run(2 * time.Second)
		other.mail(leaf, "a new stream", time.Hour)
		w.run(time.Second)
	}
	var fresh *sending
	loseHistory(w, leaf, func() { fresh = other.mail(leaf, "sent to a node that is off", time.Hour) })
	w.run(28 * time.Second)
	fresh.expect("delivered", 1)
	w.run(10 * time.Minute)
	forgotten.expect("unknown", 1)
}

func TestAnAccountDoesNotSpeakOfMailThatAnotherClientFreed(t *testing.T) {
	w, leaf, sender, other := leafWorld(t)
	muteReceipts(w, leaf, sender)
	behind := leaf.inboxCursor
	m := sender.mail(leaf, "read and freed by the other client", 50*time.Second)
	w.run(2 * time.Second)
	leaf.inboxCursor = behind
	other.mail(leaf, "so that this client has read furthest", time.Hour)
	w.run(2 * time.Second)
	loseHistory(w, leaf, func() {})
	w.run(100 * time.Second)
	m.expect("unknown", 1)
}

func TestACursorThatBeganAfterALossDoesNotSpeakOfTheTimeBefore(t *testing.T) {
	w, leaf, sender, _ := leafWorld(t)
	muteReceipts(w, leaf, sender)
	m := sender.mail(leaf, "read", 50*time.Second)
	w.run(time.Second)
	loseHistory(w, leaf, leaf.forgetCursor)
	muteReceipts(w, leaf, sender)
	w.run(15 * time.Second)
	leaf.restart(time.Second, func() { w.filter = nil })
	w.run(100 * time.Second)
	m.expect("unknown", 1)
}

func TestAnIdleClientSeldomGetsANewCursor(t *testing.T) {
	w, leaf, _, _ := leafWorld(t)
	cursors := map[string]bool{}
	for range 1000 {
		w.run(30 * time.Second)
		leaf.do(leaf.InboxGrew)
		cursors[leaf.inboxCursor] = true
	}
	if len(cursors) > 12 {
		t.Errorf("it had %d", len(cursors))
	}
}

func TestACursorPassesOverAnEarlierBootsDoubleOfWhatItHasRead(t *testing.T) {
	w, leaf, sender, _ := leafWorld(t)
	leaf.hoarding = true
	m := sender.mail(leaf, "read once", time.Hour)
	w.run(time.Second)
	leaf.do(func() {
		for _, value := range leaf.box.records(inboxKeys) { // as if a boot that nobody remembers had taken it too
			leaf.box.store.Put(position{^bootID(0) >> 1, 1}.key(inboxKeys), value)
		}
	})
	w.run(time.Second)
	leaf.restart(time.Second, func() {})
	w.run(10 * time.Second)
	m.expect("delivered", 1)
}

func TestKeyedLettersToOneselfTakeNoSendersPlaceInAnAccount(t *testing.T) {
	w, leaf, sender, _ := leafWorld(t)
	for i := range maxAccountStreams {
		leaf.offer(leaf, Offer{Body: []byte("note"), IdempotencyKey: fmt.Sprint(i)})
		w.run(time.Second)
	}
	var m *sending
	loseHistory(w, leaf, func() {
		m = sender.mail(leaf, "unread", 5*time.Minute)
		w.run(3 * time.Second)
		sender.restart(0, func() {})
	})
	w.run(30 * time.Second)
	m.expect("delivered", 1)
}

// The sender dies before it has written down the letter's era, and the destination's only reader of mail is away.
func TestACursorShowsThatANodeOnlyLooksNew(t *testing.T) {
	w, leaf, sender, _ := leafWorld(t)
	muteReceipts(w, leaf, sender)
	m := sender.mail(leaf, "read", 2*time.Second)
	w.run(500 * ms)
	sender.kill()
	leaf.away = true
	loseHistory(w, leaf, func() {})
	sender.start()
	w.run(time.Minute)
	m.expect("unknown", 1)
}

func TestANodeThatOnlyLookedNewDoesNotClaimEveryEraAtItsNextBoot(t *testing.T) {
	w := newWorld(t, 1, 4, [][2]int{{0, 1}, {0, 3}, {1, 2}}...)
	leaf, sender, away := w.nodes[0], w.nodes[2], w.nodes[3]
	sender.mail(leaf, "so that the next leaves at once", time.Hour)
	w.run(2 * time.Second)
	muteReceipts(w, leaf, sender)
	m := sender.mail(leaf, "read", 2*time.Second)
	w.run(500 * ms)
	sender.kill()
	away.kill()
	away.wipe()
	loseHistory(w, leaf, func() {})
	w.run(40 * time.Second)
	leaf.restart(time.Second, away.start)
	w.run(20 * time.Second)
	sender.start()
	w.run(time.Minute)
	m.expect("unknown", 1)
}

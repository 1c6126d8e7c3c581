package mail

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// A node loses its disk while its keepers are off, so it cannot know that an offer is a repeat.
func TestARepeatThatTheNodeHasForgottenArrivesOnce(t *testing.T) {
	for _, c := range []struct {
		name         string
		firstArrives bool
		deadline     time.Duration
		cutOff       time.Duration // from the destination, after the repeat
		state        string
		arrivals     int
	}{
		{"the first arrived", true, time.Hour, 0, "delivered", 1},
		{"the first arrived, and the repeat runs out of time", true, 5 * time.Second, 10 * time.Second, "delivered", 1},
		{"the first is at the keepers", false, time.Hour, 0, "delivered", 1},
		{"neither is in time", false, 5 * time.Second, 10 * time.Second, "expired", 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 1, 5, [][2]int{{0, 1}, {0, 2}, {0, 3}, {3, 4}}...)
			a, to := w.nodes[0], w.nodes[4]
			pass := c.firstArrives
			w.filter = func(_, _ *station, d *post.Datagram) bool { return pass || !isMail(d) }
			offer := Offer{Body: []byte("once"), IdempotencyKey: "key", Deadline: c.deadline}
			first := a.offer(to, offer)
			w.run(900 * ms)
			a.restart(time.Second, func() { a.wipe(); a.reachOnly(3) })
			w.run(25 * time.Second)
			pass = c.cutOff == 0
			again := a.offer(to, offer)
			w.run(c.cutOff)
			pass = true
			w.run(20 * time.Second)
			if again.expect(c.state, c.arrivals); again.ID != first.ID || len(to.read) != c.arrivals {
				t.Errorf("the ids are %s and %s, and %d messages arrived", first.ID, again.ID, len(to.read))
			}
			a.reachOnly(1, 2, 3)
			w.run(time.Minute)
			again.expect(c.state, c.arrivals)
			feed := a.outcomes[first.ID]
			if last, _ := a.box.Sent(first.ID); len(a.outcomes) != 1 || feed[len(feed)-1].Outcome != last {
				t.Errorf("the feed says %v", a.outcomes)
			}
		})
	}
}

func TestADestinationRemembersOnlySoManyTags(t *testing.T) {
	w := newWorld(t, 1, 1)
	a := w.nodes[0]
	for n := range uint64(maxShownTags + 1000) {
		a.box.rememberTag(position{1, n + 1}, "n1", tag{1, byte(n), byte(n >> 8), byte(n >> 16)}, position{2, n})
	}
	a.do(func() {})
	w.run(time.Second)
	oldest, _ := a.box.findTwin("n1", tag{1}, position{})
	recent, _ := a.box.findTwin("n1", tag{1, 0, 8}, position{})
	if oldest || !recent {
		t.Errorf("it remembers the oldest: %v; a recent one: %v", oldest, recent)
	}
}

// A wiped node with no friend in reach takes a new letter, and then the repeat of an older one that has run out of time.
func TestARepeatEndsWithItsFirstTryOnceThatIsFound(t *testing.T) {
	for name, untilWipe := range map[string]time.Duration{"it was pending": time.Second, "it had expired": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 4, [][2]int{{0, 1}, {0, 2}, {2, 3}}...)
			a, to := w.nodes[0], w.nodes[3]
			pass := false
			w.filter = func(_, _ *station, d *post.Datagram) bool { return pass || !isMail(d) || d.Payload[0] != kindPiece }
			offer := Offer{Body: []byte("older"), IdempotencyKey: "key", Deadline: 15 * time.Second}
			first := a.offer(to, offer)
			w.run(untilWipe)
			a.restart(time.Second, func() { a.wipe(); a.reachOnly() })
			w.run(25 * time.Second)
			pass = true
			newer := a.mail(to, "newer", time.Hour)
			a.offer(to, offer)
			w.run(time.Second)
			a.reachOnly(1, 2)
			w.run(time.Minute)
			newer.expect("delivered", 1)
			first.expect("expired", 0)
		})
	}
}

// A sender loses its disk with its keeper's. Only a cursor shows that, before the repeat or just after it.
func TestARepeatIsCheckedOnceACursorHasShownHistoryLost(t *testing.T) {
	for _, lose := range []func(*station){(*station).wipe, (*station).rollBack} {
		for _, lateCursor := range []bool{false, true} {
			for _, deadline := range []time.Duration{shortLife / 2, 2 * shortLife} {
				w := newWorld(t, 1, 3, line(3)...)
				a, keeper, to := w.nodes[0], w.nodes[1], w.nodes[2]
				a.mail(to, "so that the next leaves at once", time.Hour)
				w.run(5 * time.Second)
				a.snapshot, keeper.snapshot = a.Clone(), keeper.Clone()
				muteReceipts(w, to, a)
				m := a.offer(to, keyed("once", deadline))
				w.run(deadline + 3*time.Second)
				inbox, outcomes := a.inboxCursor, a.outcomeCursor
				if a.kill(); lateCursor {
					a.forgetCursor()
				}
				keeper.restart(time.Second, func() { lose(a); lose(keeper) })
				a.start()
				w.run(30 * time.Second)
				w.filter = func(_, _ *station, d *post.Datagram) bool { return !isMail(d) }
				m.try()
				if w.run(time.Second); lateCursor {
					a.inboxCursor, a.outcomeCursor = inbox, outcomes
					a.do(a.reconnect)
				}
				w.run(deadline + 3*time.Second)
				w.filter = nil
				w.run(time.Minute)
				m.expect("delivered", 1)
			}
		}
	}
}

// The first try is kept only by the one friend in reach. After a rollback, the other two answer.
func TestARepeatIsCheckedIfAFriendHadYetToAnswer(t *testing.T) {
	for variant := range 8 {
		cursor, restart, friendFirst := variant&1 != 0, variant&2 != 0, variant&4 != 0
		for _, deadline := range []time.Duration{shortLife / 2, 2 * shortLife} {
			w := newWorld(t, 1, 5, [][2]int{{0, 1}, {0, 2}, {0, 3}, {3, 4}, {1, 4}}...)
			a, to := w.nodes[0], w.nodes[4]
			a.mail(to, "so that the next leaves at once", time.Hour)
			w.run(5 * time.Second)
			a.snapshot = a.Clone()
			a.reachOnly(3)
			w.setCut(1, 4, true)
			w.run(30 * time.Second)
			a.mail(to, "again", time.Hour)
			w.run(2 * time.Second)
			muteReceipts(w, to, a)
			m := a.offer(to, keyed("once", deadline))
			w.run(deadline + 3*time.Second)
			a.restart(time.Second, func() {
				if a.rollBack(); !cursor {
					a.forgetCursor()
				}
				a.reachOnly(1, 2)
				w.setCut(3, 4, true)
				w.setCut(1, 4, false)
			})
			w.run(30 * time.Second)
			w.filter = func(_, _ *station, d *post.Datagram) bool { return !isMail(d) }
			m.try()
			if w.run(deadline + 3*time.Second); restart {
				a.restart(time.Second, func() {})
				w.run(6 * time.Second)
			}
			if friendFirst {
				a.reachOnly(1, 2, 3)
				w.run(2 * time.Second)
			}
			w.filter = nil
			w.run(time.Minute)
			m.expect("delivered", 1)
			a.reachOnly(1, 2, 3)
			w.run(time.Minute)
			m.expect("delivered", 1)
		}
	}
}

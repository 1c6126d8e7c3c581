package mail

import (
	"slices"
	"strings"
	"testing"
	"time"

	disk "harborline.example/voltmesh/internal/olddisk"
	"harborline.example/voltmesh/internal/post"
)

// These are about friends that answer late, or are slow.

// loseRecords takes records from the disk of a station that is off.
func (s *station) loseRecords(lose func(key string) bool) {
	var lost []disk.Change
	for key := range s.Scan("", "") {
		if lose(key) {
			lost = append(lost, disk.Change{Key: key})
		}
	}
	s.Memory.Commit(lost)
	s.Complete()
	s.damaged = true
}

func isNth(key, prefix string, n uint64) bool {
	return strings.HasPrefix(key, prefix) && positionOfKey(key, prefix).n == n
}

func keyed(key string, deadline time.Duration) Offer {
	return Offer{Body: []byte(key), IdempotencyKey: key, Deadline: deadline}
}

// The only keeper that has the first try comes back after its repeat has missed its deadline behind an earlier boot's letter.
func TestARepeatToOneselfDoesNotExpireWhileItsFirstTryMayComeBack(t *testing.T) {
	w := newWorld(t, 1, 3, clique(3)...)
	a, b := w.nodes[0], w.nodes[1]
	w.filter = func(from, to *station, _ *post.Datagram) bool { return from != a || to == b }
	a.mail(a, "earlier", time.Hour)
	a.offer(a, keyed("note", time.Second))
	w.run(200 * ms)
	b.kill()
	a.restart(time.Second, func() { a.loseRecords(func(key string) bool { return !isNth(key, letterKeys, 1) }) })
	w.filter = nil
	w.run(15 * time.Second)
	again := a.offer(a, keyed("note", time.Second))
	w.run(30 * time.Second)
	again.expect("unconfirmed", 0)
	b.start()
	w.run(30 * time.Second)
	again.expect("delivered", 1)
}

func TestALetterToOneselfDoesNotWaitBehindATwin(t *testing.T) {
	w := newWorld(t, 1, 1)
	a := w.nodes[0]
	a.offer(a, keyed("first", time.Hour))
	w.run(time.Second)
	a.restart(time.Second, func() {
		a.loseRecords(func(key string) bool { return strings.HasPrefix(key, repeatKeys) })
		a.damaged = false // which would rebuild that index
	})
	w.run(5 * time.Second)
	a.offer(a, keyed("first", time.Hour))
	if a.offer(a, keyed("second", time.Hour)); a.box.Status().Received != 1 {
		t.Errorf("%d entries were written with the offers", a.box.Status().Received)
	}
}

// Neither letter reaches a keeper. Damage leaves the second, and only the tag of the first.
func TestAHoleInMailToOneselfIsFilledThoughAFriendIsOff(t *testing.T) {
	w := newWorld(t, 1, 5, clique(5)...)
	a := w.nodes[0]
	off := w.nodes[1+slices.IndexFunc(w.nodes[1:], func(s *station) bool { return !slices.Contains(a.box.Status().Keepers, s.name) })]
	w.filter = func(from, _ *station, _ *post.Datagram) bool { return from != a }
	a.offer(a, keyed("lost", time.Hour))
	a.offer(a, keyed("left", time.Hour))
	w.run(50 * ms)
	off.kill()
	a.restart(time.Second, func() {
		a.loseRecords(func(key string) bool { return isNth(key, letterKeys, 1) || isNth(key, inboxKeys, 1) })
	})
	w.filter = nil
	w.run(10 * time.Second)
	again := a.offer(a, keyed("lost", time.Hour))
	w.run(5 * time.Second)
	off.start()
	w.run(30 * time.Second)
	again.expect("delivered", 1)
}

func TestALostDiskWaitsAMomentForAFriendThatIsRunning(t *testing.T) {
	w := newWorld(t, 1, 5, clique(5)...)
	a := w.nodes[0]
	slow := w.nodes[1+slices.IndexFunc(w.nodes[1:], func(s *station) bool { return !slices.Contains(a.box.Status().Keepers, s.name) })]
	a.restart(time.Second, a.wipe)
	w.filter = func(from, _ *station, _ *post.Datagram) bool { return from != slow }
	if w.run(1500 * ms); a.box.Status().CaughtUp {
		t.Error("it has opened without the friend")
	}
	w.filter = nil
	if w.run(2 * time.Second); !a.box.Status().CaughtUp || !a.box.history.Final {
		t.Errorf("%+v", a.box.history)
	}
}

// One keeper has the clock from before a step of a day. The other has it from after, and comes back late.
func TestALateKeeperCorrectsAClock(t *testing.T) {
	w := newWorld(t, 1, 4, clique(3)...)
	a, b, c, away := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]
	early := a.mail(away, "before the step", 30*time.Hour)
	w.run(2 * time.Second)
	b.kill()
	w.run(5 * time.Second)
	a.skew += 24 * time.Hour
	late := a.mail(away, "after the step", time.Hour)
	w.run(2 * time.Second)
	c.kill()
	a.restart(time.Second, a.wipe)
	b.start()
	w.run(30 * time.Second)
	c.start()
	w.run(time.Minute)
	late.expect("pending", 0)
	w.run(time.Hour)
	late.expect("unconfirmed", 0)
	w.run(28 * time.Hour)
	early.expect("pending", 0)
	w.run(time.Hour)
	early.expect("unconfirmed", 0)
}

func TestAKeeperThatKeepsGoingQuietIsRested(t *testing.T) {
	w := newWorld(t, 1, 3, clique(3)...)
	a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
	w.filter = func(from, to *station, d *post.Datagram) bool { return from != a || to != b || d.Class != post.Keeping }
	before := a.box.store.Trace().Roster
	for range 120 {
		a.mail(c, "steady", time.Hour)
		w.run(500 * ms)
	}
	if rosters := a.box.store.Trace().Roster - before; rosters > 12 {
		t.Errorf("%d rosters in a minute", rosters)
	}
	w.filter = nil
	if w.run(20 * time.Second); a.box.store.Copies() != 3 {
		t.Errorf("%d copies once it is well", a.box.store.Copies())
	}
}

// The letter behind has no era on disk, so it needs a question of its own.
func TestARestartedSenderAsksAsideBeforeItIsAnswered(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, b := w.nodes[0], w.nodes[2]
	w.filter = func(_, _ *station, d *post.Datagram) bool { return !isMail(d) }
	a.mail(b, "ahead", time.Hour)
	a.mail(b, "behind it", shortLife+time.Second)
	w.run(500 * ms)
	a.restart(time.Minute, func() {})
	asked := false
	w.filter = func(_, _ *station, d *post.Datagram) bool {
		q, err := decodeRequest(d.Payload)
		asked = asked || isMail(d) && err == nil && q.aside
		return !isMail(d)
	}
	if w.run(10 * time.Second); !asked {
		t.Error("it waits a round trip before it asks")
	}
}

func TestATagAloneDoesNotPassForAnEntryAtABlindBoot(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a, b := w.nodes[0], w.nodes[1]
	w.filter = func(from, _ *station, _ *post.Datagram) bool { return from != a }
	a.offer(a, keyed("note", time.Hour))
	w.run(50 * ms)
	b.kill()
	a.restart(time.Second, func() { a.loseRecords(func(key string) bool { return !strings.HasPrefix(key, shownKeys) }) })
	w.filter = nil
	w.run(lostPatience + time.Second)
	again := a.offer(a, keyed("note", time.Hour))
	w.run(5 * time.Second)
	again.expect("delivered", 1)
}

func TestARecoveredLetterFailsInBothListsAtOnce(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a := w.nodes[0]
	w.nodes[2].kill()
	m := a.mail(w.nodes[2], "outlives a restart", 20*time.Second)
	w.run(time.Second)
	a.restart(time.Second, func() {})
	w.run(10 * time.Second)
	w.afterEvent = func() {
		if m.state() == "unconfirmed" && len(a.outcomes[m.ID]) == 0 {
			t.Fatal("the letter is unconfirmed, and the outcomes leave that out")
		}
	}
	w.run(10 * time.Second)
	m.expect("unconfirmed", 0)
}

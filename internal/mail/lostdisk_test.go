package mail

import (
	"errors"
	"testing"
	"time"

	disk "harborline.example/voltmesh/internal/olddisk"
	"harborline.example/voltmesh/internal/post"
)

func isParcel(d *post.Datagram) bool { return !isMail(d) && d.Payload[0] == 0x13 }

func (w *world) runUntil(done func() bool) {
	w.t.Helper()
	for end := w.now + time.Minute; !done(); w.run(ms) {
		if w.now > end {
			w.t.Fatal("it never happened")
		}
	}
}

// After damage a keeper's copy begins anew. It must not say that a message was taken before it has the entry.
func TestARebuiltRecordReachesAKeeperWithItsEntry(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a := w.nodes[0]
	a.away = true
	for range 3 { // old facts, which go first
		w.nodes[1].offer(a, Offer{Body: make([]byte, MaxBody)})
	}
	w.run(5 * time.Second)
	w.filter = func(from, _ *station, _ *post.Datagram) bool { return from != a }
	m := w.nodes[2].mail(a, "on one disk", time.Hour)
	w.runUntil(func() bool { return a.box.Status().Received == 4 })
	w.run(50 * ms)
	var first byte
	w.filter = func(from, _ *station, d *post.Datagram) bool {
		if from == a && isParcel(d) && first == 0 {
			first = d.Payload[9] // the parcel's id
		}
		return from != a || !isMail(d) && (!isParcel(d) || d.Payload[9] == first)
	}
	a.restart(0, func() { a.damaged = true })
	w.runUntil(func() bool { return first != 0 })
	w.run(200 * ms)
	a.restart(time.Second, a.wipe)
	w.filter = nil
	a.comeBack()
	w.run(30 * time.Second)
	m.expect("delivered", 1)
}

func TestASecondDamageSparesAConfirmedEntryBeyondAHole(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, sender := w.nodes[0], w.nodes[2]
	a.away = true
	w.filter = func(from, _ *station, _ *post.Datagram) bool { return from != a }
	sender.mail(a, "lost", time.Hour)
	m := sender.mail(a, "beyond the hole", time.Hour)
	w.runUntil(func() bool { return a.box.Status().Received == 2 })
	w.run(50 * ms)
	hole := position{a.box.self.boot, 1}.key(inboxKeys)
	a.restart(0, func() {
		a.Memory.Commit([]disk.Change{{Key: hole}})
		a.Complete()
		a.damaged, w.filter = true, nil
		w.setCut(0, 1, true)
	})
	w.run(lostPatience + time.Second)
	w.setCut(0, 1, false)
	w.run(30 * time.Second)
	m.expect("delivered", 0)
	a.restart(time.Second, func() { a.damaged = true })
	a.comeBack()
	w.run(10 * time.Second)
	m.expect("delivered", 1)
}

func TestARefusalOutranksAnEarlierBootWithAHigherID(t *testing.T) {
	const stream, self, earlier bootID = 1 << 40, 2 << 40, 3 << 40
	const then era = eraFamily + plainEra
	ours := source{current: stream, writer: self, streams: []inflow{
		{stream, progress{next: 3, gaps: []span{{1, 3}}}, []run{{0, []era{allEras, then}, false, span{1, 3}}}, 0},
	}}
	late := source{current: stream, writer: earlier, streams: []inflow{
		{stream, progress{next: 3}, []run{{earlier, []era{then}, false, span{1, 3}}}, 0},
	}}
	for _, boot := range []bootID{self, 4 << 40} { // a later boot may be given the same copy
		ours.merge(&late, boot)
		if v := ours.find(stream).verdict(2); v != refused {
			t.Fatalf("boot %x has verdict %d for a number that was refused", boot, v)
		}
	}
}

func TestABootThatOpenedAloneHearsAFriendBeforeItShowsMore(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a := w.nodes[0]
	m := strand(w, 2*time.Second)
	a.snapshot, a.away = a.Clone(), true
	a.wipe()
	w.run(3 * time.Second)
	a.start()
	w.run(15 * time.Second)
	a.restart(time.Second, func() { a.rollBack(); w.setCut(0, 1, true) })
	w.run(alonePatience + time.Second)
	w.setCut(0, 1, false)
	w.runUntil(func() bool { return a.linkUp[1] })
	a.comeBack()
	w.run(15 * time.Second)
	m.expect("expired", 0)
}

func TestABootThatOpenedAloneShowsNothingThatItsKeeperLacks(t *testing.T) {
	for _, lost := range []bool{true, false} {
		w := newWorld(t, 1, 3, line(3)...)
		a := w.nodes[0]
		m := strand(w, time.Hour)
		a.away = true
		w.setCut(0, 1, true)
		a.start()
		w.run(alonePatience + time.Second)
		w.filter = func(from, _ *station, d *post.Datagram) bool { return from != a || !isParcel(d) }
		w.setCut(0, 1, false)
		w.runUntil(func() bool { return len(a.box.Status().Keepers) == 1 })
		if list, _, err := a.box.Inbox("", 1); !errors.Is(err, ErrCatchingUp) {
			t.Errorf("a first listing gives %v and %v, while unread mail is hidden", list, err)
		}
		if a.comeBack(); lost {
			a.restart(time.Second, a.wipe)
		}
		w.filter = nil
		w.run(30 * time.Second)
		m.expect("delivered", 1)
	}
}

func TestAnOldDisksUnconfirmedIsNotTheLastWord(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, b := w.nodes[0], w.nodes[2]
	w.filter = func(from, _ *station, d *post.Datagram) bool { return from != b || !isMail(d) }
	m := a.mail(b, "no receipt", 2*time.Second)
	w.run(1900 * ms)
	w.filter = func(from, _ *station, d *post.Datagram) bool { return from != a && !isMail(d) }
	w.run(200 * ms)
	a.snapshot = a.Clone()
	a.restart(time.Second, a.wipe)
	w.filter = nil
	w.run(10 * time.Second)
	a.restart(time.Second, a.rollBack)
	w.run(10 * time.Second)
	m.expect("delivered", 1)
	if feed := a.outcomes[m.ID]; feed[len(feed)-1].State != Delivered {
		t.Errorf("the feed says %v", feed)
	}
}

func TestABlindNodeDeniesNoIDOfAnEarlierBoot(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a := w.nodes[0]
	m := a.mail(w.nodes[2], "before the wipe", time.Hour)
	never := messageID(a.name, position{a.box.self.boot, 99}, tag{})
	expect := func(id string, want error) {
		t.Helper()
		if _, err := a.box.Sent(id); !errors.Is(err, want) {
			t.Errorf("%s gives %v, want %v", id, err, want)
		}
	}
	w.run(time.Second)
	a.restart(time.Second, func() { a.wipe(); w.setCut(0, 1, true) })
	w.run(lostPatience + time.Second)
	expect(m.ID, ErrCatchingUp)
	expect(messageID(a.name, position{a.box.self.boot, 99}, tag{}), ErrNoSuchID)
	w.setCut(0, 1, false)
	w.run(5 * time.Second)
	m.expect("delivered", 1)
	expect(never, ErrNoSuchID)
}

func TestOneOfTwoFriendsVouchesForAnIntactDisk(t *testing.T) {
	w := newWorld(t, 1, 3, clique(3)...)
	a := w.nodes[0]
	w.nodes[1].kill()
	a.kill()
	m := w.nodes[2].mail(a, "sent while it was off", time.Hour)
	w.run(5 * time.Second)
	a.start()
	w.run(10 * time.Second)
	m.expect("delivered", 1)
}

// A late copy comes in pages, in no order. A cursor must not pass an entry whose page is not yet on disk.
func TestACursorWaitsForTheLastPageOfALateCopy(t *testing.T) {
	w := newWorld(t, 1, 6, clique(6)...)
	a := w.nodes[0]
	a.away = true
	a.reachOnly(5)
	for _, n := range w.nodes[1:5] {
		n.kill()
	}
	w.run(5 * time.Second)
	var all []*sending
	for range 12 {
		all = append(all, w.nodes[5].offer(a, Offer{Body: make([]byte, 8<<10)}))
	}
	w.run(10 * time.Second)
	w.nodes[5].kill()
	a.restart(time.Second, func() { a.wipe(); a.reachOnly(1, 2, 3, 4, 5) })
	for _, n := range w.nodes[1:5] {
		n.start()
	}
	w.run(5 * time.Second)
	a.comeBack()
	w.nodes[5].start()
	w.run(10 * time.Second)
	for _, m := range all {
		m.expect("delivered", 1)
	}
}

func TestFriendsThatAnOldBackupLacksCountAsSilent(t *testing.T) {
	w := newWorld(t, 1, 6, clique(6)...)
	a := w.nodes[0]
	a.restart(time.Second, func() { a.wipe(); a.reachOnly(1, 2); a.friends = a.friends[:2] })
	w.run(30 * time.Second)
	if status := a.box.Status(); !status.CaughtUp || !status.Blind {
		t.Errorf("two of five friends have answered, and the status is %+v", status)
	}
}

// Damage leaves only the note of one letter. Another comes back from the keepers after a blind start.
func TestALetterOfWhichOnlyTheNoteIsLeftDelaysNoOtherDeadline(t *testing.T) {
	w := newWorld(t, 1, 3, line(2)...)
	a, away := w.nodes[0], w.nodes[2]
	a.mail(away, "unconfirmed", 11*time.Second)
	m := a.mail(away, "pending", 2*time.Minute)
	w.run(15 * time.Second)
	a.restart(30*time.Second, func() {
		var lost []disk.Change
		for _, prefix := range []string{letterKeys, bootKeys} {
			for key := range a.Scan(prefix, "") {
				lost = append(lost, disk.Change{Key: key})
			}
		}
		a.Memory.Commit(lost)
		a.Complete()
		a.damaged = true
		a.reachOnly()
	})
	w.run(30 * time.Second)
	a.reachOnly(1)
	m.expectAtDeadline("unconfirmed", 0)
}

// The keeper's reading of the clock is from before a step in the time of day, and damage takes the node's own.
func TestALetterCorrectsAKeepersOldReadingOfTheClock(t *testing.T) {
	w := newWorld(t, 1, 3, line(2)...)
	a, away := w.nodes[0], w.nodes[2]
	a.mail(away, "first", time.Hour)
	w.run(2 * time.Second)
	a.reachOnly()
	a.skew = 40 * time.Second
	w.run(10 * time.Second)
	m := a.mail(away, "second", 2*time.Minute)
	w.run(2 * time.Second)
	a.restart(time.Second, func() {
		var lost []disk.Change
		for key := range a.Scan(bootKeys, "") {
			lost = append(lost, disk.Change{Key: key})
		}
		a.Memory.Commit(lost)
		a.Complete()
		a.damaged = true
		a.reachOnly(1)
	})
	m.expectAtDeadline("unconfirmed", 0)
}

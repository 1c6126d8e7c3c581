package mail

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/post"
)

func (s *station) keepers() string { return fmt.Sprint(s.box.Status().Keepers) }

func TestMailSurvivesALostDiskAtEitherEnd(t *testing.T) {
	for name, lose := range map[string]func(*station){
		"wipe": (*station).wipe, "rollback": (*station).rollBack, "damage": func(s *station) { s.damage(0.3) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 5, append(clique(4), [2]int{3, 4})...)
			a, b, far := w.nodes[0], w.nodes[1], w.nodes[4]
			a.snapshot = a.Clone()
			read := b.mail(a, "read", time.Hour)
			w.run(time.Second)
			a.away = true
			far.kill()
			var all []*sending
			for i := range 60 {
				body := strings.Repeat(fmt.Sprint(i), 500)
				all = append(all, b.mail(a, body, time.Hour), a.mail(far, body, time.Hour))
			}
			w.run(5 * time.Second)
			a.restart(time.Second, func() { lose(a) })
			if _, err := a.box.Sent(all[1].ID); !errors.Is(err, ErrCatchingUp) {
				t.Errorf("before catching up, a question got %v", err)
			}
			all = append(all, a.mail(b, "early", time.Hour))
			far.start()
			w.run(10 * time.Second)
			a.inboxCursor = "" // the acknowledgement must have survived too
			a.comeBack()
			for _, m := range append(all, read) {
				m.expect("delivered", 1)
			}
		})
	}
}

func TestKeepersCannotRead(t *testing.T) {
	w := newWorld(t, 1, 4, append(clique(3), [2]int{2, 3})...)
	w.nodes[3].kill()
	w.nodes[0].mail(&station{name: "secret-clinic"}, "need insulin", time.Hour)
	w.run(2 * time.Second)
	for _, keeper := range w.nodes[1:3] {
		for key, value := range keeper.Scan("", "") {
			if record := key + string(value); strings.Contains(record, "insulin") || strings.Contains(record, "secret") {
				t.Errorf("%s can read %q", keeper.name, record)
			}
		}
		if keeper.box.Status().KeptBytes == 0 {
			t.Errorf("%s holds nothing", keeper.name)
		}
	}
}

func TestAnotherFriendTakesOverFromAQuietKeeper(t *testing.T) {
	w := newWorld(t, 1, 5, clique(5)...)
	a := w.nodes[0]
	if a.keepers() != "[n1 n2]" {
		t.Fatalf("the keepers are %s, not the cheapest friends", a.keepers())
	}
	w.filter = func(from, _ *station, _ *post.Datagram) bool { return from != w.nodes[1] }
	m := a.mail(w.nodes[4], "hello", time.Hour)
	w.run(time.Second)
	if m.expect("delivered", 1); m.Copies != 3 || m.acceptedAt-m.at > 500*ms || a.keepers() != "[n2 n3]" {
		t.Errorf("%d copies after %v, at %s", m.Copies, m.acceptedAt-m.at, a.keepers())
	}
	w.filter = nil
	w.run(time.Minute)
	for range w.nodes[1].Scan("kcn0/", "") {
		t.Fatal("the former keeper still has a copy")
	}
}

func TestANodeWithNoFriendInReachTakesMail(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a, b := w.nodes[0], w.nodes[1]
	first := b.mail(a, "first", time.Hour)
	w.run(time.Second)
	a.kill()
	waiting := b.mail(a, "sent to the old era", time.Hour)
	w.run(2 * time.Second)
	b.kill()
	for range 3 {
		a.start()
		w.run(alonePatience + 100*ms)
		a.kill()
	}
	a.start()
	w.run(alonePatience + 100*ms)
	m, own := a.mail(b, "alone", time.Hour), a.mail(a, "to myself", time.Hour)
	w.run(time.Second)
	if own.expect("delivered", 1); m.Copies != 1 || !a.box.Status().Blind {
		t.Errorf("%d copies, and %+v", m.Copies, a.box.Status())
	}
	b.start()
	w.run(5 * time.Second)
	for _, m := range []*sending{first, waiting, m} {
		m.expect("delivered", 1)
	}
}

func TestLostHistoryGivesUnknownAndNoDuplicate(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
	w.filter = func(from, _ *station, d *post.Datagram) bool { return from != c || !isMail(d) }
	m := a.mail(c, "read, and then forgotten", time.Hour)
	w.run(3 * time.Second)
	c.kill()
	c.wipe()
	b.restart(time.Second, b.wipe)
	c.start()
	w.run(5 * time.Second)
	later := a.mail(c, "sent to a stale era", time.Hour)
	w.filter = nil
	w.run(30 * time.Second)
	m.expectAtDeadline("unknown", 1)
	later.expect("delivered", 1)
}

func TestAMajorityWithAKeeperIsEnoughForAnyDisk(t *testing.T) {
	for name, lose := range map[string]func(*station){
		"intact": func(*station) {}, "wipe": (*station).wipe, "rollback": (*station).rollBack,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 5, clique(5)...)
			a, b := w.nodes[0], w.nodes[4]
			a.snapshot = a.Clone()
			first := b.mail(a, "first", time.Hour)
			w.run(time.Second)
			w.nodes[1].kill()
			a.kill()
			waiting := b.mail(a, "sent while it was off", time.Hour)
			lose(a)
			w.run(3 * time.Second)
			a.start()
			if w.run(2 * time.Second); !a.box.Status().CaughtUp || a.box.Status().Blind {
				t.Errorf("2 s after the restart: %+v", a.box.Status())
			}
			w.run(10 * time.Second)
			first.expect("delivered", 1)
			waiting.expect("delivered", 1)
		})
	}
}

func TestAMajorityWithoutAKeeperIsNotEnough(t *testing.T) {
	w := newWorld(t, 1, 6, clique(6)...)
	a, b := w.nodes[0], w.nodes[5]
	b.mail(a, "first", time.Hour)
	w.run(time.Second)
	a.kill()
	w.nodes[1].kill()
	w.nodes[2].kill()
	waiting := b.mail(a, "sent while it was off", time.Hour)
	w.run(time.Second)
	a.wipe()
	a.start()
	early := a.mail(b, "early", time.Hour)
	if w.run(10 * time.Second); a.box.Status().CaughtUp || !errors.Is(early.err, ErrCatchingUp) {
		t.Error("a wiped node did not wait for a keeper")
	}
	if w.run(5 * time.Second); !a.box.Status().Blind {
		t.Errorf("15 s after a wipe: %+v", a.box.Status())
	}
	w.nodes[1].start()
	if w.run(10 * time.Second); a.box.Status().Blind {
		t.Error("a late answer did not complete the history")
	}
	waiting.expect("delivered", 1)
}

func TestAnOrdinaryRestartMovesNoCopy(t *testing.T) {
	w := newWorld(t, 1, 3, clique(3)...)
	a, b := w.nodes[0], w.nodes[1]
	a.away = true
	for range 200 {
		b.mail(a, strings.Repeat("x", 500), time.Hour)
	}
	w.run(5 * time.Second)
	moved := 0
	w.filter = func(_, _ *station, d *post.Datagram) bool { moved += len(d.Payload); return true }
	a.restart(time.Second, func() {})
	if w.run(5 * time.Second); moved > 2000 || !a.box.Status().Covered || a.box.Status().Unread != 200 {
		t.Errorf("%d bytes moved, and %+v", moved, a.box.Status())
	}
}

func TestAWipedKeeperIsFilledAgain(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
	a.away = true
	m := c.mail(a, "unread", time.Hour)
	w.run(time.Second)
	b.restart(time.Second, b.wipe)
	w.run(5 * time.Second)
	a.restart(time.Second, a.wipe)
	w.run(5 * time.Second)
	a.comeBack()
	m.expect("delivered", 1)
}

func TestAFormerFriendsCopyIsDeleted(t *testing.T) {
	w := newWorld(t, 1, 3, clique(3)...)
	a := w.nodes[0]
	a.do(func() { a.box.SetFriends(w.now, []identity.Name{"n2"}) })
	w.run(time.Second)
	for key := range a.Scan("k", "") {
		if strings.Contains(key, "n1/") {
			t.Fatalf("%q is still there", key)
		}
	}
	if keepers := a.box.Status().Keepers; !slices.Equal(keepers, []identity.Name{"n2"}) {
		t.Errorf("the keepers are %v", keepers)
	}
}

// A node's keepers die one after another, and it follows before the next has a whole copy, or any.
func TestAMajorityVouchesForAnIntactDiskWithNoWholeCopy(t *testing.T) {
	for _, parcels := range []int{0, 1} {
		w := newWorld(t, 1, 8, clique(8)...)
		a, sender := w.nodes[0], w.nodes[6]
		a.away = true
		for range 3 {
			sender.offer(a, Offer{Body: make([]byte, 8<<10)})
		}
		w.run(5 * time.Second)
		passed := map[*station]int{}
		w.filter = func(from, to *station, d *post.Datagram) bool {
			if from == a && isParcel(d) {
				passed[to]++
			}
			return from != a || !isParcel(d) || passed[to] <= parcels
		}
		w.nodes[1].kill()
		w.nodes[2].kill()
		w.run(4 * time.Second)
		a.kill()
		m := sender.mail(a, "sent while it was off", time.Hour)
		w.filter = nil
		w.run(2 * time.Second)
		a.start()
		a.comeBack()
		w.run(20 * time.Second)
		m.expect("delivered", 1)
	}
}

func TestARepeatCountsOnlyKeepersThatHaveTheLetter(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, keeper, to := w.nodes[0], w.nodes[1], w.nodes[2]
	to.kill()
	w.setCut(0, 1, true)
	w.run(30 * time.Second)
	first := a.offer(to, Offer{Body: []byte("kept alone at first"), IdempotencyKey: "k"})
	w.run(time.Second)
	held := len(heldKeysAt(keeper, a))
	w.setCut(0, 1, false)
	w.runUntil(func() bool { return a.box.store.Copies() == 2 })
	again := a.offer(to, first.Offer)
	w.runUntil(func() bool { return again.answered })
	if first.Copies != 1 || again.Copies != 2 || len(heldKeysAt(keeper, a)) == held {
		t.Errorf("copies were %d and then %d, and the keeper has %d records, from %d", first.Copies, again.Copies, len(heldKeysAt(keeper, a)), held)
	}
}

func TestARepeatKeepsItsIDOnAFullDisk(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, to := w.nodes[0], w.nodes[2]
	w.setCut(0, 1, true)
	w.run(30 * time.Second)
	first := a.offer(to, Offer{Body: []byte("accepted alone"), IdempotencyKey: "k"})
	w.run(time.Minute)
	a.restart(0, func() {})
	w.run(time.Minute)
	a.full = true
	again := a.offer(to, first.Offer)
	w.run(5 * time.Second)
	a.full = false
	w.setCut(0, 1, false)
	w.run(time.Minute)
	if first.err != nil || again.err != nil || again.ID != first.ID {
		t.Errorf("first %q %v; repeat %q %v; it arrived %d times", first.ID, first.err, again.ID, again.err, first.arrivals())
	}
}

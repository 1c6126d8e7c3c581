package mail

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

const day = 24 * time.Hour

func isMail(d *post.Datagram) bool { return d.Class == post.Body || d.Class == post.Signal }

func TestFirstContactTakesOneDatagram(t *testing.T) {
	w := newWorld(t, 1, 4, line(4)...)
	sent := 0
	w.filter = func(from, _ *station, d *post.Datagram) bool {
		if from == w.nodes[0] && isMail(d) {
			sent++
		}
		return true
	}
	m := w.nodes[0].mail(w.nodes[3], "hello", time.Minute)
	w.run(5 * time.Second)
	if m.expect("delivered", 1); sent != 1 || m.Copies != 2 || w.nodes[3].read[0].Hops != 3 {
		t.Errorf("%d datagrams, %d copies, %d hops", sent, m.Copies, w.nodes[3].read[0].Hops)
	}
}

func TestBodiesOfEverySizeArrive(t *testing.T) {
	w := newWorld(t, 1, 3, clique(3)...)
	w.loss, w.duplication = 0.1, 0.1
	var all []*sending
	for _, size := range []int{0, 1, pieceSize - 1, pieceSize, pieceSize + 1, 2 * pieceSize, MaxBody} {
		all = append(all, w.nodes[0].mail(w.nodes[1], strings.Repeat("voltmesh!", MaxBody)[:size], time.Hour))
	}
	w.run(time.Minute)
	for _, m := range all {
		m.expect("delivered", 1)
	}
}

func TestMailToANodeThatIsOffIsNeverDelivered(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, c := w.nodes[0], w.nodes[2]
	c.kill()
	m := a.mail(c, "anyone?", 5*time.Second)
	w.run(7 * time.Second)
	if state := m.state(); state != "expired" && state != "unconfirmed" {
		t.Fatalf("2 s after its deadline it is %s", state)
	}
	c.start()
	w.run(30 * time.Second)
	m.expect("expired", 0)
}

func TestMailToNobodyExpires(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	m := w.nodes[0].mail(&station{name: "nobody"}, "hello", 3*time.Second)
	w.run(4 * time.Second)
	m.expect("expired", 0)
}

func TestALostReceiptIsUnconfirmedAndThenDelivered(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, c := w.nodes[0], w.nodes[2]
	var tries []time.Duration
	w.filter = func(from, _ *station, d *post.Datagram) bool {
		if from == a && isMail(d) {
			tries = append(tries, w.now)
		}
		return from != c || !isMail(d)
	}
	m := a.mail(c, "one way", 10*time.Second)
	w.run(12 * time.Second)
	m.expect("unconfirmed", 1)
	w.run(5 * time.Minute)
	m.expect("unconfirmed", 1)
	if first, last := tries[1]-tries[0], tries[len(tries)-1]-tries[len(tries)-2]; first > time.Second || last != slowProbe {
		t.Errorf("the first retry came after %v and the last after %v", first, last)
	}
	w.filter = nil
	w.run(15 * time.Second)
	m.expect("delivered", 1)
}

func TestEachExpiryFailsOnceThoughTheSenderRestarts(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, c := w.nodes[0], w.nodes[2]
	a.mail(c, "so that the rest can leave", time.Minute)
	w.run(time.Second)
	c.kill()
	var all []*sending
	for i := range 1000 {
		all = append(all, a.mail(c, "x", 5*time.Second+time.Duration(i)*2*ms))
	}
	w.run(5500 * ms)
	for range 3 {
		a.restart(100*ms, func() {})
		w.run(700 * ms)
	}
	w.run(2 * time.Second)
	for _, m := range all {
		if got := a.outcomes[m.ID]; len(got) != 1 || got[0].State != Failed {
			t.Fatalf("%s has outcomes %v", m.ID, got)
		}
	}
}

// TestPowerCutAtEveryStep cuts the power of one node after each event of a delivery in turn, and may lose its disk.
func TestPowerCutAtEveryStep(t *testing.T) {
	for victim := range 3 {
		for _, loss := range []string{"none", "wipe", "rollback"} {
			for step, finished := 1, false; !finished; step++ {
				w := newWorld(t, uint64(step), 4, clique(4)...)
				node := w.nodes[victim]
				node.snapshot = node.Clone()
				m := w.nodes[0].offer(w.nodes[1], Offer{Body: make([]byte, 2*pieceSize), IdempotencyKey: "k"})
				events := 0
				w.afterEvent = func() {
					if events++; events == step {
						node.kill()
					}
				}
				w.run(time.Second)
				if finished = node.box != nil; !finished {
					map[string]func(){"none": func() {}, "wipe": node.wipe, "rollback": node.rollBack}[loss]()
					node.start()
				}
				w.run(3 * time.Second)
				first := m.ID
				m.try()
				w.run(10 * time.Second)
				if m.expect("delivered", 1); len(w.nodes[1].read) != 1 || first != "" && first != m.ID {
					t.Fatalf("n%d, %s, step %d: read %d, ids %q and %q", victim, loss, step, len(w.nodes[1].read), first, m.ID)
				}
			}
		}
	}
}

func TestAnExpiredMessageBlocksNothingAndNeverComesLate(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a, b := w.nodes[0], w.nodes[1]
	var held []post.Datagram
	w.filter = func(_, _ *station, d *post.Datagram) bool {
		if d.Class == post.Body && strings.HasSuffix(string(d.Payload), "two") {
			held = append(held, *d)
			return false
		}
		return true
	}
	one, two, three := a.mail(b, "one", time.Hour), a.mail(b, "two", 2*time.Second), a.mail(b, "three", time.Hour)
	w.run(4 * time.Second)
	for _, d := range held {
		b.do(func() { b.box.Receive(w.now, d) })
	}
	w.run(time.Second)
	one.expect("delivered", 1)
	two.expect("expired", 0)
	three.expect("delivered", 1)
}

func TestEqualBodiesUnderAFrozenClock(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a, b := w.nodes[0], w.nodes[1]
	a.frozen = true
	var all []*sending
	for len(all) < 10_000 {
		if m := a.mail(b, "same", time.Hour); m.err == nil {
			all = append(all, m)
		} else {
			w.run(100 * ms)
		}
	}
	w.run(time.Minute)
	if len(b.read) != len(all) {
		t.Fatalf("%d arrived", len(b.read))
	}
	for i, m := range all {
		if b.read[i].ID != m.ID || i > 0 && m.ID == all[i-1].ID {
			t.Fatalf("message %d is %s, not %s", i, b.read[i].ID, m.ID)
		}
	}
}

func TestDeadlinesAndClocks(t *testing.T) {
	const year1970 = -60 * 365 * day
	for _, c := range []struct {
		name          string
		step, bootAt  time.Duration // the clock's error while running, and after the restart
		down, failsAt time.Duration
	}{
		{"time switched off counts", 0, 0, 20 * time.Second, 60 * time.Second},
		{"a boot in 1970", 0, year1970, 20 * time.Second, 80 * time.Second},
		{"a step forward", day, day, 20 * time.Second, 60 * time.Second},
		{"a step back", -day, -day, 20 * time.Second, 60 * time.Second},
		{"a boot a day earlier", 0, -day, 20 * time.Second, 80 * time.Second},
		{"1970, and then the right time", year1970, 0, 20 * time.Second, 80 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 1, 3, line(3)...)
			a, off := w.nodes[0], w.nodes[2]
			off.kill()
			m, long := a.mail(off, "short", time.Minute), a.mail(off, "long", time.Hour)
			w.run(5 * time.Second)
			a.skew = c.step
			w.run(15 * time.Second)
			a.restart(c.down, func() { a.skew = c.bootAt })
			w.run(m.at + c.failsAt - ms - w.now)
			m.expect("pending", 0)
			// Without a clock to believe, the time since the last refresh is lost too.
			if w.run(2 * time.Second); c.step != c.bootAt {
				w.run(time.Minute / 8)
			}
			m.expect("unconfirmed", 0)
			off.start()
			w.run(30 * time.Second)
			long.expect("delivered", 1)
		})
	}
}

func TestAFullDiskLosesNothing(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
	b.away = true
	before := a.mail(b, "before", time.Hour)
	w.run(time.Second)
	b.full = true
	refused, waiting := b.mail(a, "refused", time.Hour), a.mail(b, "waiting", time.Hour)
	w.run(time.Second)
	b.restart(time.Second, func() {})
	b.comeBack()
	w.run(2 * time.Second)
	again, through := b.mail(a, "refused again", time.Hour), a.mail(c, "past a full friend", time.Hour)
	w.run(20 * time.Second)
	if !errors.Is(refused.err, ErrDiskFull) || !errors.Is(again.err, ErrDiskFull) {
		t.Fatalf("offers got %v and %v", refused.err, again.err)
	}
	before.expect("delivered", 1)
	through.expect("delivered", 1)
	waiting.expect("pending", 0)
	b.full = false
	w.run(30 * time.Second)
	after := b.mail(a, "after", time.Hour)
	w.run(time.Second)
	waiting.expect("delivered", 1)
	if after.expect("delivered", 1); len(a.read) != 1 {
		t.Errorf("a refused message arrived")
	}
}

func TestAnIdleNodeIsSilent(t *testing.T) {
	w := newWorld(t, 1, 4, clique(4)...)
	w.nodes[3].kill()
	w.nodes[0].mail(w.nodes[1], "then nothing", time.Hour)
	w.run(time.Minute)
	commits := w.nodes[0].commits + w.nodes[1].commits
	w.afterEvent = func() { t.Fatalf("something happened at %v", w.now) }
	if w.run(time.Hour); w.nodes[0].commits+w.nodes[1].commits != commits {
		t.Error("an idle node wrote to its disk")
	}
}

func TestAVeryLongPathWorks(t *testing.T) {
	w := newWorld(t, 1, 6, line(6)...)
	a, z := w.nodes[0], w.nodes[5]
	w.filter = func(_, to *station, d *post.Datagram) bool {
		if isMail(d) {
			to.receiveAfter(7500*ms, *d)
		}
		return !isMail(d)
	}
	var all []*sending
	for i := range 20 {
		all = append(all, a.mail(z, fmt.Sprint(i), time.Hour))
		w.run(time.Second)
	}
	w.run(22 * time.Second)
	for _, m := range all {
		if m.arrivals() != 1 {
			t.Errorf("message %s has not arrived %v after its offer", m.Body, w.now-m.at)
		}
	}
}

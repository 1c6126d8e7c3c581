package endurance

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

var days = flag.Int("days", 10, "how long BenchmarkAYear plays; the whole 365 take the clinic half an hour")

const day = 24 * time.Hour

// A life is one node with two friends, and those with whom it exchanges mail. The first two of them are its friends,
// so it also keeps copies for them.
type life struct {
	*town
	own     *home
	others  []*home
	letters int
}

func newLife(t testing.TB, correspondents int) *life {
	l := &life{town: &town{t: t, now: time.Second}}
	name := func(i int) identity.Name { return identity.Name(fmt.Sprint("home-", i)) }
	l.own = l.add("own", nil, name(0), name(1))
	for i := range correspondents {
		friends := []identity.Name{name(i ^ 1)}
		if i < 2 {
			friends = append(friends, l.own.name)
		}
		l.others = append(l.others, l.add(name(i), nil, friends...))
	}
	l.run(time.Second)
	return l
}

func keyed(to *home, n int) mail.Offer {
	return mail.Offer{To: to.name, Body: make([]byte, 100), IdempotencyKey: strconv.Itoa(n)}
}

// exchange has so many keyed letters go each way at once, and be handled.
func (l *life) exchange(other *home, count int) {
	for _, way := range [][2]*home{{l.own, other}, {other, l.own}} {
		from, to, offers, read := way[0], way[1], make([]mail.Offer, count), 0
		for i := range offers {
			offers[i] = keyed(to, l.letters+i)
		}
		_, err := from.offer(offers...)
		if err != nil || !l.until(time.Minute, func() bool { read += len(to.handle(count)); return read == count }) {
			l.t.Fatalf("after %d letters, %d of %d reach %s: %v", l.letters, read, count, to.name, err)
		}
	}
	l.letters += count
}

func heap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// restart returns the heap that the box had, and the most that it has between two steps of its start.
func (h *home) restart() (running, starting int) {
	h.town.run(time.Second)
	running = heap()
	h.box, h.rosters = nil, nil
	without := heap()
	h.boot()
	for h.town.run(0); !h.status().CaughtUp; h.town.run(max(0, h.next-h.town.now)) {
		starting = max(starting, heap())
	}
	return running - without, max(starting, heap()) - without
}

// BenchmarkAYear reports the live heap of a node's mail, and the most that it has had on disk.
func BenchmarkAYear(b *testing.B) {
	for _, role := range []struct {
		name                   string
		perDay, correspondents int
	}{{"home", 50, 10}, {"clinic", 5 * 60 * 24, 100}} {
		b.Run(role.name, func(b *testing.B) {
			const mib = 1 << 20
			dice := rand.New(rand.NewPCG(1, 54))
			l, whom := newLife(b, role.correspondents), rand.NewZipf(dice, 1.1, 2, uint64(role.correspondents-1))
			var used int64
			for _, until := range []int{min(7, *days), min(30, *days), *days} {
				for l.now < time.Duration(until)*day {
					l.exchange(l.others[whom.Uint64()], 1)
					l.run(time.Duration(dice.ExpFloat64() * float64(day) / float64(role.perDay)))
					used = max(used, l.own.Room().Used)
				}
				running, starting := l.own.restart()
				b.Logf("day %d, %d letters each way: %.2f MiB running, %.2f starting, %.2f on disk, %.0f written",
					until, l.letters, float64(running)/mib, float64(starting)/mib, float64(used)/mib, float64(l.own.written)/mib)
				b.ReportMetric(float64(max(running, starting))/mib, "heap-MiB")
			}
			b.ReportMetric(float64(used)/mib, "disk-MiB")
		})
	}
}

// BenchmarkBusyMail times one letter each way, with all its copies, between nodes that remember all that they can.
func BenchmarkBusyMail(b *testing.B) {
	for _, atOnce := range []int{1, 100} {
		b.Run(fmt.Sprint(atOnce, "-at-once"), func(b *testing.B) {
			l := newLife(b, 2)
			for l.letters < 150_000 {
				l.exchange(l.others[0], 500)
			}
			for l.own.written = 0; b.Loop(); {
				l.exchange(l.others[0], atOnce)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*atOnce), "µs/pair")
			b.ReportMetric(float64(l.own.written)/float64(b.N*atOnce), "written-B/pair")
		})
	}
}

func TestTheLast100000AreRememberedInLittleMemory(t *testing.T) {
	long.Test(t)
	const remembered, sent = 100_000, 130_000
	l := newLife(t, 2)
	other := l.others[0]
	for l.letters < sent {
		l.exchange(other, 250)
	}
	if running, starting := l.own.restart(); max(running, starting) > 2*remembered*50 {
		t.Errorf("the node has %d bytes of heap while it runs, and %d as it starts", running, starting)
	}
	l.run(time.Minute)
	l.own.drive, l.own.written = memoryDrive{&disk.Memory{}}, 0
	l.own.boot()
	if !l.until(time.Minute, func() bool { return l.own.status().CaughtUp }) || l.own.written > remembered*(2*21+7) { // 7 for a likeness
		t.Errorf("a catch-up has fetched %d bytes: %v", l.own.written, l.own.status().Closed)
	}
	idOf := func(n int) string { id, _ := l.own.box.IDOf(l.now, keyed(other, n)); return id }
	n := sent - remembered
	if _, err := l.own.box.Sent(l.now, idOf(n-1)); !errors.Is(err, mail.ErrNoSuchID) {
		t.Errorf("a letter that should be forgotten gives %v", err)
	}
	for cursor := ""; n < sent; {
		list, next, err := l.own.box.Outcomes(l.now, cursor, 1000)
		if cursor = next; len(list) == 0 {
			t.Fatalf("the outcomes end at letter %d: %v", n, err)
		}
		for _, listed := range list {
			if asked, err := l.own.box.Sent(l.now, idOf(n)); asked != listed || listed.State != mail.Delivered || listed.To != other.name {
				t.Fatalf("letter %d is listed as %+v, and is %+v: %v", n, listed, asked, err)
			}
			n++
		}
	}

	// The other forgets its keys by writing to itself and waiting, and repeats them. Only one that this node has forgotten arrives.
	offerAll := func(to *home, first, end int) {
		for ; first < end; first += 250 {
			var offers []mail.Offer
			for n := first; n < min(first+250, end); n++ {
				offers = append(offers, keyed(to, n))
			}
			if _, err := other.offer(offers...); err != nil || !l.until(time.Minute, func() bool { return other.status().Pending == 0 }) {
				t.Fatalf("the letters from %d on do not settle: %v", first, err)
			}
			other.handle(250)
		}
	}
	offerAll(other, sent, sent+remembered)
	l.run(13 * time.Minute) // keys stay for 10 minutes, and go in steps of 2
	offerAll(l.own, sent-remembered, sent)
	offerAll(l.own, sent-remembered-1, sent-remembered)
	if unread := l.own.status().Unread; unread != 1 {
		t.Errorf("%d repeats have arrived", unread)
	}
}

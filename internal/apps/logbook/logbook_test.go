package logbook

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

const home, clinic identity.Name = "home", "clinic"

// A town has a home, whose logbook is under test, and its friend. All is simulated.
type town struct {
	testing.TB
	*sim.Network
	boot  *node.Node
	books *Logbooks
}

func (w *town) event(f func(now time.Duration)) {
	w.Do(home, func(n *node.Node, now time.Duration) {
		if w.boot != n {
			w.boot, w.books = n, New(n, home, func() time.Time { return time.Unix(2e9, 0).Add(w.Now()) })
		}
		f(now)
	})
	w.Run(time.Second)
}

func (w *town) ackOne() {
	w.Helper()
	answer := errors.New("no answer")
	w.event(func(now time.Duration) {
		r := readers.OfTray(w.boot, mail.OwnTray).With(readers.Needs{Look: func(now time.Duration, entries []mail.Entry) (int, error) {
			return w.books.Freeing(now, mail.OwnTray, entries), nil
		}})
		if _, cursor, err := r.Inbox(now, readers.Default, "", 1); err == nil {
			r.Ack(now, readers.Default, cursor, func(err error) { answer = err })
		}
	})
	if answer != nil {
		w.Fatal(answer)
	}
}

func (w *town) expect(want ...Kind) {
	w.Helper()
	var got []Kind
	var err error
	w.event(func(now time.Duration) {
		var lines []Line
		lines, _, err = w.books.Read(now, mail.OwnTray, "")
		for _, l := range lines {
			got = append(got, l.Kind)
		}
	})
	if err != nil || !slices.Equal(got, want) {
		w.Fatalf("got the kinds %v, %v, want %v", got, err, want)
	}
}

func TestLinesThatWaitForRoomAreWrittenOrLeaveAGap(t *testing.T) {
	for name, c := range map[string]struct {
		reserveUsed float64
		roomReturns bool
		want        []Kind
	}{
		"a restart":                      {0, false, []Kind{Received, Gap}},
		"a restart, with little reserve": {0.3, false, []Kind{Received, Gap}},
		"a restart once there is room":   {0, true, []Kind{Received, Received, Received}},
	} {
		t.Run(name, func(t *testing.T) {
			net, err := sim.New([]sim.Link{{A: home, B: clinic, Conditions: radio.Conditions{Delay: time.Millisecond, KbitPerS: 1e6}}}, sim.Options{Seed: 1, Workers: 1})
			if err != nil {
				t.Fatal(err)
			}
			w := &town{TB: t, Network: net}
			w.IgnoreInbox(home, true)
			w.Settle(sim.SettleLimit)
			for range 3 {
				w.Send(clinic, mail.Offer{To: home, Body: []byte("hello"), Deadline: time.Hour})
			}
			w.Run(5 * time.Second)
			w.ackOne()
			w.Disk(home).SetFree(-int64(c.reserveUsed * float64(w.Disk(home).Room().Reserve)))
			w.ackOne()
			w.ackOne()
			w.expect(Received, Received, Received)
			if c.roomReturns {
				w.Disk(home).SetFree(1 << 30)
				w.Run(retryPause + time.Second)
			}
			w.Kill(home)
			w.Start(home)
			w.Run(10 * time.Second)
			w.expect(c.want...)
		})
	}
}

// newTown has a home with little memory, whose logbook is open.
func newTown(t *testing.T) *town {
	net, err := sim.New([]sim.Link{{A: home, B: clinic, Conditions: radio.Conditions{Delay: time.Millisecond, KbitPerS: 1e6}}}, sim.Options{Seed: 1, Workers: 1, Memory: 1 << 18})
	if err != nil {
		t.Fatal(err)
	}
	w := &town{TB: t, Network: net}
	w.IgnoreInbox(home, true)
	w.Settle(sim.SettleLimit)
	w.event(func(time.Duration) {})
	return w
}

func (w *town) takeOne() {
	w.Send(clinic, mail.Offer{To: home, Body: []byte("hello"), Deadline: time.Hour})
	w.Run(time.Second)
	w.ackOne()
}

func (w *town) lines() (lines []Line) {
	w.event(func(now time.Duration) {
		for cursor, more := "", true; more; more = cursor != "" {
			var some []Line
			some, cursor, _ = w.books.Read(now, mail.OwnTray, cursor)
			lines = append(lines, some...)
		}
	})
	return lines
}

func TestALogbookThatHasDroppedLinesSaysSoAndHasUsedItsBudget(t *testing.T) {
	w := newTown(t)
	taken := 0
	for ; len(w.lines()) == taken; taken++ {
		w.takeOne()
	}
	budget := Budget(w.books.tables)
	w.Kill(home)
	w.Start(home)
	w.Run(10 * time.Second)
	if lines := w.lines(); lines[0].Kind != Cut || taken < budget/24 {
		t.Errorf("after %d messages it has %d lines, and begins with kind %d", taken, len(lines), lines[0].Kind)
	}
}

func TestALogbookSaysThatALostDiskHasTakenLines(t *testing.T) {
	w := newTown(t)
	w.takeOne()
	w.Kill(home)
	w.Wipe(home)
	w.Start(home)
	w.Run(time.Minute)
	w.takeOne()
	w.expect(Cut, Received)
}

func TestALogbookAddsNoWriteToAStreamOfLetters(t *testing.T) {
	const letters = 50
	writes := func(gap time.Duration, withLogbook bool) int {
		net, err := sim.New([]sim.Link{{A: home, B: clinic, Conditions: radio.Conditions{Delay: time.Millisecond, KbitPerS: 1e6}}}, sim.Options{Seed: 1, Workers: 1})
		if err != nil {
			t.Fatal(err)
		}
		w := &town{TB: t, Network: net}
		if w.Settle(sim.SettleLimit); withLogbook {
			w.event(func(time.Duration) {})
		}
		before := w.Writes(home)
		for range letters {
			for answer := w.Send(home, mail.Offer{To: clinic, Body: []byte("hello"), Deadline: time.Hour}); !answer.Done; {
				w.Run(time.Millisecond)
			}
			w.Run(gap)
		}
		return w.Writes(home) - before
	}
	for gap := time.Duration(0); gap < 20*time.Millisecond; gap += 2 * time.Millisecond {
		if with, without := writes(gap, true), writes(gap, false); with > without+letters/10 {
			t.Errorf("with gaps of %v they took %d writes, and %d with no logbook", gap, with, without)
		}
	}
}

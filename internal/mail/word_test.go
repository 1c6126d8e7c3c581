package mail

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// Every test here has one client that keeps its cursor, and asks only that the answers be true.

// truthful checks a message against promises 2 and 3, once all is mended.
func truthful(t *testing.T, all ...*sending) {
	t.Helper()
	for _, m := range all {
		if state, n := m.state(), m.arrivals(); n > 1 || state == "delivered" && n == 0 || state == "expired" && n > 0 {
			t.Errorf("%.20q is %s and arrived %d times", m.Body, state, n)
		}
	}
}

func inOrder(t *testing.T, first, second *sending) {
	t.Helper()
	place := func(m *sending) int {
		return slices.IndexFunc(m.to.read, func(got Message) bool { return got.ID == m.ID })
	}
	if place(second) >= 0 && place(first) > place(second) {
		t.Errorf("%q was read after %q", first.Body, second.Body)
	}
}

func noReceipts(w *world, to *station) {
	w.filter = func(from, _ *station, d *post.Datagram) bool { return from != to || !isMail(d) }
}

// wipeWithoutKeepers starts a node on an empty disk, with its keepers out of reach. Its client is back.
func wipeWithoutKeepers(to *station) {
	keepers := to.box.Status().Keepers
	others := slices.DeleteFunc(slices.Clone(to.friends), func(f int) bool { return slices.Contains(keepers, to.w.nodes[f].name) })
	to.restart(time.Second, func() { to.wipe(); to.reachOnly(others...); to.away = false })
}

// wideWorld has a destination with five friends, of which the last three lead to the sender.
func wideWorld(t *testing.T) (w *world, to, sender *station) {
	w = newWorld(t, 1, 7, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}, {0, 5}, {3, 6}, {4, 6}, {5, 6}}...)
	to, sender = w.nodes[0], w.nodes[6]
	sender.mail(to, "so that the next leaves at once", time.Hour)
	w.run(2 * time.Second)
	return w, to, sender
}

// joinBy leaves the ends of a wideWorld these friends, so that the mesh does not reach the others.
func joinBy(to *station, friends ...int) {
	to.reachOnly(friends...)
	to.w.nodes[6].reachOnly(friends...)
}

// wipeUntilKeepersReturn has a wideWorld's destination run on an empty disk with only its last friend, and then with all.
func wipeUntilKeepersReturn(w *world, to *station) {
	wipeWithoutKeepers(to)
	joinBy(to, 5)
	w.filter = nil
	w.run(40 * time.Second)
	joinBy(to, to.friends...)
	w.run(time.Minute)
}

// The lost boot's receipt is overtaken by the clients' word.
func TestALateReceiptOfALostBootHidesNoMail(t *testing.T) {
	for _, deadline := range []time.Duration{2 * time.Second, time.Hour} {
		w, to, sender := blindWorld(t)
		to.away = true
		var late []post.Datagram
		w.filter = func(from, _ *station, d *post.Datagram) bool {
			if from == to && isMail(d) {
				late = append(late, *d)
			}
			return from != to || !isMail(d)
		}
		m := sender.mail(to, "taken, and not read", deadline)
		w.run(300 * ms)
		wipeWithoutKeepers(to)
		next := sender.mail(to, "next", time.Hour)
		w.filter = func(from, _ *station, d *post.Datagram) bool {
			if c, err := decodeReceipt(d.Payload); err == nil && from == to && !c.owned && len(late) > 0 {
				sender.receiveAfter(0, *d)
				sender.receiveAfter(ms, late[0])
				late = nil
				return false
			}
			return true
		}
		w.run(40 * time.Second)
		to.reachOnly(1, 2, 3)
		w.run(time.Minute)
		truthful(t, m, next)
	}
}

// halfACopy has a letter taken and not read, and the disk lost. The sender hears the clients' word, and is then not heard.
// A keeper brings back the entry without its record, and goes away. It reports whether the pages came in that order.
func halfACopy(t *testing.T, seed uint64, deadline time.Duration) (w *world, m *sending, ok bool) {
	w = newWorld(t, seed, 5, [][2]int{{0, 1}, {0, 2}, {0, 3}, {3, 4}}...)
	to, sender := w.nodes[0], w.nodes[4]
	sender.mail(to, "so that the next leaves at once", time.Hour)
	w.run(2 * time.Second)
	to.away = true
	w.filter = func(_, at *station, d *post.Datagram) bool { return at != sender || !isMail(d) }
	m = sender.mail(to, "unread", deadline)
	w.run(time.Second)
	for range 4 {
		w.nodes[3].offer(to, Offer{Body: make([]byte, MaxBody)})
	}
	w.run(10 * time.Second)
	wipeWithoutKeepers(to)
	answered := false
	w.filter = func(from, at *station, d *post.Datagram) bool {
		answered = answered || at == sender && isMail(d)
		return !isMail(d) || from != sender || !answered
	}
	w.run(20 * time.Second)
	to.reachOnly(1, 3)
	w.runUntil(func() bool { return to.box.Status().Unread > 0 })
	w.filter = func(from, at *station, d *post.Datagram) bool {
		return (from != sender || !isMail(d)) && (from != to || at != w.nodes[1])
	}
	to.reachOnly(3)
	w.run(5 * time.Second)
	to.do(to.InboxGrew) // the client's long poll comes round
	w.run(5 * time.Second)
	w.filter = nil
	return w, m, to.box.history.Fetching
}

func TestHalfACopyAndARestartGiveNoDouble(t *testing.T) {
	for seed := range uint64(40) {
		for _, deadline := range []time.Duration{5 * time.Second, time.Hour} {
			if w, m, ok := halfACopy(t, seed, deadline); ok {
				m.to.restart(time.Second, func() {})
				w.run(40 * time.Second)
				m.to.reachOnly(1, 2, 3)
				w.run(time.Minute)
				truthful(t, m)
			}
		}
	}
}

func TestHalfACopyStopsNoStream(t *testing.T) {
	for seed := range uint64(40) {
		if w, m, ok := halfACopy(t, seed, time.Hour); ok {
			later := m.from.mail(m.to, "later", time.Hour)
			if w.run(10 * time.Minute); later.arrivals() != 1 {
				t.Errorf("seed %d: new mail is %s after 10 minutes", seed, later.state())
			}
		}
	}
}

// passedLetter has a letter passed by a later one, in a blind start on an intact disk while the client is away.
func passedLetter(w *world, to, sender *station, meanwhile func()) (passed, passer *sending) {
	to.away = true
	to.restart(3*time.Second, func() {
		joinBy(to, 3)
		passed = sender.mail(to, "passed", 5*time.Minute)
	})
	w.run(15 * time.Second)
	meanwhile()
	passer = sender.mail(to, "passer", time.Hour)
	w.run(25 * time.Second)
	passer.expect("delivered", 0)
	return passed, passer
}

// A letter that was passed is renamed on the word, and the one that passed it has long been called delivered.
func TestTheWordDoesNotOverruleADeliveredLetter(t *testing.T) {
	w, to, sender := wideWorld(t)
	passed, passer := passedLetter(w, to, sender, func() {})
	wipeWithoutKeepers(to)
	joinBy(to, 4)
	w.run(20 * time.Second)
	later := sender.mail(to, "later", time.Hour)
	w.run(5 * time.Minute)
	joinBy(to, to.friends...)
	w.run(time.Minute)
	truthful(t, passed, passer, later)
}

// The word says that the letter is unread, and nothing of the later stream that passed it.
func TestAPassedLetterStaysOutAfterItsSenderRestarts(t *testing.T) {
	w, to, sender := wideWorld(t)
	passed, passer := passedLetter(w, to, sender, func() { sender.restart(0, func() {}); w.run(15 * time.Second) })
	to.comeBack()
	w.run(time.Second)
	wipeWithoutKeepers(to)
	joinBy(to, 4)
	sender.restart(time.Second, func() {})
	w.run(40 * time.Second)
	truthful(t, passed, passer)
	inOrder(t, passed, passer)
}

// The stream is never empty between two losses. Its last letter meets only the second.
func TestTheWordMarksOnlyTheLettersThatItRenamed(t *testing.T) {
	w, to, sender := wideWorld(t)
	noReceipts(w, to)
	to.away = true
	first := sender.mail(to, "meets the first loss", time.Hour)
	w.run(time.Second)
	wipeWithoutKeepers(to)
	joinBy(to, 4)
	w.filter = nil
	busy := true
	var tick func()
	tick = func() {
		if busy {
			sender.mail(to, fmt.Sprint(w.now), time.Hour)
			w.after(20*ms, tick)
		}
	}
	w.run(10 * time.Second)
	tick()
	w.run(20 * time.Second)
	joinBy(to, to.friends...)
	w.run(time.Minute) // all is well again
	busy, to.away = false, true
	noReceipts(w, to)
	m := sender.mail(to, "meets the second", 3*time.Second)
	w.run(2 * time.Second)
	wipeUntilKeepersReturn(w, to)
	truthful(t, first, m)
}

// The letter is renamed on the word in a blind start on an intact disk. It then meets its one lost disk.
func TestASecondWordIsNotTakenWhileTheFirstMayComeBack(t *testing.T) {
	w, to, sender := wideWorld(t)
	to.restart(time.Second, func() { joinBy(to, 3); to.forgetCursor() }) // the client begins in a blind boot
	w.run(10 * time.Minute)
	sender.mail(to, "so that the sender knows the era", time.Hour)
	w.run(5 * time.Second)
	var m *sending
	to.restart(3*time.Second, func() { joinBy(to, 4); m = sender.mail(to, "unread", 40*time.Second) })
	w.run(11 * time.Second) // it has opened, and the client has been there
	to.away = true
	w.filter = func(from, _ *station, d *post.Datagram) bool {
		c, err := decodeReceipt(d.Payload)
		return !isMail(d) || from != to || err == nil && !c.owned
	}
	w.run(40 * time.Second)
	wipeUntilKeepersReturn(w, to)
	truthful(t, m)
}

// expiredOnTheWord leaves a letter expired, while its entry is at keepers that are away.
func expiredOnTheWord(t *testing.T) (*world, *sending) {
	w, to, sender := blindWorld(t)
	to.away = true
	noReceipts(w, to)
	m := sender.mail(to, "taken, and not read", 2*time.Second)
	w.run(3 * time.Second)
	wipeWithoutKeepers(to)
	w.filter = nil
	w.run(40 * time.Second)
	return w, m
}

func TestAPromiseOnTheWordIsKeptUntilTheKeepersReturn(t *testing.T) {
	expireOne := func(w *world, m *sending) {
		w.filter = func(_, _ *station, d *post.Datagram) bool { return d.Class != post.Body }
		m.from.mail(m.to, "lost on its way", time.Second)
		w.run(5 * time.Second)
		w.filter = nil
		m.from.mail(m.to, "arrives", time.Hour)
		w.run(5 * time.Second)
	}
	for name, meanwhile := range map[string]func(*world, *sending){
		"33 gaps": func(w *world, m *sending) {
			for range easyGaps + 1 {
				expireOne(w, m)
			}
		},
		"4 eras": func(w *world, m *sending) {
			for range 4 {
				m.to.restart(time.Second, func() {})
				w.run(20 * time.Second)
				expireOne(w, m)
			}
		},
		"8 boots of the sender": func(w *world, m *sending) {
			for range maxStreams {
				m.from.restart(time.Second, func() {})
				w.run(2 * time.Second)
				m.from.mail(m.to, "arrives", time.Hour)
				w.run(5 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, m := expiredOnTheWord(t)
			meanwhile(w, m)
			m.to.reachOnly(1, 2, 3)
			w.run(time.Minute)
			truthful(t, m)
		})
	}
}

// A result that was confirmed from one disk is lost. The client repeats the offer, and reads its outcomes only later.
func TestAToldFailureDoesNotSettleARepeatThatLeft(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, to := w.nodes[0], w.nodes[2]
	w.filter = func(_, _ *station, d *post.Datagram) bool { return d.Class != post.Body }
	m := a.offer(to, Offer{Body: []byte("x"), Deadline: 3 * time.Second, IdempotencyKey: "k"})
	w.run(10 * time.Second)
	m.expect("expired", 0)
	cursor := a.outcomeCursor
	w.filter = func(from, _ *station, d *post.Datagram) bool { return from != to || !isMail(d) }
	for range maxKeptResults + 300 { // so that the keepers forget it
		a.mail(w.nodes[1], "filler", time.Hour)
		w.run(5 * ms)
	}
	w.run(5 * time.Second)
	a.restart(time.Second, func() { a.wipe(); a.outcomeCursor = "" })
	w.run(5 * time.Second)
	m.try()
	w.run(time.Second)
	a.restart(time.Second, func() { a.outcomeCursor, w.filter = cursor, nil })
	w.run(time.Minute)
	truthful(t, m)
}

// An old copy of a piece says that its letter is not yet settled.
func TestAReplayedPieceHidesNoDeliveredLetter(t *testing.T) {
	w, to, sender := blindWorld(t)
	to.snapshot, to.away = to.Clone(), true
	var copies []post.Datagram
	w.filter = func(_, _ *station, d *post.Datagram) bool {
		if d.Class == post.Body {
			copies = append(copies, *d)
		}
		return true
	}
	m := sender.mail(to, "delivered, and not read", time.Hour)
	w.run(time.Second)
	m.expect("delivered", 0)
	to.restart(time.Second, func() { to.rollBack(); to.reachOnly(3); to.away = false })
	w.run(15 * time.Second)
	later := sender.mail(to, "later", time.Hour)
	w.run(5 * time.Second)
	to.receiveAfter(0, copies[0])
	w.run(time.Second)
	to.reachOnly(1, 2, 3)
	w.run(time.Minute)
	truthful(t, m, later)
}

// The lost boot's receipt comes very late, and the next boot's are lost from some point on.
func TestAVeryLateReceiptDoesNotCallARefusedLetterDelivered(t *testing.T) {
	for _, c := range []struct {
		name          string
		heard         func(receipt) bool // of the next boot's
		senderRestart bool
		state         string
		arrivals      int
	}{
		{"none is heard, so nothing is refused", func(receipt) bool { return false }, false, "delivered", 1},
		{"the same, at a sender that has restarted", func(receipt) bool { return false }, true, "delivered", 1},
		{"only the refusal is lost", func(c receipt) bool { return !c.owned }, false, "expired", 0},
		{"the same, at a sender that has restarted", func(c receipt) bool { return !c.owned }, true, "expired", 0},
	} {
		for _, lateBy := range []time.Duration{8 * time.Second, 20 * time.Second} {
			w, to, sender := blindWorld(t)
			to.snapshot, to.away = to.Clone(), true
			var late []post.Datagram
			lost := to.box
			w.filter = func(from, _ *station, d *post.Datagram) bool {
				if from != to || !isMail(d) {
					return true
				}
				late = append(late, *d)
				r, err := decodeReceipt(d.Payload)
				return to.box != lost && err == nil && c.heard(r)
			}
			m := sender.mail(to, fmt.Sprint(lateBy, ": ", c.name), 2*time.Second)
			w.run(500 * ms)
			to.restart(time.Second, func() { to.rollBack(); to.reachOnly(3); to.away = false })
			if w.run(lateBy - time.Second); c.senderRestart {
				sender.restart(0, func() {})
			}
			w.run(time.Second)
			sender.receiveAfter(0, late[0])
			w.run(10 * time.Second)
			w.filter = nil
			to.reachOnly(1, 2, 3)
			if w.run(time.Minute); lateBy < historyPatience { // the next boot had yet to speak
				m.expect("delivered", 1)
			} else {
				m.expect(c.state, c.arrivals)
			}
		}
	}
}

// The record of a refusal goes with the sender's eighth restart, and the entry must not outlast it.
func TestAnEntryThatCameBackRefusedStaysHidden(t *testing.T) {
	w, to, sender := blindWorld(t)
	to.away, to.hoarding = true, true
	noReceipts(w, to)
	m := sender.mail(to, "taken, and not read", 2*time.Second)
	w.run(500 * ms)
	wipeWithoutKeepers(to)
	w.filter = nil
	w.run(25 * time.Second)
	m.expect("expired", 0)
	to.away = true
	to.reachOnly(1, 2, 3)
	for range maxStreams + 1 {
		sender.restart(time.Second, func() {})
		w.run(5 * time.Second)
		sender.mail(to, "later", time.Hour)
		w.run(5 * time.Second)
	}
	to.comeBack()
	m.expect("expired", 0)
}

func TestARunThatOverrulesStepsOverNoGap(t *testing.T) {
	in := inflow{progress: progress{next: 1}}
	for _, n := range []uint64{2, 4} {
		in.take(n)
		in.noteTaken(1<<40, n, eraFamily+plainEra, true)
	}
	if slices.ContainsFunc(in.runs, func(r run) bool { return r.has(3) }) {
		t.Errorf("the runs are %+v", in.runs)
	}
}

func TestAClientDoesNotReadTheRepeatOfALetterToItsOwnBlindNode(t *testing.T) {
	w, a, _ := blindWorld(t)
	m := a.offer(a, Offer{Body: []byte("to myself"), IdempotencyKey: "k"})
	w.run(time.Second)
	wipeWithoutKeepers(a)
	a.outcomeCursor = ""
	w.run(20 * time.Second)
	m.try()
	w.run(5 * time.Second)
	m.expect("delivered", 1)
}

func TestAnAcknowledgedLetterToOneselfIsNotListedAgainAfterItsRepeat(t *testing.T) {
	w, leaf, _, _ := leafWorld(t)
	m := leaf.offer(leaf, Offer{Body: []byte("to myself"), IdempotencyKey: "k"})
	w.run(time.Second)
	loseHistory(w, leaf, func() {})
	leaf.outcomeCursor = ""
	w.run(20 * time.Second)
	leaf.do(func() { leaf.box.Ack(w.now, leaf.inboxCursor, func(error) {}) })
	m.try()
	w.run(5 * time.Second)
	m.expect("delivered", 1)
	if list, _, err := leaf.box.Inbox("", 10); len(list) != 0 || err != nil {
		t.Errorf("the inbox lists %v, %v", list, err)
	}
}

// The letter is renamed on the clients' word and taken, at a keeper that the next boot cannot hear either.
func TestASecondTestimonyOverrulesWhatWasTakenOnTheFirst(t *testing.T) {
	w, to, sender := wideWorld(t)
	var m *sending
	to.restart(time.Second, func() {
		to.reachOnly(3)
		m = sender.mail(to, "taken, and not read", 30*time.Second)
		w.run(time.Second)
	})
	w.runUntil(func() bool { return sender.box.letters[position{m.boot, 2}].overrules })
	to.snapshot, to.away = to.Clone(), true
	noReceipts(w, to)
	w.run(25 * time.Second)
	if to.box.Status().Received != 1 {
		t.Fatal("it was not taken")
	}
	w.nodes[3].kill()
	to.restart(time.Second, func() { to.rollBack(); to.reachOnly(4); to.away, w.filter = false, nil })
	w.run(25 * time.Second)
	m.expect("expired", 0)
	w.nodes[3].start()
	to.reachOnly(1, 2, 3, 4, 5)
	w.run(time.Minute)
	m.expect("expired", 0)
}

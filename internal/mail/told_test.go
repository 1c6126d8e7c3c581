package mail

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

func expectOnly(t *testing.T, m *sending, state string) {
	t.Helper()
	history := m.from.outcomes[m.ID]
	first := slices.IndexFunc(history, func(o seen) bool { return o.Reason != Unconfirmed })
	if m.state() != state || first < 0 || slices.ContainsFunc(history[first:], func(o seen) bool { return o.Outcome != history[first].Outcome }) {
		t.Errorf("%q is %s, want %s; the client saw %v", m.Body, m.state(), state, history)
	}
}

func TestResultsThatAClientWasToldOutliveTheDiskAndItsKeepers(t *testing.T) {
	for _, loss := range []string{"rollback", "wipe"} {
		w := newWorld(t, 1, 3, line(3)...)
		a, keeper, to := w.nodes[0], w.nodes[1], w.nodes[2]
		w.filter = func(_, _ *station, d *post.Datagram) bool { return !isMail(d) }
		plain := a.mail(to, "no key", 3*time.Second)
		expiring := a.offer(to, Offer{Body: []byte("expires"), Deadline: time.Second, IdempotencyKey: "e"})
		arriving := a.offer(to, Offer{Body: []byte("arrives"), Deadline: 5 * time.Second, IdempotencyKey: "a"})
		w.run(1500 * ms)
		a.snapshot, w.filter = a.Clone(), nil
		w.run(10 * time.Second)
		states := []string{plain.state(), expiring.state(), arriving.state()}
		if states[1] != "expired" || states[2] != "delivered" {
			t.Fatalf("before the loss they are %v", states)
		}

		to.kill()
		a.restart(time.Second, func() {
			keeper.restart(0, keeper.wipe)
			map[string]func(){"rollback": a.rollBack, "wipe": a.wipe}[loss]()
		})
		w.run(30 * time.Second)
		expiring.try()
		arriving.try()
		w.run(30 * time.Second)
		if loss == "rollback" {
			expectOnly(t, plain, states[0])
		}
		expectOnly(t, expiring, "expired")
		expectOnly(t, arriving, "delivered")
		to.start()
		w.run(30 * time.Second)
		expiring.expect("expired", 0)
		arriving.expect("delivered", 1)
	}
}

func TestAClientThatComesLateIsNotToldLessThanItKnows(t *testing.T) {
	var told toldResults
	letter := event{id: position{1 << 40, 7}, fate: delivered}
	next := event{id: position{1 << 40, 8}, fate: unconfirmed}
	if told.tell(letter); !told.tell(next) {
		t.Error("another letter's event was left out")
	}
	if letter.fate = unconfirmed; told.tell(letter) {
		t.Error("a delivered letter was called unconfirmed")
	}
}

// The letter became unconfirmed on a disk that is lost, and its receipt is waiting when the node opens.
func TestALetterThatALostDiskCalledUnconfirmedIsNeverPendingAgain(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, to := w.nodes[0], w.nodes[2]
	var receipts []post.Datagram
	w.filter = func(from, _ *station, d *post.Datagram) bool {
		if from == to && isMail(d) {
			receipts = append(receipts, *d)
		}
		return from != to || !isMail(d)
	}
	m := a.mail(to, "taken", 3*time.Second)
	w.run(2 * time.Second)
	w.setCut(0, 1, true)
	w.run(10 * time.Second)
	m.expect("unconfirmed", 1)
	a.restart(time.Second, func() { a.wipe(); w.setCut(0, 1, false) })
	a.receiveAfter(0, receipts[0])
	w.afterEvent = func() {
		if m.state() == "pending" {
			t.Fatal("it is pending again")
		}
	}
	w.run(10 * time.Second)
	m.expect("delivered", 1)
}

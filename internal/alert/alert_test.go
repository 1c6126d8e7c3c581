package alert

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// town is a mailbox with a node's allowance of urgent mail. It always refuses home-0, and home-1 is off.
type town struct {
	sync.Mutex
	start  time.Time
	states map[string]mail.State // by key, which is also the id
	calls  int
}

func (w *town) Send(o mail.Offer) (mail.Accepted, error) {
	w.Lock()
	defer w.Unlock()
	w.calls++
	switch {
	case w.states[o.IdempotencyKey] != "":
	case o.To == "home-0" || len(w.states) >= 128+int(2*time.Since(w.start).Seconds()):
		return mail.Accepted{}, &mail.Busy{Cause: "full"}
	case o.To == "home-1":
		w.states[o.IdempotencyKey] = mail.Pending
	default:
		w.states[o.IdempotencyKey] = mail.Delivered
	}
	return mail.Accepted{ID: o.IdempotencyKey}, nil
}

func (w *town) Sent(id string) (mail.Outcome, error) {
	w.Lock()
	defer w.Unlock()
	if w.calls++; w.states[id] == "" {
		return mail.Outcome{}, mail.ErrNoSuchID
	}
	return mail.Outcome{State: w.states[id]}, nil
}

func (w *town) Cancel(string) (mail.Outcome, error) {
	return mail.Outcome{State: mail.Failed, Reason: mail.Expired}, nil
}
func (w *town) IDOf(o mail.Offer) (string, error) { return o.IdempotencyKey, nil }
func (w *town) OutcomeGrowth() <-chan struct{}    { return nil }

func homes(n int) (names []identity.Name) {
	for i := range n {
		names = append(names, identity.Name(fmt.Sprint("home-", i)))
	}
	return names
}

// runFor starts a sender on what is on disk, and stops it without a chance to save.
func runFor(t *testing.T, dir string, w *town, span time.Duration) *Sender {
	s := Open(dir, w, t.Errorf)
	ctx, stop := context.WithTimeout(t.Context(), span)
	defer stop()
	s.Run(ctx)
	return s
}

func begin(t *testing.T, names int) (dir string, w *town, id string) {
	dir, w = t.TempDir(), &town{start: time.Now(), states: map[string]mail.State{}}
	a, err := Open(dir, w, t.Errorf).Start(mail.Offer{Body: []byte("boil water"), IdempotencyKey: "k", Deadline: time.Hour}, homes(names))
	if err != nil {
		t.Fatal(err)
	}
	return dir, w, a.ID
}

func expect(t *testing.T, s *Sender, id, want string) client.Alert {
	t.Helper()
	a, err := s.Get(id)
	if got := fmt.Sprintf("%d unsent, %d pending, %d delivered, %d failed", a.Unsent, a.Pending, a.Delivered, a.Failed); err != nil || got != want {
		t.Fatalf("got %s, %v; want %s", got, err, want)
	}
	return a
}

func TestThousandsGetItOnceThroughRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, w, id := begin(t, 2000)
		var s *Sender
		for range 10 { // the allowance needs 936 s
			s = runFor(t, dir, w, 95*time.Second)
		}
		if a := expect(t, s, id, "1 unsent, 1 pending, 1998 delivered, 0 failed"); len(w.states) != 1999 || a.Recipients[0].Refusal == "" {
			t.Errorf("%d were sent, and the first is %+v", len(w.states), a.Recipients[0])
		}
		longer, err := s.Start(mail.Offer{Body: []byte("boil water"), IdempotencyKey: "k", Deadline: time.Hour}, homes(2001))
		s = runFor(t, dir, w, 2*time.Hour)
		if expect(t, s, longer.ID, "0 unsent, 1 pending, 1999 delivered, 1 failed"); err != nil || len(w.states) != 2000 {
			t.Errorf("with one name more, %d were sent: %v", len(w.states), err)
		}
		calls := w.calls
		if runFor(t, dir, w, time.Hour); w.calls > calls+2 {
			t.Errorf("an idle sender made %d calls", w.calls-calls)
		}
	})
}

func TestAnAlertThatEndsSaysWhoHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, w, id := begin(t, 300)
		runFor(t, dir, w, 15*time.Second)
		runFor(t, dir, w, 10*time.Second)
		sent := len(w.states)
		time.Sleep(2 * time.Hour) // the node is off until after the deadline, with offers that it had not saved
		expect(t, runFor(t, dir, w, time.Second), id, fmt.Sprintf("0 unsent, 1 pending, %d delivered, %d failed", sent-1, 300-sent))

		dir, w, id = begin(t, 300)
		if _, err := runFor(t, dir, w, 10*time.Second).Cancel(id); err != nil {
			t.Fatal(err)
		}
		sent = len(w.states)
		expect(t, runFor(t, dir, w, time.Hour), id, fmt.Sprintf("0 unsent, 0 pending, %d delivered, %d failed", sent-1, 301-sent))
	})
}

func TestOnlyAnAlertThatIsThroughIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, w, id := begin(t, 1)
		s, err := Open(dir, w, t.Errorf), error(nil)
		for err == nil {
			time.Sleep(time.Second)
			_, err = s.Start(mail.Offer{Deadline: time.Hour}, homes(1))
		}
		if _, busy := errors.AsType[*mail.Busy](err); !busy || len(s.List()) != maxAlerts {
			t.Fatalf("%d alerts, and %v", len(s.List()), err)
		}
		_, err = runFor(t, dir, w, 2*time.Hour).Start(mail.Offer{Deadline: time.Hour}, homes(1))
		if _, gone := Open(dir, w, t.Errorf).Get(id); err != nil || gone == nil {
			t.Errorf("got %v, and for the oldest %v", err, gone)
		}
	})
}

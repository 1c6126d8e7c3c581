package alert

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

const (
	// From leastAtOnce to mostAtOnce calls wait for the disk together.
	leastAtOnce, mostAtOnce = 4, 64
	// pause is the least time between two rounds, and the shortest Retry-After.
	pause = time.Second
	// A round's look at the outcomes takes at most one part in restFactor of the node's time.
	restFactor = 20
	// savePause spares a flash card. Progress that a crash loses is read from the mailbox again.
	savePause = 30 * time.Second
)

// Run sends the alerts and follows their outcomes until ctx ends. It sleeps while nothing can change.
func (s *Sender) Run(ctx context.Context) {
	for {
		s.mu.Lock()
		alerts := slices.Clone(s.alerts)
		s.mu.Unlock()
		var settled <-chan struct{}
		var looking time.Duration
		again := false
		if slices.ContainsFunc(alerts, func(a *alert) bool { return slices.ContainsFunc(a.Recipients, open) }) {
			settled = s.mailbox.OutcomeGrowth()
		}
		for _, a := range slices.Backward(alerts) { // the newest news goes first
			s.offerSome(ctx, a)
			start := time.Now()
			err := s.look(a)
			looking += time.Since(start)
			again = s.record(a) || err != nil || again
		}
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
			continue
		case <-time.After(max(pause, restFactor*looking)):
		}
		if !again {
			select {
			case <-ctx.Done():
				return
			case <-s.wake:
			case <-settled:
			}
		}
	}
}

// open reports whether a recipient's state can still change.
func open(r client.Recipient) bool {
	return r.State == client.Unsent || r.State == client.Pending || r.Reason == client.Unconfirmed
}

// left is the time to the deadline. A clock that is set back cannot make it longer than it was.
func (s *Sender) left(a *alert) (_ time.Duration, cancelled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(time.Until(a.Until), a.Until.Sub(a.At)), a.Cancelled
}

func (a *alert) offer(to string, left time.Duration) mail.Offer {
	return mail.Offer{To: identity.Name(to), Body: a.Body, Urgent: a.Urgent, IdempotencyKey: a.Key + " " + to, Deadline: max(left, mail.MinDeadline)}
}

// offerSome goes round the list, so that a name which is refused holds up no other, until the node takes no more.
func (s *Sender) offerSome(ctx context.Context, a *alert) {
	for start, atOnce := time.Now(), leastAtOnce; ctx.Err() == nil && time.Since(start) < pause; {
		left, cancelled := s.left(a)
		if left <= 0 || cancelled {
			return
		}
		var calls sync.WaitGroup
		var taken atomic.Int32
		for seen, made := 0, 0; seen < len(a.Recipients) && made < atOnce; seen++ {
			i := a.next
			if a.next = (i + 1) % len(a.Recipients); a.Recipients[i].State != client.Unsent {
				continue
			}
			made++
			r := a.Recipients[i]
			calls.Go(func() {
				if accepted, err := s.mailbox.Send(a.offer(r.To, left)); err != nil {
					r.Refusal = err.Error()
				} else {
					r = client.Recipient{To: r.To, ID: accepted.ID, State: client.Pending}
					taken.Add(1)
				}
				s.set(a, i, r)
			})
		}
		if calls.Wait(); taken.Load() == 0 {
			return
		}
		atOnce = min(max(2*int(taken.Load()), leastAtOnce), mostAtOnce)
	}
}

// look asks for each state that can change. Once the alert has ended, that includes the names that it did not seem to
// reach, since an offer may have been taken just before a crash.
func (s *Sender) look(a *alert) error {
	left, cancelled := s.left(a)
	for i, r := range a.Recipients {
		if !open(r) || r.State == client.Unsent && left > 0 && !cancelled {
			continue
		}
		id, err := r.ID, error(nil)
		if id == "" {
			if id, err = s.mailbox.IDOf(a.offer(r.To, left)); err != nil {
				return err
			}
		}
		outcome, err := s.mailbox.Sent(id)
		if err == nil && cancelled && outcome.State == mail.Pending {
			outcome, err = s.mailbox.Cancel(id)
		}
		switch {
		case errors.Is(err, mail.ErrNoSuchID) && r.ID == "":
			r.State, r.Reason = client.Failed, client.Expired
		case errors.Is(err, mail.ErrNoSuchID):
			r.State, r.Reason = client.Failed, client.Unknown
		case err != nil:
			return err
		default:
			r = client.Recipient{To: r.To, ID: id, State: client.State(outcome.State), Reason: client.Reason(outcome.Reason)}
		}
		s.set(a, i, r)
	}
	return nil
}

func (s *Sender) set(a *alert, i int, r client.Recipient) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a.changed = a.changed || a.Recipients[i].State != r.State || a.Recipients[i].Reason != r.Reason
	a.Recipients[i] = r
}

// record saves an alert's progress when that is due, and reports whether there is more to offer or to save.
func (s *Sender) record(a *alert) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.find(a.ID) != a {
		return false
	}
	if a.changed && time.Since(a.savedAt) >= savePause {
		if err := s.save(a); err != nil {
			s.log("the progress of an alert is not saved: %v", err)
		}
	}
	return a.changed || a.summary().Unsent > 0
}

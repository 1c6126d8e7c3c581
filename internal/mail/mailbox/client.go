package mailbox

import (
	"cmp"
	"errors"
	"math"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/wire"
)

// While the log is closed, a few offers wait: until an ordinary start is over, and otherwise for a moment.
const (
	maxEarlyOffers  = 32
	maxPausedOffers = 256 // as a half-open log changes its term, with its clients at work
	offerPatience   = 3 * time.Second
)

type earlyOffer struct {
	offer mail.Offer
	at    time.Duration
	done  func(mail.Accepted, error)
}

// Send offers a message. It calls done exactly once, perhaps before it returns.
func (b *Box) Send(now time.Duration, offer mail.Offer, done func(mail.Accepted, error)) {
	b.wake()
	switch err := outbox.Check(&offer); {
	case err != nil:
		b.refuse(done, err)
	case b.outbox != nil && len(b.earlyOffers) == 0 && !b.log.Guard.Draining():
		b.desk.Send(now, now, &offer, done)
	case b.outbox != nil || len(b.earlyOffers) < maxEarlyOffers || b.log.Guard.Pausing() && len(b.earlyOffers) < maxPausedOffers:
		b.earlyOffers = append(b.earlyOffers, earlyOffer{offer, now, done})
	default:
		b.refuse(done, b.log.Closed(now))
	}
}

func (b *Box) refuse(done func(mail.Accepted, error), err error) {
	b.counts.Refused++
	done(mail.Accepted{}, err)
}

// A Doorkeeper is a Host that learns from the open log whom it should not have let in.
type Doorkeeper interface {
	// RevokedSince reports whether some client has lost its right since a time. It may read the Box.
	RevokedSince(now, since time.Duration) bool
}

func (b *Box) lapsed(now time.Duration, o *earlyOffer) bool {
	keeper, keeps := b.host.(Doorkeeper)
	return keeps && keeper.RevokedSince(now, o.at)
}

func (b *Box) sendEarlyOffers(now time.Duration) (next time.Duration) {
	for ; len(b.earlyOffers) > 0; b.earlyOffers = b.earlyOffers[1:] {
		switch o := &b.earlyOffers[0]; {
		case b.log.Guard.Draining(): // it soon pauses
			return wire.Never
		case b.outbox != nil && b.lapsed(now, o):
			b.refuse(o.done, &mail.Closed{Cause: "a token was found to be revoked while the offer waited"})
		case b.outbox != nil:
			b.desk.Send(now, o.at, &o.offer, o.done)
		case b.loading != nil: // it opens by itself
			return wire.Never
		case b.log.Guard.Starting() && now < b.log.Guard.StallsAt():
			return b.log.Guard.StallsAt()
		case b.log.Guard.Pausing() && now < o.at+mail.PausePatience:
			return o.at + mail.PausePatience
		case now < o.at+offerPatience:
			return o.at + offerPatience
		default:
			b.refuse(o.done, b.log.Closed(now))
		}
	}
	b.earlyOffers = nil
	return wire.Never
}

// Sent returns the state of a message that this node accepted.
func (b *Box) Sent(now time.Duration, id string) (mail.Outcome, error) {
	if b.outbox == nil {
		return mail.Outcome{}, b.log.Closed(now)
	}
	outcome, err := b.desk.Sent(now, id)
	if err != nil { // it may have written the id down
		b.wake()
	}
	return outcome, b.unlessOlder(now, err)
}

// AfterWaiting is [outbox.Outbox.AfterWaiting].
func (b *Box) AfterWaiting(waited time.Duration, read func()) {
	if b.outbox == nil {
		read()
	} else {
		b.outbox.AfterWaiting(waited, read)
	}
}

// Contested is [outbox.Outbox.Contested], or false while the log is closed.
func (b *Box) Contested(name identity.Name) bool { return b.outbox != nil && b.outbox.Contested(name) }

// ServedBy is [outbox.Outbox.ServedBy], or "" while the log is closed.
func (b *Box) ServedBy(id string) identity.Name {
	if b.outbox == nil {
		return ""
	}
	return b.outbox.ServedBy(id)
}

// HasLeft is [outbox.Outbox.HasLeft], and false while the mail is closed.
func (b *Box) HasLeft(id string) bool { return b.outbox != nil && b.outbox.HasLeft(id) }

// Unshown is [outbox.Outbox.Unshown], and false while the mail is closed.
func (b *Box) Unshown(id string) bool { return b.outbox != nil && b.outbox.Unshown(id) }

// Cancel moves a message's deadline to now. It calls done exactly once, perhaps before it returns.
func (b *Box) Cancel(now time.Duration, id string, done func(mail.Outcome, error)) {
	if b.wake(); b.desk == nil {
		done(mail.Outcome{}, b.log.Closed(now))
	} else {
		b.desk.Cancel(now, id, func(outcome mail.Outcome, err error) { done(outcome, b.unlessOlder(now, err)) })
	}
}

// IDOf returns the id that an offer with an idempotency key has, if it is ever accepted.
func (b *Box) IDOf(now time.Duration, offer mail.Offer) (string, error) {
	if b.outbox == nil {
		return "", b.log.Closed(now)
	}
	return b.outbox.IDOf(&offer), nil
}

// Outcomes returns at most limit changes of state after the cursor ("" for the start), and the cursor to go on from.
func (b *Box) Outcomes(now time.Duration, after string, limit int) ([]mail.Outcome, string, error) {
	if b.wake(); b.desk == nil {
		return nil, "", b.closedTo(now, feed.Outcomes, after)
	}
	return b.desk.Outcomes(now, after, limit)
}

// Inbox is like Outcomes, for the messages that are not acknowledged.
func (b *Box) Inbox(now time.Duration, after string, limit int) ([]mail.Message, string, error) {
	if b.wake(); b.desk == nil {
		return nil, "", b.closedTo(now, feed.Inbox, after)
	}
	return b.desk.Inbox(now, after, limit)
}

// InboxHeldOff reports whether there are messages that Inbox lists only a moment after it is first called.
func (b *Box) InboxHeldOff() bool { return b.log.Copier.HoldsOff() }

// Ack frees the messages up to a cursor. It calls done exactly once, perhaps before it returns.
func (b *Box) Ack(now time.Duration, cursor string, done func(error)) {
	if b.wake(); b.desk == nil {
		done(b.closedTo(now, feed.Inbox, cursor))
	} else {
		b.desk.Ack(now, cursor, done)
	}
}

// Outbox is like Outcomes, for the messages that are not settled.
func (b *Box) Outbox(now time.Duration, after string, limit int) ([]mail.Waiting, string, error) {
	return b.outboxPage(now, after, func(from mark.Mark) ([]mail.Waiting, mark.Mark, error) { return b.outbox.Waiting(now, from, limit) })
}

// Outbox is [Box.Outbox], for what a person has written.
func (t Tray) Outbox(now time.Duration, after string, limit int) ([]mail.Waiting, string, error) {
	return t.box.outboxPage(now, after, func(from mark.Mark) ([]mail.Waiting, mark.Mark, error) {
		return t.box.outbox.WaitingOf(now, t.tray, from, limit)
	})
}

func (b *Box) outboxPage(now time.Duration, after string, read func(mark.Mark) ([]mail.Waiting, mark.Mark, error)) ([]mail.Waiting, string, error) {
	b.wake()
	return page(b, now, feed.Outbox, after, func(c *feed.Cursor) ([]mail.Waiting, error) {
		list, last, err := read(c[0].Floor(b.log))
		*c = feed.Cursor{}
		c[0].Move(b.log, last)
		return list, err
	})
}

// Uncopied is [copies.Copier.Uncopied].
func (b *Box) Uncopied() bool { return b.log.Copier.Uncopied() }

// Confirmations is [maillog.Log.Confirmations].
func (b *Box) Confirmations() mail.Confirmations { return b.log.Confirmations }

// End is [copies.Copier.End].
func (b *Box) End() string { return b.log.Copier.End() }

// Holders is [copies.Guard.Holders].
func (b *Box) Holders() string { return b.log.Guard.Holders() }

// Restored is [copies.Guard.Restored].
func (b *Box) Restored() bool { return b.log.Guard.Restored() }

// SafeAlone is [copies.Copier.SafeAlone].
func (b *Box) SafeAlone() bool { return b.log.Copier.SafeAlone() }

// GiveUp lets a node that is behind do without a friend that it waits for.
func (b *Box) GiveUp(now time.Duration, friend identity.Name) error {
	b.wake()
	if friend == b.self.Certificate.Name && b.log.Guard.OpenFriendless(now, friend) {
		return nil
	}
	return b.log.Guard.GiveUp(now, friend)
}

// Status describes the box.
func (b *Box) Status(now time.Duration) mail.Status {
	s := b.counts
	s.CaughtUp, s.Closed = b.inbox != nil && !b.log.HalfOpen(), cmp.Or(b.log.Closed(now), b.log.Unfinished(now))
	s.Keepers, s.Covered, s.KeptBytes = b.log.Copier.Keepers(), b.log.Copier.Covered(), int(min(b.keeper.Bytes(), math.MaxInt))
	s.DiskFull, s.FullFriends = !b.log.Room(maillog.Ordinary, mail.MaxBody), b.log.Copier.FullFriends()
	if s.MuteFriends = b.log.Friends.MuteFriends(); b.inbox != nil {
		s.Withheld = b.inbox.Withholds()
		b.inbox.Describe(&s)
		s.HeldUp = b.inbox.HeldUp(now)
		b.couriers.Describe(&s)
		b.outbox.Describe(now, &s)
	}
	if b.archive != nil {
		s.Unread += b.archive.Unread()
	}
	return s
}

// unlessOlder takes the error of a call about an id. If a half-open node has no record of that, it may be from before the loss.
func (b *Box) unlessOlder(now time.Duration, err error) error {
	if errors.Is(err, mail.ErrNoSuchIDYet) && b.log.HalfOpen() {
		return b.log.Unfinished(now)
	}
	return err
}

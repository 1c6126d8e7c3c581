package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/wire"
)

// While the log is closed, a few offers wait for a moment. That is as long as an ordinary start takes with a friend dark.
const (
	maxLobby      = 32
	lobbyPatience = 3 * time.Second
)

type earlyOffer struct {
	offer mail.Offer
	at    time.Duration
	done  func(mail.Accepted, error)
}

// Send offers a message. It calls done exactly once, perhaps before it returns.
func (b *Box) Send(now time.Duration, offer mail.Offer, done func(mail.Accepted, error)) {
	switch err := outbox.Check(&offer); {
	case err != nil:
		b.refuse(done, err)
	case b.outbox != nil && len(b.lobby) == 0:
		b.send(now, now, &offer, done)
	case b.outbox != nil || len(b.lobby) < maxLobby:
		b.lobby = append(b.lobby, earlyOffer{offer, now, done})
	default:
		b.refuse(done, b.log.Closed(now))
	}
}

func (b *Box) refuse(done func(mail.Accepted, error), err error) {
	b.counts.Refused++
	done(mail.Accepted{}, err)
}

func (b *Box) runLobby(now time.Duration) (next time.Duration) {
	for ; len(b.lobby) > 0; b.lobby = b.lobby[1:] {
		switch o := &b.lobby[0]; {
		case b.outbox != nil:
			b.send(now, o.at, &o.offer, o.done)
		case now < o.at+lobbyPatience:
			return o.at + lobbyPatience
		default:
			b.refuse(o.done, b.log.Closed(now))
		}
	}
	b.lobby = nil
	return wire.Never
}

// Sent returns the state of a message that this node accepted.
func (b *Box) Sent(now time.Duration, id string) (mail.Outcome, error) {
	if b.outbox == nil {
		return mail.Outcome{}, b.log.Closed(now)
	}
	outcome, err := b.outbox.Sent(now, id)
	return b.orPast(id, outcome, err)
}

// Cancel moves a message's deadline to now. It calls done exactly once, perhaps before it returns.
func (b *Box) Cancel(now time.Duration, id string, done func(mail.Outcome, error)) {
	if b.outbox == nil {
		done(mail.Outcome{}, b.log.Closed(now))
	} else {
		b.outbox.Cancel(now, id, func(outcome mail.Outcome, err error) { done(b.orPast(id, outcome, err)) })
	}
}

// IDOf returns the id that an offer with an idempotency key has, if it is ever accepted.
func (b *Box) IDOf(now time.Duration, offer mail.Offer) (string, error) {
	if b.outbox == nil {
		return "", b.log.Closed(now)
	}
	return b.outbox.IDOf(&offer), nil
}

// cursor fails if the log is closed, or if the cursor closes it.
func (b *Box) cursor(now time.Duration, list feed.List, text string) (feed.Cursor, error) {
	if b.inbox == nil {
		return feed.Cursor{}, b.closedTo(now, list, text)
	}
	defer b.follow(now)
	return feed.Parse(now, b.log, list, text)
}

// closedTo answers a call while the log is closed. Its cursor may be the only sign that comes before the log opens.
func (b *Box) closedTo(now time.Duration, list feed.List, cursor string) error {
	if b.log.Starting() {
		feed.Parse(now, b.log, list, cursor)
		b.follow(now)
	}
	return b.log.Closed(now)
}

// page reads from a cursor, and returns the one to go on from.
func page[T any](b *Box, now time.Duration, list feed.List, after string, read func(*feed.Cursor) ([]T, error)) ([]T, string, error) {
	c, err := b.cursor(now, list, after)
	if err != nil {
		return nil, "", err
	}
	items, err := read(&c)
	if err != nil {
		return nil, "", err
	}
	return items, c.Format(b.log, list), nil
}

func (b *Box) outcomes(now time.Duration, after string, limit int) ([]mail.Outcome, string, error) {
	return page(b, now, feed.Outcomes, after, func(c *feed.Cursor) ([]mail.Outcome, error) { return b.outbox.Outcomes(c, limit) })
}

func (b *Box) entries(now time.Duration, after string, limit int) ([]mail.Message, string, error) {
	return page(b, now, feed.Inbox, after, func(c *feed.Cursor) ([]mail.Message, error) { return b.inbox.Read(now, c, limit) })
}

// Outbox is like Outcomes, for the messages that are not settled.
func (b *Box) Outbox(now time.Duration, after string, limit int) ([]mail.Waiting, string, error) {
	return page(b, now, feed.Outbox, after, func(c *feed.Cursor) (list []mail.Waiting, err error) {
		list, c[0].At, err = b.outbox.Waiting(now, c[0].At, limit)
		return list, err
	})
}

// GiveUp lets a node that is behind do without a friend that it waits for.
func (b *Box) GiveUp(now time.Duration, friend identity.Name) error { return b.log.GiveUp(now, friend) }

// Status describes the box.
func (b *Box) Status(now time.Duration) mail.Status {
	s := b.counts
	s.CaughtUp, s.Closed = b.inbox != nil, b.log.Closed(now)
	s.Keepers, s.Covered, s.KeptBytes = b.log.Keepers(), b.log.Covered(), int(b.keeper.Bytes())
	s.DiskFull = !b.log.Room(maillog.Ordinary, mail.MaxBody)
	if s.CaughtUp {
		b.inbox.Describe(&s)
		b.outbox.Describe(&s)
		s.Unread += b.past.Unread()
	}
	return s
}

package mailbox

import (
	"cmp"
	"errors"
	"time"

	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
)

// These calls answer from what the node had under format 1 as well. Without that they only pass the call on.

// Outcomes returns at most limit changes of state after the cursor ("" for the start), and the cursor to go on from.
func (b *Box) Outcomes(now time.Duration, after string, limit int) ([]mail.Outcome, string, error) {
	if b.outbox == nil {
		return nil, "", b.closedTo(now, feed.Outcomes, after)
	}
	return b.past.Outcomes(after, limit, func(after string, limit int) ([]mail.Outcome, string, error) { return b.outcomes(now, after, limit) })
}

// Inbox is like Outcomes, for the messages that are not acknowledged.
func (b *Box) Inbox(now time.Duration, after string, limit int) ([]mail.Message, string, error) {
	if b.inbox == nil {
		return nil, "", b.closedTo(now, feed.Inbox, after)
	}
	return b.past.Inbox(now, after, limit, func(after string, limit int) ([]mail.Message, string, error) { return b.entries(now, after, limit) })
}

// Ack frees the messages up to a cursor. It calls done exactly once, perhaps before it returns.
func (b *Box) Ack(now time.Duration, cursor string, done func(error)) {
	if b.inbox != nil && cursor != "" {
		if c, within := b.past.Cursor(format1.Inbox, cursor); within {
			b.past.Ack(now, c, done)
			return
		}
	}
	c, err := b.cursor(now, feed.Inbox, cursor)
	if err != nil {
		done(err)
		return
	}
	var all format1.Cursor
	if cursor != "" {
		all = b.past.All()
	}
	waiting := 2
	both := func(failure error) {
		waiting, err = waiting-1, cmp.Or(err, failure)
		if waiting == 0 {
			done(err)
		}
	}
	b.past.Ack(now, all, both)
	b.inbox.Ack(now, c, both)
}

func (b *Box) send(now, offeredAt time.Duration, offer *mail.Offer, done func(mail.Accepted, error)) {
	if !b.past.Repeat(offer, done) {
		b.outbox.Send(now, offeredAt, offer, done)
	}
}

// orPast takes the outbox's answer about an id.
func (b *Box) orPast(id string, outcome mail.Outcome, err error) (mail.Outcome, error) {
	if errors.Is(err, mail.ErrNoSuchID) {
		if old, known := b.past.Sent(id); known {
			return old, nil
		}
	}
	return outcome, err
}

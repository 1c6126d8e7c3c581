package mailbox

import (
	"errors"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/outbox"
)

// A Desk answers clients while the log is open. Its methods are those of [Box], which says what they do.
type Desk interface {
	Entries
	Send(now, offeredAt time.Duration, offer *mail.Offer, done func(mail.Accepted, error))
	Sent(now time.Duration, id string) (mail.Outcome, error)
	Cancel(now time.Duration, id string, done func(mail.Outcome, error))
	Outcomes(now time.Duration, after string, limit int) ([]mail.Outcome, string, error)
	Inbox(now time.Duration, after string, limit int) ([]mail.Message, string, error)
	Ack(now time.Duration, cursor string, done func(error))
}

// ownDesk answers from a box's outbox and inbox.
type ownDesk struct {
	*outbox.Outbox
	box  *Box
	tray mail.Tray
}

func (d ownDesk) Outcomes(now time.Duration, after string, limit int) ([]mail.Outcome, string, error) {
	lapsed, err := feed.ParseNames(after)
	if err != nil {
		return nil, "", err
	}
	list, cursor, err := page(d.box, now, feed.Outcomes, after, func(c *feed.Cursor) ([]mail.Outcome, error) {
		missed := after != "" && d.Outbox.Missed(c)
		list, err := d.Outbox.Outcomes(c, &lapsed, limit)
		// A cursor that has had all the rest while the node was half open moves on with nothing to list.
		if missed && err == nil && (len(list) > 0 || !d.Outbox.Missed(c)) {
			list = slices.Insert(list, 0, mail.Gap)
		}
		return list, err
	})
	if err == feed.ErrLostPlace {
		err = feed.Warn(d.box.log, after, mail.OwnTray)
	}
	if err == nil && !lapsed.Empty() {
		cursor += lapsed.Suffix(mail.OwnTray)
	}
	return list, cursor, err
}

func (d ownDesk) Inbox(now time.Duration, after string, limit int) ([]mail.Message, string, error) {
	names, err := feed.ParseNames(after)
	if err != nil {
		return nil, "", err
	}
	c, err := d.cursor(now, after)
	if err != nil {
		return nil, "", err
	}
	list, err := d.box.inbox.ReadTray(now, d.tray, &c, &names, limit)
	if err == feed.ErrLostPlace {
		err = feed.Warn(d.box.log, after, d.tray)
	}
	if err != nil {
		return nil, "", err
	}
	return list, c.Format(d.box.log, feed.Inbox) + names.Suffix(d.tray), nil
}

// InboxOnce is [Box.Inbox].
func (t Tray) InboxOnce(now time.Duration, after string, limit int) ([]mail.Message, string, error) {
	return t.desk().Inbox(now, after, limit)
}

// cursor reads one of the desk's tray, or of one that its person had on loan. That has listed none of her older mail.
func (d ownDesk) cursor(now time.Duration, text string) (feed.Cursor, error) {
	if !feed.OfAnotherTray(text, d.tray) {
		return d.box.cursor(now, feed.Inbox, text)
	}
	if !slices.ContainsFunc(d.box.loans[d.tray], func(lent mail.Tray) bool { return !feed.OfAnotherTray(text, lent) }) {
		return feed.Cursor{}, mail.ErrBadCursor
	}
	c, err := d.box.cursor(now, feed.Inbox, text)
	return c.HalfOpenPart(), err
}

func (d ownDesk) HasHadAny(now time.Duration, cursor string, sender identity.Name) bool {
	c, err := d.cursor(now, cursor)
	return err == nil && d.box.inbox.HasHadAny(c, sender)
}

func (d ownDesk) Ack(now time.Duration, cursor string, done func(error)) {
	if c, err := d.cursor(now, cursor); err != nil {
		done(err)
	} else if in := d.box.inbox; in.HasPersonal() || d.box.state.Len(mail.OwnTray, peopleTable) > 0 { // the cursor has passed their mail too
		in.Free(now, in.Passed(d.tray, []feed.Cursor{c}), done)
	} else {
		d.box.inbox.Ack(now, c, done)
	}
}

// cursor fails if the log is closed, or if the cursor closes it.
func (b *Box) cursor(now time.Duration, list feed.List, text string) (feed.Cursor, error) {
	if b.desk == nil {
		return feed.Cursor{}, b.closedTo(now, list, text)
	}
	defer b.follow(now)
	return b.parse(now, list, text)
}

// parse also takes a cursor of the archive, for when that is not open or is lost.
func (b *Box) parse(now time.Duration, list feed.List, text string) (feed.Cursor, error) {
	c, err := feed.Parse(now, b.log, list, text)
	if errors.Is(err, mail.ErrBadCursor) {
		if own, ok := b.importer.Unwrap(list, text); ok {
			return feed.Parse(now, b.log, list, own)
		}
	}
	return c, err
}

// closedTo answers a call while the log is closed. Its cursor may be the only sign that comes before the log opens.
func (b *Box) closedTo(now time.Duration, list feed.List, cursor string) error {
	if b.log.Guard.Starting() {
		b.parse(now, list, cursor)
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

package mailbox

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
)

// Entries are the calls of a client that shares the inbox among several readers. [Box] says what each does.
type Entries interface {
	Join(now time.Duration, a, b string) (string, error)
	Passed(now time.Duration, cursors []string) ([]mail.Entry, error)
	Backlog(now time.Duration, cursor string) (mail.Backlog, error)
	HasFreed() bool
	Free(now time.Duration, entries []mail.Entry, done func(error))
}

// Join returns a cursor of the inbox that has passed all that either has.
func (b *Box) Join(now time.Duration, first, second string) (string, error) {
	if b.wake(); b.desk == nil {
		return "", b.closedTo(now, feed.Inbox, second)
	}
	return b.desk.Join(now, first, second)
}

// Passed returns the entries of the inbox that each of the cursors has passed. It needs at least one.
func (b *Box) Passed(now time.Duration, cursors []string) ([]mail.Entry, error) {
	if b.wake(); b.desk == nil {
		return nil, b.log.Closed(now)
	}
	return b.desk.Passed(now, cursors)
}

// Backlog describes those that a cursor has not passed.
func (b *Box) Backlog(now time.Duration, cursor string) (mail.Backlog, error) {
	if b.wake(); b.desk == nil {
		return mail.Backlog{}, b.log.Closed(now)
	}
	return b.desk.Backlog(now, cursor)
}

// HasFreed reports whether the box is open, and has ever freed a message.
func (b *Box) HasFreed() bool { return b.desk != nil && b.desk.HasFreed() }

// Free is like Ack, for just those entries.
func (b *Box) Free(now time.Duration, entries []mail.Entry, done func(error)) {
	if b.wake(); b.desk == nil {
		done(b.log.Closed(now))
	} else {
		b.desk.Free(now, entries, done)
	}
}

func (d ownDesk) cursors(now time.Duration, texts ...string) (all []feed.Cursor, _ error) {
	for _, text := range texts {
		c, err := d.cursor(now, text)
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	return all, nil
}

func (d ownDesk) Join(now time.Duration, a, b string) (string, error) {
	both, err := d.cursors(now, a, b)
	names, errA := feed.ParseNames(a)
	more, errB := feed.ParseNames(b)
	if err = cmp.Or(err, errA, errB); err != nil {
		return "", err
	}
	both[0].Join(both[1])
	names.Join(d.box.log, more)
	return both[0].Format(d.box.log, feed.Inbox) + names.Suffix(d.tray), nil
}

func (d ownDesk) Passed(now time.Duration, cursors []string) ([]mail.Entry, error) {
	all, err := d.cursors(now, cursors...)
	if err != nil {
		return nil, err
	}
	return d.box.inbox.Passed(d.tray, all), nil
}

func (d ownDesk) Backlog(now time.Duration, cursor string) (mail.Backlog, error) {
	c, err := d.box.cursor(now, feed.Inbox, cursor)
	if err != nil {
		return mail.Backlog{}, err
	}
	return d.box.inbox.Backlog(now, d.tray, &c), nil
}

func (d ownDesk) Free(now time.Duration, entries []mail.Entry, done func(error)) {
	d.box.inbox.Free(now, entries, done)
}

func (d ownDesk) HasFreed() bool { return d.box.inbox.HasFreed() }

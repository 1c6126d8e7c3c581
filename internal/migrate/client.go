package migrate

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/wire"
)

// A reader lists what has come since the upgrade.
type reader[T any] func(now time.Duration, after string, limit int) ([]T, string, error)

type listed interface{ place() position }

// from returns the items from a position on.
func from[I listed](items []I, at position) []I {
	i, _ := slices.BinarySearchFunc(items, at, func(item I, at position) int { return item.place().compare(at) })
	return items[i:]
}

// unpassed returns the items after those that a cursor has gone through.
func unpassed[I listed](items []I, c cursor) []I {
	c.through.at.N++
	return from(items, c.through)
}

// A listing is one of the two lists.
type listing[I listed, T any] struct {
	feed  format1.Feed
	items []I
	show  func(I) (T, error)
	size  func(T) int // of its body
	later reader[T]
}

// read lists the items that a cursor has not passed, and fills the page with later ones.
func (l listing[I, T]) read(p *Past, now time.Duration, after string, limit int) (list []T, _ string, _ error) {
	c, room := p.parse(l.feed, after), mail.PageBytes
	if c.later != "" && len(unpassed(l.items, c)) > 0 { // nothing is shown to a cursor that is bad, or ahead of the log
		if _, _, err := l.later(now, c.later, 1); err != nil && err != error(maillog.ErrUnsure) {
			return nil, "", p.refusal(l.feed, c, err)
		}
	}
	for items := unpassed(l.items, c); len(items) > 0; {
		at := items[0].place()
		if next := c.saved.Next(at.at); next != at.at {
			items = from(items, position{at.round, next})
			continue
		}
		shown, err := l.show(items[0])
		if err != nil {
			return nil, "", err
		}
		list, c.through, items, room = append(list, shown), at, items[1:], room-l.size(shown)
		if len(list) == limit || room < mail.MaxBody {
			return list, p.format(l.feed, c), nil
		}
	}
	if rest := unpassed(l.items, c); len(rest) > 0 { // it had read those under format 1
		c.through = rest[len(rest)-1].place()
	}
	more, later, err := l.later(now, c.later, limit-len(list))
	if fit := slices.IndexFunc(more, func(item T) bool { room -= l.size(item); return room < 0 }); fit > 0 {
		more, later, err = l.later(now, c.later, fit)
	}
	if err == nil {
		list, c.later = append(list, more...), later
	} else if len(list) == 0 {
		return nil, "", p.refusal(l.feed, c, err)
	}
	return list, p.format(l.feed, c), nil
}

// refusal completes the cursor that an error of the box has, if any.
func (p *Past) refusal(feed format1.Feed, c cursor, err error) error {
	if lost, ok := errors.AsType[*mail.LostPlace](err); ok {
		c.later = lost.Cursor
		return &mail.LostPlace{Cursor: p.format(feed, c)}
	}
	return err
}

// Inbox returns at most limit messages after a cursor of any format, and the cursor to go on from.
func (p *Past) Inbox(now time.Duration, after string, limit int) ([]mail.Message, string, error) {
	c := p.parse(format1.Inbox, after)
	show := func(e *entry) (mail.Message, error) {
		data := p.log.Read(e.home, e.mark)
		if data == nil { // the store has broken, and the node is about to start again
			return mail.Message{}, maillog.ErrUnsure
		}
		_, _, r := readHead(data)
		_, tag, m := readEntry(r)
		m.ID, m.Body = letter.ID(m.From, none, tag), slices.Clone(m.Body)
		m.Age, m.AgeIs = max(0, p.log.Clock(now)-p.convertedAt), wire.Estimated // format 1 kept no times
		m.Entry = e.mark.Entry()
		mayBeLate := e.late || p.log.Import.CaughtUp() // or else it has always been listed first
		m.Recovered = e.passed || e.late && (p.acked.Beyond(e.at) || c.saved.Beyond(e.at)) || mayBeLate && p.behind.HasHadAny(now, c.later, m.From)
		return m, nil
	}
	size := func(m mail.Message) int { return len(m.Body) }
	return listing[*entry, mail.Message]{format1.Inbox, p.entries, show, size, p.behind.Inbox}.read(p, now, after, limit)
}

// Outcomes is like Inbox. It leaves out the outbox's word that a letter is unconfirmed, if format 1 has said so.
func (p *Past) Outcomes(now time.Duration, after string, limit int) ([]mail.Outcome, string, error) {
	news := func(now time.Duration, after string, limit int) (list []mail.Outcome, cursor string, err error) {
		for cursor = after; ; {
			var page []mail.Outcome
			page, cursor, err = p.behind.Outcomes(now, cursor, limit)
			n := len(page)
			list = slices.DeleteFunc(page, func(o mail.Outcome) bool { return o.Reason == mail.Unconfirmed && p.unconfirmed[o.ID] })
			if len(list) > 0 || n == 0 {
				return list, cursor, err
			}
		}
	}
	show := func(o *outcome) (mail.Outcome, error) { return p.show(o), nil }
	size := func(mail.Outcome) int { return 0 }
	return listing[*outcome, mail.Outcome]{format1.Outcomes, p.outcomes, show, size, news}.read(p, now, after, limit)
}

func (p *Past) show(o *outcome) mail.Outcome {
	shown := mail.Outcome{ID: letter.ID(p.self.Certificate.Name, none, o.tag), To: o.to, State: mail.Failed, Reason: mail.Unknown}
	switch o.fate {
	case format1.Delivered:
		shown.State, shown.Reason = mail.Delivered, ""
	case format1.Unconfirmed:
		shown.Reason = mail.Unconfirmed
	case format1.Expired:
		shown.Reason = mail.Expired
	}
	return shown
}

// Ack implements [mailbox.Desk].
func (p *Past) Ack(now time.Duration, text string, done func(error)) {
	c := p.parse(format1.Inbox, text)
	if c.later == "" {
		p.ack(now, c, done)
		return
	}
	if _, err := p.behind.Join(now, "", c.later); err != nil { // nothing may be freed on a bad cursor
		done(err)
		return
	}
	both := mail.AfterBoth(done)
	p.ack(now, c, both)
	p.behind.Ack(now, c.later, both)
}

// ack names each entry that it frees, since a later round may bring others from between them.
func (p *Past) ack(now time.Duration, c cursor, done func(error)) {
	saved, rest := c.saved.Append(nil), unpassed(p.entries, c)
	gone := p.entries[: len(p.entries)-len(rest) : len(p.entries)-len(rest)]
	front := len(gone)
	if !bytes.Equal(saved, p.lastSaved) { // a reader brings the same each time
		for _, e := range rest {
			if c.saved.Passed(e.at) {
				gone = append(gone, e)
			}
		}
	}
	if len(gone) > 0 {
		if p.log.Failing() {
			done(mail.ErrDiskFull)
			return
		}
		p.writeFreed(now, gone)
		p.entries = rest
	}
	if len(gone) > front {
		p.entries = slices.DeleteFunc(p.entries, func(e *entry) bool { return p.byMark[e.mark] != e })
	}
	p.lastSaved = saved
	p.calls.Await(p.log, p.ackKey, done)
}

// Sent implements [mailbox.Desk].
func (p *Past) Sent(now time.Duration, id string) (mail.Outcome, error) {
	outcome, err := p.behind.Sent(now, id)
	return p.orSettled(id, outcome, err)
}

// Cancel implements [mailbox.Desk].
func (p *Past) Cancel(now time.Duration, id string, done func(mail.Outcome, error)) {
	p.behind.Cancel(now, id, func(outcome mail.Outcome, err error) { done(p.orSettled(id, outcome, err)) })
}

// orSettled takes the outbox's answer about an id, which may be that of a letter that was settled under format 1.
func (p *Past) orSettled(id string, outcome mail.Outcome, err error) (mail.Outcome, error) {
	if errors.Is(err, mail.ErrNoSuchID) {
		number, tag, ok := letter.ParseID(p.self.Certificate.Name, id)
		if o := p.finals[tag.Key()]; ok && o != nil && o.tag == tag {
			return p.show(o), nil
		}
		if ok && number.None() && p.unread {
			return outcome, &mail.Closed{Cause: "it has no record of this id, and cannot yet read all of its store of format 1"}
		}
	}
	return outcome, err
}

// Send implements [mailbox.Desk]. It answers an offer whose key was used for a letter that was settled under format 1.
func (p *Past) Send(now, offeredAt time.Duration, offer *mail.Offer, done func(mail.Accepted, error)) {
	var tag letter.Tag
	if len(p.finals) > 0 && offer.IdempotencyKey != "" {
		tagger := letter.NewTagger(p.self.Keys)
		tag = tagger.Tag(offer)
	}
	switch o := p.finals[tag.Key()]; {
	case o == nil:
		p.behind.Send(now, offeredAt, offer, done)
	case o.tag != tag:
		done(mail.Accepted{}, mail.ErrKeyReused)
	default:
		done(mail.Accepted{ID: p.show(o).ID, Copies: 1 + int(wire.Bit(p.copied() && len(p.log.Copier.Keepers()) > 0, 1))}, nil)
	}
}

package upgrade

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/wire"
)

// A reader that has not passed all of the past has "", a cursor of format 1, or one that begins with this.
// Every other cursor has passed it all.
const (
	cursorPrefix  = "1."
	cursorPurpose = '1'
	macSize       = 8
)

func (p *Past) mac(feed format1.Feed, b []byte) uint64 {
	return p.log.MAC(cursorPurpose, append([]byte(feed), b...))
}

func (p *Past) format(feed format1.Feed, c format1.Cursor) string {
	b := c.Append(nil)
	return cursorPrefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(b, p.mac(feed, b)))
}

// cursor reads a cursor that has not passed all of the past.
func (p *Past) cursor(feed format1.Feed, text string) (c format1.Cursor, within bool) {
	rest, ours := strings.CutPrefix(text, cursorPrefix)
	if !ours {
		c, within = format1.ParseCursor(p.self.Keys, feed, text)
		return c, within || text == ""
	}
	b, err := base64.RawURLEncoding.DecodeString(rest)
	n := len(b) - macSize
	if err != nil || n < 0 || binary.BigEndian.Uint64(b[n:]) != p.mac(feed, b[:n]) {
		return c, false
	}
	return format1.ReadCursor(wire.NewReader(b[:n])), true
}

// A reader lists what has come since the upgrade.
type reader[T any] func(now time.Duration, after string, limit int) ([]T, string, error)

type positioned interface{ position() format1.Position }

func (e *entry) position() format1.Position   { return e.at }
func (o *outcome) position() format1.Position { return o.at }

// read lists the items that a cursor has not passed, and fills the page with later ones.
func read[I positioned, T any](p *Past, now time.Duration, feed format1.Feed, items []I, show func(I) (T, error), after string, limit int, later reader[T]) ([]T, string, error) {
	c, within := p.cursor(feed, after)
	if !within {
		return later(now, after, limit)
	}
	var list []T
	var last format1.Position
	for len(items) > 0 && len(list) < limit {
		at := items[0].position()
		if next := c.Next(at); next != at {
			i, _ := slices.BinarySearchFunc(items, next, func(item I, next format1.Position) int { return item.position().Compare(next) })
			items = items[i:]
			continue
		}
		shown, err := show(items[0])
		if err != nil {
			return nil, "", err
		}
		list, last, items = append(list, shown), at, items[1:]
	}
	if len(list) < limit {
		if more, cursor, err := later(now, "", limit-len(list)); err == nil || len(list) == 0 {
			return append(list, more...), cursor, err
		}
	}
	return list, p.format(feed, c.With(format1.Through(last))), nil
}

// Inbox returns at most limit messages after a cursor of either format, and the cursor to go on from.
func (p *Past) Inbox(now time.Duration, after string, limit int) ([]mail.Message, string, error) {
	return read(p, now, format1.Inbox, p.entries, func(e *entry) (mail.Message, error) {
		data := p.log.Read(e.home, e.mark)
		if data == nil { // the store has broken, and the node is about to start again
			return mail.Message{}, maillog.ErrUnsure
		}
		_, m := readEntry(wire.NewReader(data[1:]))
		m.Body, m.Age = slices.Clone(m.Body), max(0, p.log.Clock(now)-p.convertedAt) // format 1 kept no times
		return m, nil
	}, after, limit, p.behind.Inbox)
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
	return read(p, now, format1.Outcomes, p.outcomes, func(o *outcome) (mail.Outcome, error) { return p.show(o), nil }, after, limit, news)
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

// all is a cursor that has passed every entry that is left.
func (p *Past) all() format1.Cursor {
	if len(p.entries) == 0 {
		return format1.Cursor{}
	}
	return format1.Through(p.entries[len(p.entries)-1].at)
}

// Ack implements [mailbox.Desk]. A cursor of the later format has passed all of the past.
func (p *Past) Ack(now time.Duration, cursor string, done func(error)) {
	if c, within := p.cursor(format1.Inbox, cursor); within && cursor != "" {
		p.ack(now, c, done)
		return
	}
	if _, _, err := p.behind.Inbox(now, cursor, 1); err != nil && err != error(maillog.ErrUnsure) { // nothing may be freed on a bad cursor
		done(err)
		return
	}
	var c format1.Cursor
	if cursor != "" {
		c = p.all()
	}
	var err error
	waiting := 2
	both := func(failure error) {
		if waiting, err = waiting-1, cmp.Or(err, failure); waiting == 0 {
			done(err)
		}
	}
	p.ack(now, c, both)
	p.behind.Ack(now, cursor, both)
}

func (p *Past) ack(now time.Duration, c format1.Cursor, done func(error)) {
	if slices.ContainsFunc(p.entries, func(e *entry) bool { return c.Passed(e.at) }) {
		if p.log.Failing() {
			done(mail.ErrDiskFull)
			return
		}
		p.acked = p.acked.With(c)
		p.ackKey = p.log.Append(now, p.acked.Append([]byte{kindAcked})).Mark
		p.free()
	}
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
		_, tag, ok := letter.ParseID(p.self.Certificate.Name, id)
		if o := p.finals[tag.Key()]; ok && o != nil && o.tag == tag {
			return p.show(o), nil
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
		done(mail.Accepted{ID: p.show(o).ID, Copies: 1 + int(wire.Bit(p.kept && len(p.log.Keepers()) > 0, 1))}, nil)
	}
}

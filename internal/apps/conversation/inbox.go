package conversation

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

const (
	maxPreviews  = 200
	previewBytes = 512
)

// inbox is what a book knows of its tray.
type inbox struct {
	entries map[mail.Entry]*line
	listed  string // every message before this cursor has a line
	begunAt string // and that began here; see place.go
	// While unread messages fill the book, it looks further ahead only for urgent ones and for those that have been read.
	ahead   string
	batches int
	warm    bool // see warmUp
	sorted  bool // or else the next Read begins an edition
	// previews tell of that urgent mail, oldest first. They are not entries, so that each conversation keeps its order.
	// A sender has one, so that its flood hides nobody else's.
	previews []client.Entry

	freeing
}

// A batch is some messages that one call of the inbox has given. The same call finds their texts again.
type batch struct {
	after         string
	number, count int
	part          int // see split
}

func (a *batch) before(b *batch) bool { return cmp.Or(a.number-b.number, a.part-b.part) < 0 }

func (b *Book) entryOf(m *mail.Message) client.Entry {
	return client.Entry{
		Kind: client.EntryReceived, ID: m.ID, With: mail.Address(m.FromPerson, m.From), Body: m.Body, At: b.shelf.Date().Add(-m.Age).UTC().Truncate(time.Second), Urgent: m.Urgent,
		DelayS: int(m.Delay.Seconds()), AgeIs: client.Accuracy(m.AgeIs.String()), Recovered: m.Recovered, Type: m.Type, ReplyTo: m.ReplyTo, Ask: m.Ask, Person: m.Person, Role: string(m.Role),
	}
}

// scan brings the index up to the end of the inbox, or does a step of that and returns ErrLoading.
func (b *Book) scan(now time.Duration) error {
	if err := b.scanStep(now); !errors.Is(err, maillog.ErrUnsure) { // the newest mail may not be shown yet after a restart
		return err
	}
	return nil
}

// warmUp goes through the node's own inbox once after an opening. That can be too large for the page's first call to wait for.
func (b *Book) warmUp(now time.Duration) {
	if !b.warm && b.kept && !b.tray.Personal() {
		if _, err := b.shelf.Book(now, b.tray); err == ErrLoading {
			b.wakeAt(now + retryPause)
		} else if b.warm = err != nil || b.scan(now) != ErrLoading; !b.warm {
			b.wakeAt(now + stepPause)
		}
	}
}

func (b *Book) scanStep(now time.Duration) error {
	const bodyPerEffort = 4 << 10
	tray := b.shelf.node.Tray(b.tray)
	if !b.kept && len(b.marked) == 0 || b.tray.Personal() && tray.Empty() && !b.shelf.node.HalfOpen() { // which may have older mail to show
		return nil
	}
	for effort := 0; effort == 0 || effort < stepEffort && !b.shelf.node.Overdue(); {
		lists := b.kept && !b.full()
		after := b.listed
		if !lists {
			after = cmp.Or(b.ahead, b.listed)
		}
		messages, next, err := tray.Inbox(now, after, b.shelf.budget.batch)
		if err != nil {
			return err
		} else if !b.current() { // the call has closed the log
			return ErrLoading
		}
		b.batches++
		in, before := &batch{after: after, number: b.batches, count: len(messages)}, effort
		for i := range messages {
			b.index(&messages[i], in, lists)
			effort += 1 + len(messages[i].Body)/bodyPerEffort
		}
		if b.shelf.effort += effort - before; lists {
			b.listed = next
		} else {
			b.ahead = next
		}
		if len(messages) == 0 {
			if lists { // a program may have freed what they told of
				b.ahead = ""
				b.dropPreviews(func(client.Entry) bool { return true })
			}
			return nil
		}
	}
	return ErrLoading
}

func (b *Book) lineOf(m *mail.Message) (*line, client.Entry) {
	e := b.entryOf(m)
	return newLine(turnAt(b.shelf.tables.Order(mark.OfEntry(m.Entry)), 0), &e, len(m.ID)+m.Fields.Size()+len(m.Body)), e
}

func (b *Book) index(m *mail.Message, in *batch, lists bool) {
	if b.entries[m.Entry] != nil {
		return
	}
	l, e := b.lineOf(m)
	if l.status = b.markedAs(l); b.lines[l.digest] != nil {
		l = b.lines[l.digest]
	} else if b.isPacked(l) || b.shelf.Earlier != nil && b.shelf.Earlier.Erased(b.tray, m) {
		l.status = erased
		b.add(l)
	} else if lists || l.status != unread {
		b.add(l)
	} else {
		b.preview(e)
		return
	}
	if b.entries == nil {
		b.entries = map[mail.Entry]*line{}
	}
	b.entries[m.Entry], l.entries, l.batch = l, l.entries+1, cmp.Or(l.batch, in)
	b.dropPreviews(func(p client.Entry) bool { return p.ID == m.ID })
}

func (b *Book) preview(e client.Entry) {
	if e.Urgent && b.kept {
		e.Body = bytes.Clone(e.Body[:min(len(e.Body), previewBytes)])
		b.dropPreviews(func(p client.Entry) bool { return p.With == e.With })
		b.previews = append(b.previews[max(0, len(b.previews)+1-maxPreviews):], e)
		b.changed()
	}
}

func (b *Book) dropPreviews(such func(client.Entry) bool) {
	if slices.ContainsFunc(b.previews, such) {
		b.previews = slices.DeleteFunc(b.previews, such)
		b.changed()
	}
}

// texts reads those of lines during one event. It keeps the last batch, since lines mostly come in order.
type texts struct {
	book *Book
	last map[digest]*mail.Message
}

func (b *Book) texts() *texts { return &texts{book: b} }

// of returns a line's message. It is not found if it was freed or dropped behind the book's back.
func (t *texts) of(now time.Duration, l *line) (e client.Entry, found bool, _ error) {
	b := t.book
	if l.storage != unstored {
		row, found, err := b.shelf.tables.Get(b.key(l.storage, l.name()))
		e, whole := decodeText(row.Value)
		if e.Kind, e.With = client.EntryReceived, l.with.Value(); l.isSent() {
			e.Kind = client.EntrySent
		}
		return e, found && whole, err
	}
	if l.batch == nil {
		return e, false, nil
	}
	for in, after := l.batch, l.batch.after; t.last[l.digest] == nil; {
		messages, next, err := b.shelf.node.Tray(b.tray).Inbox(now, after, max(1, in.count))
		if err != nil || len(messages) == 0 {
			return e, false, err
		}
		if b.shelf.node.Overdue() && after == in.after {
			b.split(in, messages, next)
		}
		t.last, after = make(map[digest]*mail.Message, len(messages)), next
		for i := range messages {
			t.last[digestOf(received, messages[i].ID)] = &messages[i]
		}
	}
	return b.entryOf(t.last[l.digest]), true, nil
}

// split makes a batch of its first messages, which slow reads have cut short. Or each later event would read those again.
func (b *Book) split(in *batch, first []mail.Message, next string) {
	front := &batch{after: in.after, number: in.number, part: in.part}
	for i := range first {
		if l := b.entries[first[i].Entry]; l != nil && l.batch == in {
			l.batch, front.count, in.count = front, front.count+1, in.count-1
		}
	}
	in.after, in.part = next, in.part+1
}

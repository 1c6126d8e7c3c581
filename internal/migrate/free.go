package migrate

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/migrate/format1"
)

// This file implements [mailbox.Entries].

func (c *cursor) passed(e *entry) bool { return e.compare(c.through) <= 0 || c.saved.Passed(e.at) }

// Join returns a cursor that has passed all that either has.
func (p *Past) Join(now time.Duration, a, b string) (_ string, err error) {
	c, other := p.parse(format1.Inbox, a), p.parse(format1.Inbox, b)
	if c.later, err = p.behind.Join(now, c.later, other.later); err != nil {
		return "", err
	}
	if c.saved = c.saved.With(other.saved); c.through.compare(other.through) < 0 {
		c.through = other.through
	}
	return p.format(format1.Inbox, c), nil
}

// Passed returns the entries that each of the cursors has passed.
func (p *Past) Passed(now time.Duration, texts []string) ([]mail.Entry, error) {
	var cursors []cursor
	var later []string
	for _, text := range texts {
		c := p.parse(format1.Inbox, text)
		cursors, later = append(cursors, c), append(later, c.later)
	}
	passed, err := p.behind.Passed(now, later)
	if err != nil {
		return nil, err
	}
	end := len(p.entries)
	for _, c := range cursors {
		if !c.saved.Beyond(format1.Position{}) { // so it has passed only the first few
			end = min(end, len(p.entries)-len(unpassed(p.entries, c)))
		}
	}
	for _, e := range p.entries[:end] {
		if !slices.ContainsFunc(cursors, func(c cursor) bool { return !c.passed(e) }) {
			passed = append(passed, e.mark.Entry())
		}
	}
	return passed, nil
}

// Backlog describes the entries that a cursor has not passed.
func (p *Past) Backlog(now time.Duration, text string) (mail.Backlog, error) {
	c := p.parse(format1.Inbox, text)
	b, err := p.behind.Backlog(now, c.later)
	for _, e := range p.entries {
		if !c.passed(e) {
			b.Messages, b.Waited = b.Messages+1, max(b.Waited, p.log.Clock(now)-p.convertedAt)
		}
	}
	return b, err
}

// HasFreed counts what was freed under format 1 too.
func (p *Past) HasFreed() bool { return p.acked.Beyond(format1.Position{}) || p.behind.HasFreed() }

// Free frees just those entries.
func (p *Past) Free(now time.Duration, entries []mail.Entry, done func(error)) {
	var gone []*entry
	for _, e := range entries {
		if own := p.byMark[mark.OfEntry(e)]; own != nil {
			gone = append(gone, own)
		}
	}
	if len(gone) > 0 && p.log.Failing() {
		done(mail.ErrDiskFull)
		return
	}
	if len(gone) > 0 {
		p.writeFreed(now, gone)
		p.entries = slices.DeleteFunc(p.entries, func(e *entry) bool { return p.byMark[e.mark] != e })
	}
	both := mail.AfterBoth(done)
	p.calls.Await(p.log, p.ackKey, both)
	p.behind.Free(now, entries, both)
}

// writeFreed leaves it to its caller to take them off the list.
func (p *Past) writeFreed(now time.Duration, gone []*entry) {
	var positions []format1.Position
	for _, e := range gone {
		if p.byMark[e.mark] == e {
			positions = append(positions, e.at)
			p.free(e)
		}
	}
	p.acked = p.acked.With(format1.Passing(positions))
	p.ackKey = p.log.Append(now, p.acked.Append([]byte{kindAcked})).Mark
}

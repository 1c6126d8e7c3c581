package programs

import (
	"errors"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

var readerNames = []identity.Name{"archive", "pager", "pager-2"}

const there = "there"

// readers keeps the mail for the node's client from the start, as for a forward.
func (p *program) readers(n *node.Node) readers.Readers {
	look := func(now time.Duration, freeing []mail.Entry) (int, error) {
		err := p.counterOf(n).Count(n, now, freeing)
		if err == nil && p.household {
			return p.logbooks(n).Freeing(now, mail.OwnTray, freeing), nil
		}
		return len(freeing), err
	}
	return readers.Of(n).With(readers.Needs{Forwards: []readers.Forward{{Name: readers.Default}}, Page: p.shelf(n).Page(mail.OwnTray), Look: look})
}

// Ack implements [sim.Program].
func (p *program) Ack(n *node.Node, now time.Duration, cursor string, done func(error)) {
	p.readers(n).Ack(now, readers.Default, cursor, done)
}

func readerFact(name identity.Name) string { return "reader " + string(name) }

func (p *program) addReader(n *node.Node, now time.Duration) {
	name := draw.OneOf(p.dice, readerNames...)
	p.readers(n).Add(now, name, p.change(readerFact(name), there))
}

func (p *program) removeReader(n *node.Node, now time.Duration) {
	name := draw.OneOf(p.dice, readerNames...)
	p.readers(n).Remove(now, name, confirmedBy(readers.ErrNoSuchReader, p.change(readerFact(name), absent)))
}

// confirmedBy is for a removal, which binds the node even if that has nothing of the name.
func confirmedBy(noSuchName error, done func(error)) func(error) {
	return func(err error) {
		if errors.Is(err, noSuchName) {
			err = nil
		}
		done(err)
	}
}

// readings are what one reader was shown, and what it could have been.
type readings struct {
	pages []page
	kept  []page // the whole inbox, at times when the reader was listed
	ended bool   // it has read to the end of the last inbox
}

type page struct {
	ids   []string
	at    time.Duration
	calls int   // about the reader, that had been made
	ack   *call // or nil
}

func (p *program) page(name identity.Name, messages []mail.Message) (*readings, page) {
	if p.messages[string(name)] == nil {
		p.messages[string(name)] = &readings{}
	}
	got := page{at: p.clock(), calls: len(p.fact(readerFact(name)).calls)}
	for _, m := range messages {
		got.ids = append(got.ids, m.ID)
	}
	return p.messages[string(name)], got
}

func (p *program) listReaders(n *node.Node, now time.Duration) {
	states, err := p.readers(n).States(now)
	if err != nil {
		return
	}
	inbox, _, _ := n.Tray(mail.OwnTray).Inbox(now, "", 20)
	for _, name := range readerNames {
		value := absent
		if slices.ContainsFunc(states, func(s readers.State) bool { return s.Name == name }) {
			r, kept := p.page(name, inbox)
			value, r.kept = there, append(r.kept, kept)
		}
		p.see(readerFact(name), value)
	}
}

func (p *program) readAsOne(n *node.Node, now time.Duration) {
	p.readAs(n, now, draw.OneOf(p.dice, readerNames...), p.dice.Count(1, 100))
}

// readAs reads a page as a reader that keeps no cursor, and acknowledges it.
func (p *program) readAs(n *node.Node, now time.Duration, name identity.Name, limit int) {
	messages, cursor, err := p.readers(n).Inbox(now, name, "", limit)
	if errors.Is(err, readers.ErrNoSuchReader) {
		p.see(readerFact(name), absent)
	}
	if len(messages) == 0 {
		return
	}
	r, got := p.page(name, messages)
	var done func(error)
	got.ack, done = p.begin("acknowledge up to "+got.ids[len(got.ids)-1]+" as "+string(name), "")
	r.pages = append(r.pages, got)
	p.readers(n).Ack(now, name, cursor, done)
}

func (p *program) readToTheEnd(n *node.Node, now time.Duration) {
	for _, name := range readerNames {
		for cursor := ""; ; {
			messages, next, err := p.readers(n).Inbox(now, name, cursor, 1000)
			r, got := p.page(name, messages)
			if r.pages, r.ended, cursor = append(r.pages, got), err == nil && !p.halfOpen, next; len(messages) == 0 {
				break
			}
		}
	}
}

// judgeReadings leaves out a node that has lost the last copy of something, since mail itself may then come twice or not at all.
func (p *program) judgeReadings(j *judge) {
	for _, name := range slices.Sorted(maps.Keys(p.messages)) {
		if len(j.erasures) > 0 {
			return
		}
		r, calls := p.messages[name], p.fact(readerFact(identity.Name(name))).calls
		removedBetween := func(from, to int) bool {
			return slices.ContainsFunc(calls[from:to], func(c *call) bool { return c.value == absent && c.answer != refused })
		}
		shown := map[string]page{}
		for _, got := range r.pages {
			for _, id := range got.ids {
				if first, again := shown[id]; again && first.ack != nil && j.binds(first.ack, got.at) && j.judged(got.at) && !removedBetween(first.calls, got.calls) {
					j.report(report.Wrong, "ack_lost", "%s got %s at %s, which it had acknowledged at %s", name, id, got.at, first.ack.answered)
				}
				shown[id] = got
			}
			if got.ack != nil && got.ack.answer == confirmed {
				j.counts.Calls++
			}
		}
		for _, kept := range r.kept {
			sure := slices.Equal(j.allowed(p.fact(readerFact(identity.Name(name))), sighting{value: there, at: kept.at, calls: kept.calls}), []string{there})
			if !sure || !r.ended || !j.judged(kept.at) || removedBetween(kept.calls, len(calls)) {
				continue
			}
			for _, id := range kept.ids {
				if _, had := shown[id]; !had && !j.unknown[history.IDOf(id)] {
					j.report(report.Loss, "reader_missed", "%s never got %s, which the inbox had for it at %s", name, id, kept.at)
				}
				j.counts.Checked++
			}
		}
	}
}

// Package tally counts the answers to alerts that ask a question.
//
// An answer is ordinary mail, and stays in the inbox for its readers. The tally copies it to a row of the node's tables before it is
// freed, so the count has mail's copies. It also notes the place of each name's latest other message, since any may be a
// call for help. Like the node, it has no clock or I/O.
package tally

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/annex"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

// An orphan is a short reply to a letter that may have been lost with a disk. It is kept in case that was a question, and
// comes back. Its line has its sender and the letter's id, and its text.
var orphans = book(annex.TallyBook("orphans")) // it keeps the name that it had in format 5

// words has a line for each name's latest message that was not the first choice of a question. In place of its text, which
// would outlast the message's erasure, the line has where it came in the node's log. All questions share the book, so it does
// not matter which of the three comes back first after a lost disk: the question, the answer or the later message.
const words book = wordsKey + "/"

const wordsKey = "words"

const (
	orphanBytes   = 1 << 10 // of a sheet, past which the oldest gives way
	longestAnswer = 3 * mail.MaxChoice
)

// ErrBehind says that slow reads have used up the event. The same call in a later one goes on from there.
var ErrBehind = errors.New("the answers are still being counted")

// A Counter belongs to one boot of a node. Its zero value is ready.
type Counter struct {
	term    string
	keys    []string // of the questions for which the orphans have been gone through
	cursor  string   // all answers before it are stored or unsaved
	unsaved sheets   // with lines that the rows may lack
}

// A reply may be an answer.
type reply struct {
	from     identity.Name
	to, text string
	turn     mark.Mark
}

func (c *Counter) note(key page, l line) {
	c.unsaved[key] = parseSheet(c.unsaved[key]).with(l).encode()
}

// enter returns the choice that a reply makes, and whether it is to a question. It must name the letter that went to its own sender.
func (c *Counter) enter(n *node.Node, now time.Duration, questions mail.Questions, r reply) (choice int, asked bool) {
	for i := range questions {
		q := &questions[i]
		if id, err := n.IDOf(now, *q.Offer(r.from)); err != nil || id != r.to {
			continue
		}
		number, who := placeOf(q.Key, r.from)
		if choice = choiceOf(q.Ask, r.text); choice == noChoice {
			c.note(bookOf(q).page(number), line{who: who}) // with no turn, it replaces no answer
		} else {
			c.note(bookOf(q).page(number), line{who, string([]byte{byte(choice)}), r.turn})
		}
		return choice, true
	}
	return noChoice, false
}

// read takes a message of the inbox. A node answers once, so what its people write is never its answer.
func (c *Counter) read(n *node.Node, now time.Duration, questions mail.Questions, m *mail.Message) {
	if n.IsOwnAlert(m.ID) { // it is no word of how the asker is
		return
	}
	r, choice := reply{from: m.From, to: m.ReplyTo, turn: mark.OfEntry(m.Turn)}, noChoice
	if text := bytes.TrimSpace(m.Body); len(text) <= longestAnswer {
		r.text = string(text)
	}
	if m.ReplyTo != "" && m.FromPerson == "" {
		var asked bool
		if choice, asked = c.enter(n, now, questions, r); !asked && n.MayHaveLostAlert(r.to) {
			number, _ := placeOf(r.to, r.from)
			c.note(orphans.page(number), line{string(r.from) + " " + r.to, r.text, r.turn})
		}
	}
	if choice != 0 {
		number, who := placeOf(wordsKey, r.from)
		c.note(words.page(number), line{who, string(mark.OfEntry(m.Entry).Append(nil, mark.Mark{})), r.turn})
	}
}

// adopt enters the orphans of the questions that are new to the counter.
func (c *Counter) adopt(n *node.Node, now time.Duration, questions mail.Questions) error {
	fresh := slices.DeleteFunc(slices.Clone(questions), func(q mail.Alert) bool { return slices.Contains(c.keys, q.Key) })
	all := sheets{}
	if len(fresh) > 0 {
		if err := c.copyBook(n, now, orphans, all); err != nil {
			return err
		}
	}
	for _, p := range slices.Sorted(maps.Keys(all)) {
		for _, l := range parseSheet(all[p]) {
			from, to, _ := strings.Cut(l.who, " ")
			c.enter(n, now, fresh, reply{identity.Name(from), to, l.said, l.turn})
		}
	}
	c.keys = c.keys[:0]
	for i := range questions {
		c.keys = append(c.keys, questions[i].Key)
	}
	return nil
}

// count reads the inbox on. It writes nothing.
func (c *Counter) count(n *node.Node, now time.Duration, questions mail.Questions) error {
	term, err := n.Term(now)
	if err != nil {
		return err
	}
	if term != c.term { // a catch-up may have taken or brought any row
		*c = Counter{term: term, unsaved: sheets{}}
		for _, m := range n.Unnoted() {
			c.read(n, now, questions, &m)
		}
	}
	if err := c.adopt(n, now, questions); err != nil {
		return err
	}
	for {
		messages, next, err := n.Tray(mail.OwnTray).InboxInAnyOrder(now, c.cursor, 256)
		if err != nil {
			return err
		}
		for i := range messages {
			c.read(n, now, questions, &messages[i])
		}
		if c.cursor = next; len(messages) == 0 {
			return nil
		} else if n.Overdue() {
			return ErrBehind
		}
	}
}

// hasRead reports whether the counter has been through all of those entries.
func (c *Counter) hasRead(n *node.Node, now time.Duration, entries []mail.Entry) bool {
	passed, _ := n.Tray(mail.OwnTray).Passed(now, []string{c.cursor}) // none, if that fails
	read := map[mail.Entry]bool{}
	for _, entry := range passed {
		read[entry] = true
	}
	return !slices.ContainsFunc(entries, func(entry mail.Entry) bool { return !read[entry] })
}

// Count stores what the inbox says. It must succeed in the same event as any call that frees entries of the node's own mail.
func (c *Counter) Count(n *node.Node, now time.Duration, freeing []mail.Entry) error {
	questions := n.Questions()
	if len(questions) == 0 && !n.MayLackAlerts() {
		return nil
	}
	// Mail that is not yet read, or not yet shown after a restart, need not keep the rest from being freed.
	err := c.count(n, now, questions)
	if partly := errors.Is(err, maillog.ErrUnsure) || err == ErrBehind; err != nil && !(partly && c.hasRead(n, now, freeing)) {
		return err
	}
	return c.save(n, now, questions)
}

// save writes the unsaved lines, a sheet at a time. A refusal comes at once, if at all.
func (c *Counter) save(n *node.Node, now time.Duration, questions mail.Questions) (refusal error) {
	begun := false
	for _, p := range slices.Sorted(maps.Keys(c.unsaved)) {
		old, found, err := n.Row(now, keyOf(p))
		if err != nil {
			return err
		}
		s, most := sheet{}.with(parseSheet(old.Value)...).with(parseSheet(c.unsaved[p])...), state.MaxReservedValue
		if p.book() == orphans {
			most = orphanBytes
		}
		for len(s.encode()) > most { // in other books that takes over 100,000 names
			s = s[1:]
		}
		if data := s.encode(); !bytes.Equal(old.Value, data) {
			begun = begun || !found
			if n.Commit(now, state.Change{Put: []state.Put{{Key: keyOf(p), Value: data}}, Heir: true}, func(err error) { refusal = err }); refusal != nil {
				return refusal
			}
		}
	}
	if clear(c.unsaved); begun {
		dropUnneeded(n, now, questions)
	}
	return nil
}

// dropUnneeded drops the sheets of alerts that the node has forgotten. They need no tombstones: if one comes back, so may its alert.
// After a loss, an alert that is missing may only be away, unless the node has counted for it since.
func dropUnneeded(n *node.Node, now time.Duration, questions mail.Questions) {
	tables, err := n.State(now)
	if err != nil {
		return
	}
	kept, counted := map[book]bool{orphans: n.MayLackAlerts(), words: true}, map[book]bool{}
	for i := range questions {
		for _, b := range booksOf(&questions[i]) {
			kept[b] = true
		}
	}
	var unneeded []state.Key
	rows, _ := n.Rows(now, keyOf(book(""))) // what is left now goes with a later sheet
	for _, row := range rows {
		if row.At.Term == tables.Head().Term {
			counted[page(row.Name).book()] = true
		}
	}
	for _, row := range rows {
		if p := page(row.Name); !kept[p.book()] && (counted[p.book()] || !n.MayLackAlerts()) {
			unneeded = append(unneeded, keyOf(p))
		}
	}
	for some := range slices.Chunk(unneeded, 40) {
		n.Commit(now, state.Change{Drop: some}, func(error) {})
	}
}

// Package tally counts the answers to alerts that ask a question.
//
// An answer is ordinary mail, and stays in the inbox for its readers. The tally copies it to a pinned note before it is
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
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/node"
)

// An orphan is a short reply to a letter that may have been lost with a disk. It is kept in case that was a question, and
// comes back. Its line has its sender and the letter's id, and its text.
var orphans = bookOf(mail.TallyNotes.Of("orphans"))

// words has a line for each name's latest message that was not the first choice of a question. The line has no text, which
// would outlast the message's erasure. All questions share the book, so it does not matter which of the three comes
// back first after a lost disk: the question, the answer or the later message.
var words = bookOf(mail.TallyNotes.Of(wordsKey))

const wordsKey = "words"

const (
	orphanBytes   = 1 << 10 // of a sheet, past which the oldest gives way
	longestAnswer = 3 * mail.MaxChoice
)

// A Counter belongs to one boot of a node. Its zero value is ready.
type Counter struct {
	term    string
	keys    []string // of the questions for which the orphans have been gone through
	cursor  string   // all answers before it are stored or unsaved
	unsaved sheets   // with lines that the notes may lack
}

// A reply may be an answer.
type reply struct {
	from     identity.Name
	to, text string
	turn     mark.Mark
}

func (c *Counter) note(key mail.NoteKey, l line) {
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
			c.note(book(q)|number, line{who: who}) // with no turn, it replaces no answer
		} else {
			c.note(book(q)|number, line{who, string([]byte{byte(choice)}), r.turn})
		}
		return choice, true
	}
	return noChoice, false
}

// read takes a message of the inbox. A node answers once, so what its people write is never its answer.
func (c *Counter) read(n *node.Node, now time.Duration, questions mail.Questions, m *mail.Message) {
	r, choice := reply{from: m.From, to: m.ReplyTo, turn: mark.OfEntry(m.Turn)}, noChoice
	if text := bytes.TrimSpace(m.Body); len(text) <= longestAnswer {
		r.text = string(text)
	}
	if m.ReplyTo != "" && m.FromPerson == "" {
		var asked bool
		if choice, asked = c.enter(n, now, questions, r); !asked && n.MayHaveLostAlert(r.to) {
			number, _ := placeOf(r.to, r.from)
			c.note(orphans|number, line{string(r.from) + " " + r.to, r.text, r.turn})
		}
	}
	if choice != 0 {
		number, who := placeOf(wordsKey, r.from)
		c.note(words|number, line{who: who, turn: r.turn})
	}
}

// load returns a sheet with its unsaved lines, so it may have several for one name.
func (c *Counter) load(n *node.Node, now time.Duration, key mail.NoteKey) ([]byte, error) {
	data, err := stored(n, now, key)
	return append(slices.Clip(data), c.unsaved[key]...), err
}

// adopt enters the orphans of the questions that are new to the counter.
func (c *Counter) adopt(n *node.Node, now time.Duration, questions mail.Questions) error {
	fresh := slices.DeleteFunc(slices.Clone(questions), func(q mail.Alert) bool { return slices.Contains(c.keys, q.Key) })
	for number := mail.NoteKey(0); number < sheetsOfOne && len(fresh) > 0; number++ {
		data, err := c.load(n, now, orphans|number)
		if err != nil {
			return err
		}
		for _, l := range parseSheet(data) {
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
	if term != c.term { // a catch-up may have taken or brought any note
		*c = Counter{term: term, unsaved: sheets{}}
	}
	if err := c.adopt(n, now, questions); err != nil {
		return err
	}
	for {
		messages, next, err := n.Tray(mail.OwnTray).Inbox(now, c.cursor, 256)
		if err != nil {
			return err
		}
		for i := range messages {
			c.read(n, now, questions, &messages[i])
		}
		if c.cursor = next; len(messages) == 0 {
			return nil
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
	// After a restart the newest mail may not be shown yet, which need not keep the rest from being freed.
	if err := c.count(n, now, questions); err != nil && !(errors.Is(err, maillog.ErrUnsure) && c.hasRead(n, now, freeing)) {
		return err
	}
	var changed []mail.Note
	begun := false
	for _, key := range slices.Sorted(maps.Keys(c.unsaved)) {
		old, err := stored(n, now, key)
		if err != nil {
			return err
		}
		s := sheet{}.with(parseSheet(old)...).with(parseSheet(c.unsaved[key])...)
		for bookOf(key) == orphans && len(s.encode()) > orphanBytes {
			s = s[1:]
		}
		if data := s.encode(); !bytes.Equal(old, data) {
			changed, begun = append(changed, mail.Note{Key: key, Data: data}), begun || len(old) == 0
		}
	}
	var forgotten []mail.NoteKey
	if begun {
		forgotten = unneeded(n, questions)
	}
	var refusal error // which comes at once, if at all
	if len(changed) > 0 {
		n.ChangeNotes(now, forgotten, changed, func(err error) { refusal = err })
	}
	if refusal == nil {
		clear(c.unsaved)
	}
	return refusal
}

// unneeded returns the sheets of alerts that the node has forgotten.
func unneeded(n *node.Node, questions mail.Questions) []mail.NoteKey {
	kept := map[mail.NoteKey]bool{orphans: n.MayLackAlerts(), words: true}
	for i := range questions {
		kept[book(&questions[i])], kept[oldBook(&questions[i])] = true, true
	}
	return slices.DeleteFunc(n.PinnedKeys(mail.TallyNotes), func(key mail.NoteKey) bool { return kept[bookOf(key)] })
}

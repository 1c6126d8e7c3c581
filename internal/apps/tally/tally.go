// Package tally counts the answers to alerts that ask a question.
//
// An answer is ordinary mail, and stays in the inbox for its readers. The tally copies it to a pinned note before it is
// freed, so the count has mail's copies. Like the node, it has no clock or I/O.
package tally

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/node"
)

// An orphan is a short reply to a letter that may have been lost with a disk. It is kept in case that was a question, and
// comes back. Its line has its sender and the letter's id, and its text.
var orphans = bookOf(mail.TallyNotes.Of("orphans"))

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

// withoutCapitals has the small letters that a change of case leaves apart.
var withoutCapitals = strings.NewReplacer("i\u0307", "i", "ß", "ss")

// caseless is the same for a text in any letter case. The language is not known, so that goes for the Turkish i too.
// The tables of x/text's cases are too large for a router.
func caseless(text string) string {
	return withoutCapitals.Replace(strings.ToLower(strings.ToUpper(norm.NFD.String(text))))
}

func choiceOf(q *mail.Alert, text string) int {
	if choice := slices.Index(q.Ask, text); choice >= 0 {
		return choice
	}
	return slices.IndexFunc(q.Ask, func(choice string) bool { return caseless(choice) == caseless(text) })
}

func (c *Counter) note(key mail.NoteKey, l line) {
	c.unsaved[key] = parseSheet(c.unsaved[key]).with(l).encode()
}

// enter reports whether a reply is to a question. It must name the letter that went to its own sender.
func (c *Counter) enter(n *node.Node, now time.Duration, questions mail.Questions, r reply) bool {
	for i := range questions {
		q := &questions[i]
		if id, err := n.IDOf(now, *q.Offer(r.from)); err != nil || id != r.to {
			continue
		}
		if choice := choiceOf(q, r.text); choice >= 0 {
			number, who := placeOf(q.Key, r.from)
			c.note(book(q)|number, line{who, string([]byte{byte(choice)}), r.turn})
		}
		return true
	}
	return false
}

// read takes a message of the inbox. A node answers once, so what its people write does not count.
func (c *Counter) read(n *node.Node, now time.Duration, questions mail.Questions, m *mail.Message) {
	text := bytes.TrimSpace(m.Body)
	if m.ReplyTo == "" || m.FromPerson != "" || len(text) > longestAnswer {
		return
	}
	r := reply{m.From, m.ReplyTo, string(text), mark.OfEntry(m.Turn)}
	if !c.enter(n, now, questions, r) && n.MayHaveLostAlert(r.to) {
		number, _ := placeOf(r.to, r.from)
		c.note(orphans|number, line{string(r.from) + " " + r.to, r.text, r.turn})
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
	for (len(questions) > 0 || n.MayLackAlerts()) && !n.Tray(mail.MarkedTray).Empty() {
		messages, next, err := n.Tray(mail.MarkedTray).Inbox(now, c.cursor, 256)
		if err != nil {
			return err
		}
		for i := range messages {
			c.read(n, now, questions, &messages[i])
		}
		if c.cursor = next; len(messages) == 0 {
			break
		}
	}
	return nil
}

// Count stores the answers that are in the inbox. It must succeed in the same event as any call that frees the node's own mail.
func (c *Counter) Count(n *node.Node, now time.Duration) error {
	if n.Tray(mail.MarkedTray).Empty() {
		return nil
	}
	questions := n.Questions()
	if err := c.count(n, now, questions); err != nil {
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
	kept := map[mail.NoteKey]bool{orphans: n.MayLackAlerts()}
	for i := range questions {
		kept[book(&questions[i])], kept[oldBook(&questions[i])] = true, true
	}
	return slices.DeleteFunc(n.PinnedKeys(mail.TallyNotes), func(key mail.NoteKey) bool { return kept[bookOf(key)] })
}

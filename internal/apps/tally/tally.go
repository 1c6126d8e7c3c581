// Package tally counts the answers to alerts that ask a question.
//
// An answer is ordinary mail, and stays in the inbox for its readers. The tally copies it to a pinned note before it is
// freed, so the count has mail's copies. Like the node, it has no clock or I/O.
package tally

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// A question's answers are spread over notes by a hash of the name, so that a new one rewrites only a few others. A note
// is a sheet of lines, each with more of that hash and the number of a choice.
const (
	sheetsOfOne = 1 << 11
	lineSize    = 7
)

// A Counter belongs to one boot of a node. Its zero value is ready.
type Counter struct {
	cursor string // all answers before it are in notes that have their copies
}

// sheets are notes as they have been read, or are to be written.
type sheets map[mail.NoteKey][]byte

func firstKey(q *mail.Alert) mail.NoteKey { return mail.TallyNotes.Of(q.Key) &^ (sheetsOfOne - 1) }

func placeOf(q *mail.Alert, name identity.Name) (_ mail.NoteKey, hash []byte) {
	sum := sha256.Sum256([]byte(q.Key + " " + string(name)))
	return firstKey(q) | mail.NoteKey(binary.BigEndian.Uint16(sum[lineSize:])%sheetsOfOne), sum[:lineSize-1]
}

// lineOf returns the line that begins with a hash, or nil.
func lineOf(sheet, hash []byte) []byte {
	for line := range slices.Chunk(sheet, lineSize) {
		if len(line) == lineSize && bytes.HasPrefix(line, hash) {
			return line
		}
	}
	return nil
}

// load gives a copy of a sheet, with what any branch of a fork has written.
func (s sheets) load(n *node.Node, now time.Duration, key mail.NoteKey) error {
	if _, loaded := s[key]; loaded {
		return nil
	}
	notes, err := n.PinnedNotes(now, key)
	for i, note := range notes {
		for line := range slices.Chunk(note.Data, lineSize) {
			if i == 0 || lineOf(s[key], line[:len(line)-1]) == nil {
				s[key] = append(s[key], line...)
			}
		}
	}
	return err
}

// enter lets a later answer replace an earlier one. A recovered message may be the earlier.
func (s sheets) enter(n *node.Node, now time.Duration, q *mail.Alert, m *mail.Message) error {
	text := string(bytes.TrimSpace(m.Body))
	choice := slices.Index(q.Ask, text)
	if choice < 0 {
		choice = slices.IndexFunc(q.Ask, func(choice string) bool { return strings.EqualFold(choice, text) })
	}
	if choice < 0 {
		return nil
	}
	key, hash := placeOf(q, m.From)
	err := s.load(n, now, key)
	if line := lineOf(s[key], hash); line == nil {
		s[key] = append(append(s[key], hash...), byte(choice))
	} else if !m.Recovered {
		line[len(hash)] = byte(choice)
	}
	return err
}

// rollCall is the same for an alert and those that ask the rest again, which reply to it.
func rollCall(q *mail.Alert) string {
	if q.ReplyTo != "" && !strings.Contains(q.ReplyTo, ".") { // a message's id has a dot
		return q.ReplyTo
	}
	return q.ID
}

// answered returns the questions for which a message counts. It must name the letter that went to its own sender.
func answered(n *node.Node, now time.Duration, questions []mail.Alert, m *mail.Message) []mail.Alert {
	var calls []string
	for i := range questions {
		if id, err := n.IDOf(now, *questions[i].Offer(m.From)); err == nil && id == m.ReplyTo {
			calls = append(calls, rollCall(&questions[i]))
		}
	}
	return slices.DeleteFunc(slices.Clone(questions), func(q mail.Alert) bool { return !slices.Contains(calls, rollCall(&q)) })
}

// Count notes the answers that are in the inbox. It must succeed in the same event as any call that frees the node's own mail.
func (c *Counter) Count(n *node.Node, now time.Duration) error {
	_, err := c.count(n, now)
	return err
}

func (c *Counter) count(n *node.Node, now time.Duration) (sheets, error) {
	s := sheets{}
	if n.Tray(mail.MarkedTray).Empty() {
		return s, nil
	}
	for questions, cursor := n.Questions(), c.cursor; len(questions) > 0; {
		messages, next, err := n.Tray(mail.MarkedTray).Inbox(now, cursor, 256)
		for i := range messages {
			for _, q := range answered(n, now, questions, &messages[i]) {
				err = cmp.Or(err, s.enter(n, now, &q, &messages[i]))
			}
		}
		if cursor = next; err != nil {
			return nil, err
		} else if len(messages) == 0 {
			c.save(n, now, questions, s, cursor)
			break
		}
	}
	return s, nil
}

// save also drops the sheets of alerts that the node has forgotten.
func (c *Counter) save(n *node.Node, now time.Duration, questions []mail.Alert, s sheets, cursor string) {
	if len(s) == 0 {
		c.cursor = cursor
		return
	}
	var changed []mail.Note
	begun := false
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if old, _ := n.PinnedNotes(now, key); len(old) != 1 || !bytes.Equal(old[0].Data, s[key]) {
			changed, begun = append(changed, mail.Note{Key: key, Data: s[key]}), begun || len(old) == 0
		}
	}
	var forgotten []mail.NoteKey
	if begun {
		asked := map[mail.NoteKey]bool{}
		for i := range questions {
			asked[firstKey(&questions[i])] = true
		}
		forgotten = slices.DeleteFunc(n.PinnedKeys(mail.TallyNotes), func(key mail.NoteKey) bool { return asked[key&^(sheetsOfOne-1)] })
	}
	n.ChangeNotes(now, forgotten, changed, func(err error) {
		if err == nil {
			c.cursor = cursor
		}
	})
}

// Answers are those to one alert, at one moment. Any goroutine may read them. The zero value has none.
type Answers struct {
	question mail.Alert
	sheets   sheets
	others   []mail.Recipients // of the roll call's other alerts
}

// Answers returns those that have come.
func (c *Counter) Answers(n *node.Node, now time.Duration, question mail.Alert) (Answers, error) {
	s, err := c.count(n, now)
	for key, i := firstKey(&question), 0; i < sheetsOfOne && err == nil; i++ {
		err = s.load(n, now, key+mail.NoteKey(i))
	}
	a := Answers{question: question, sheets: s}
	for _, q := range n.Questions() {
		if q.ID != question.ID && rollCall(&q) == rollCall(&question) {
			other, unread := n.Alert(now, q.ID)
			a.others, err = append(a.others, other.Recipients), cmp.Or(err, unread)
		}
	}
	return a, err
}

// A Progress says how far a question has come to one name.
type Progress struct{ Reached, Asking bool }

// With adds one more letter.
func (p Progress) With(state mail.State) Progress {
	return Progress{p.Reached || state == mail.Delivered, p.Asking || state == mail.Unsent || state == mail.Pending}
}

// Elsewhere returns the progress that the roll call's other alerts have made.
func (a Answers) Elsewhere() map[identity.Name]Progress {
	names := map[identity.Name]Progress{}
	for _, recipients := range a.others {
		for r := range recipients {
			names[r.To] = names[r.To].With(r.State)
		}
	}
	return names
}

// Of returns a name's latest choice, or "".
func (a Answers) Of(name identity.Name) string {
	if len(a.sheets) == 0 {
		return ""
	}
	key, hash := placeOf(&a.question, name)
	if line := lineOf(a.sheets[key], hash); line != nil && int(line[len(hash)]) < len(a.question.Ask) {
		return a.question.Ask[line[len(hash)]]
	}
	return ""
}

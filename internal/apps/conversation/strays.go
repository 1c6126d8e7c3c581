package conversation

import (
	"cmp"
	"fmt"
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// Adopt gives the book the messages in the notes of a person whom the node no longer has, as the inbox does with
// what she has not freed. It calls drop with the keys of hers that are then needless.
func (b *Book) Adopt(tray mail.Tray, hers []mail.Note, drop func([]mail.NoteKey) error) error {
	term, err := b.currentTerm()
	if err != nil {
		return err
	}
	for _, notes := range messagesOf(tray, hers, term) {
		var keys []mail.NoteKey
		for _, note := range notes {
			keys = append(keys, note.Key)
		}
		if err := b.adoptOne(notes); err != nil {
			return err
		}
		if err := drop(keys); err != nil {
			return err
		}
	}
	return nil
}

// messagesOf returns the notes of each that she has not erased. A sent one has her name if any other tells it, or else her id.
func messagesOf(tray mail.Tray, hers []mail.Note, term uint64) (messages [][]mail.Note) {
	erasures := readErasures(slices.DeleteFunc(slices.Clone(hers), func(n mail.Note) bool { return !isErasure(n.Key) }))
	name, saidOf := fmt.Sprintf("%x", tray), map[string][]mail.Note{}
	var lines []line
	for _, note := range hers {
		l, ok := lineOf(note)
		if name = cmp.Or(l.Person, name); ok && l.With == "" {
			saidOf[l.ID] = append(saidOf[l.ID], note)
		} else if ok && !erasures.has(l) {
			lines = append(lines, l)
		}
	}
	for _, l := range lines {
		l.Run = uint64(keyOf(fmt.Sprint(tray), fmt.Sprint(l.Run))) | 1 // the book's own erasures span the numbers of her mail
		var said []mail.Note
		if l.Kind == client.EntrySent {
			l.Person, said = name, saidOf[l.ID]
		}
		messages = append(messages, append([]mail.Note{l.asNote(term)}, said...))
	}
	return messages
}

// adoptOne writes only notes, from which the lines are restored.
func (b *Book) adoptOne(notes []mail.Note) error {
	b.noting.Lock()
	defer b.noting.Unlock()
	defer b.grew()
	return b.mailbox.ChangeNotes(nil, notes)
}

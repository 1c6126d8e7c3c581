package conversation

import (
	"fmt"
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// Adopt gives the book the received mail in the notes of a person whom the node no longer has, as the inbox does with
// what she has not freed. It calls drop with the keys of hers that are then needless.
func (b *Book) Adopt(tray mail.Tray, hers []mail.Note, drop func([]mail.NoteKey) error) error {
	erasures := readErasures(slices.DeleteFunc(slices.Clone(hers), func(n mail.Note) bool { return !isErasure(n.Key) }))
	for _, note := range hers {
		l, ok := lineOf(note)
		if !ok || l.Kind != client.EntryReceived || erasures.has(l) {
			continue
		}
		l.Run = uint64(keyOf(fmt.Sprint(tray), fmt.Sprint(l.Run))) | 1 // the book's own erasures span the numbers of her mail
		if err := b.adoptOne(l); err != nil {
			return err
		}
		if err := drop([]mail.NoteKey{note.Key}); err != nil {
			return err
		}
	}
	return nil
}

// adoptOne writes only a note, from which the line is restored.
func (b *Book) adoptOne(l line) error {
	b.noting.Lock()
	defer b.noting.Unlock()
	defer b.grew()
	return b.mailbox.ChangeNotes(nil, []mail.Note{l.asNote()})
}

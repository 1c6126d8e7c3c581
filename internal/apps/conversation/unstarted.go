package conversation

import (
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// enterAsNotes is for an offer that is repeated after a lost disk, before the conversations are started again.
// The start restores its lines with the others.
func (b *Book) enterAsNotes(lines []line) error {
	b.noting.Lock()
	defer b.noting.Unlock()
	add, err := b.planEntering(lines)
	if err != nil || len(add) == 0 {
		return err
	}
	defer b.grew()
	return b.mailbox.ChangeNotes(nil, add)
}

func (b *Book) planEntering(lines []line) (add []mail.Note, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if stopped := file(b.erasedFile).size() != absent; stopped || b.abandoned {
		return nil, nil
	}
	keys, err := b.noteKeys()
	if err != nil {
		return nil, err
	}
	term, err := b.currentTerm()
	if err != nil {
		return nil, err
	}
	for _, l := range lines {
		if key, own := l.noteKey(); own && !slices.Contains(keys, key) {
			if l.Kind == client.EntrySent {
				b.placeSent(&l)
			}
			add = append(add, l.asNote(term))
		}
	}
	return add, nil
}

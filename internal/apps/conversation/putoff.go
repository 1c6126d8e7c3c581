package conversation

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/mail"
)

// An erasure is what makes room, so it goes on even if the mailbox can write nothing at all. Its notes then wait in a file.

const putOffFileName = "conversations.unnoted"

// lateNotes are those notes.
type lateNotes struct {
	notes []mail.Note
	read  bool // from the file
}

func (f file) putOff() string { return filepath.Join(filepath.Dir(string(f)), putOffFileName) }

func (b *Book) readPutOff() error {
	if b.late.read || b.abandoned {
		return nil
	}
	text, err := os.ReadFile(b.file.putOff())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var notes []mail.Note
	json.Unmarshal(text, &notes) // nothing can mend a damaged one
	b.late = lateNotes{append(notes, b.late.notes...), true}
	return nil
}

// putOff also saves the notes of an earlier erasure that could not be, of which this may be the repeat.
func (b *Book) putOff(notes []mail.Note) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.late.notes = append(b.late.notes, notes...); len(b.late.notes) == 0 {
		return nil
	}
	if err := b.readPutOff(); err != nil {
		return err
	}
	text, _ := json.Marshal(b.late.notes)
	return folder.Save(b.file.putOff(), string(text))
}

// notePutOff gives the mailbox the notes that wait. Its error has no kind, so that the next try comes soon.
func (b *Book) notePutOff() error {
	notes, err := b.planPutOff()
	if err == nil && len(notes) == 0 {
		return nil
	} else if err == nil {
		err = b.mailbox.ChangeNotes(nil, notes)
	}
	if err == nil {
		err = b.mailbox.Purge()
	}
	if err != nil {
		return fmt.Errorf("an erasure may have no note: %v", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.late.notes = nil
	return file(b.file.putOff()).remove()
}

// planPutOff gives them new keys, since later erasures may have taken theirs.
func (b *Book) planPutOff() ([]mail.Note, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.readPutOff(); err != nil || len(b.late.notes) == 0 {
		return nil, err
	}
	term, err := b.currentTerm()
	if err != nil {
		return nil, err
	}
	_, err = b.noteKeys()
	notes, first := slices.Clone(b.late.notes), b.erasures.nextKey(term)
	for i := range notes {
		notes[i].Key = notes[i].Key&ofExtents | (first + mail.NoteKey(i))
	}
	return notes, err
}

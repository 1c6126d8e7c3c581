package conversation

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// An erased message can outlive its line: in the inbox, in an old copy of the file, or in the stand-in. So each erasure
// leaves a note with the hashes of the messages that it took. The book enters none of those again, and erases any that it finds.
// A time or a cursor would be shorter, but could take a message that nobody has erased.

const (
	// An erasure's note has a key with this upper half, and counts up in the lower.
	erasureKeys = mail.LastingNotes
	// It lists so many of the newest messages at most, since mail waits behind its copies.
	erasedInNote = 1000
	// The oldest of those notes are dropped past this many bytes, each with about what the log adds to it.
	erasureBytes, erasureOverhead = 32 << 10, 40
)

func isErasure(key mail.NoteKey) bool { return key.Lasting() }

// erasures are what the book has read of those notes.
type erasures struct {
	notes    []mail.Note // by key
	messages map[messageKey]bool
	unswept  bool // the file may have some of them
}

// erasedAs is false for a line that is no message. An id can return with another body, once its key is forgotten.
func (l line) erasedAs() (_ messageKey, message bool) {
	if l.Kind != client.EntrySent && l.Kind != client.EntryReceived {
		return 0, false
	}
	return keyOf(l.With, string(l.Kind)+" "+l.ID+" "+string(l.Body)), true
}

func (e *erasures) has(l line) bool {
	if len(e.messages) == 0 {
		return false
	}
	key, message := l.erasedAs()
	return message && e.messages[key]
}

// filter is like has, for a file's lines in their order. It also knows what is said of an erased message.
func (e *erasures) filter() func(line) bool {
	sent := map[string]bool{}
	return func(l line) bool {
		erased := e.has(l)
		if erased && l.Kind == client.EntrySent {
			sent[l.ID] = true
		}
		return erased || l.With == "" && sent[l.ID]
	}
}

// noteKeys returns the keys of the notes of lines, and reads the erasures if those have changed.
func (b *Book) noteKeys() ([]mail.NoteKey, error) {
	keys, err := b.mailbox.NoteKeys()
	if err != nil {
		return nil, err
	}
	theirs := slices.DeleteFunc(slices.Clone(keys), func(key mail.NoteKey) bool { return !isErasure(key) })
	slices.Sort(theirs)
	if !slices.EqualFunc(theirs, b.erasures.notes, func(key mail.NoteKey, n mail.Note) bool { return key == n.Key }) {
		notes, err := b.readNotes(theirs)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(notes, func(m, n mail.Note) int { return cmp.Compare(m.Key, n.Key) })
		b.erasures = erasures{notes: notes, messages: map[messageKey]bool{}, unswept: true}
		for _, note := range notes {
			for data := note.Data; len(data) >= 8; data = data[8:] {
				b.erasures.messages[messageKey(binary.BigEndian.Uint64(data))] = true
			}
		}
	}
	return slices.DeleteFunc(keys, isErasure), nil
}

// sweep erases from the file what was erased from a later one, also if it is unread here. It tries only once, since each
// try may fill the disk for a moment.
func (b *Book) sweep() {
	if !b.erasures.unswept || len(b.erasures.messages) == 0 {
		return
	}
	b.erasures.unswept = false
	found := false
	b.file.scan(0, func(l line) bool {
		if b.erasures.has(l) {
			if found = true; b.isUnread(l) {
				b.note(readMark(l.With, l.ID))
			}
		}
		return true
	})
	if found {
		b.trouble = b.rewrite(0, b.erasures.filter())
	}
}

// noteErasure comes before the erasure of some lines. A lack of room does not stop that, since erasing makes room.
// It returns the key of the note, if there was anything to note.
func (b *Book) noteErasure(doomed func(line) bool) (noted []mail.NoteKey, _ error) {
	drop, add, err := b.planErasure(doomed)
	if err == nil && len(add) > 0 {
		noted, err = []mail.NoteKey{add[0].Key}, b.mailbox.ChangeNotes(drop, add)
	}
	if errors.Is(err, mail.ErrDiskFull) {
		err = nil
	}
	return noted, err
}

func (b *Book) planErasure(doomed func(line) bool) (drop []mail.NoteKey, add []mail.Note, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, err := b.noteKeys(); err != nil || b.ready() != nil { // a file that cannot be read can still be erased
		return nil, nil, err
	}
	note := mail.Note{Key: erasureKeys}
	b.file.scan(0, func(l line) bool {
		if key, message := l.erasedAs(); message && doomed(l) {
			note.Data = binary.BigEndian.AppendUint64(note.Data, uint64(key))
		}
		return true
	})
	if note.Data = note.Data[max(0, len(note.Data)-8*erasedInNote):]; len(note.Data) == 0 {
		return nil, nil, nil
	}
	size := len(note.Data)
	for _, older := range slices.Backward(b.erasures.notes) {
		note.Key = max(note.Key, older.Key+1)
		if size += len(older.Data) + erasureOverhead; size > erasureBytes {
			drop = append(drop, older.Key)
		}
	}
	return drop, []mail.Note{note}, nil
}

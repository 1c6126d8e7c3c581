package conversation

import (
	"context"
	"errors"
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/mail"
)

// Friends hold a received message for as long as it is in the inbox. So one that the page frees gets a note first.

// freedStep is the bytes of those notes that wait for their copies at once.
const freedStep = 32 << 10

func (k messageKey) note() mail.NoteKey { return mail.NoteKey(^k) }

// hasLine reports whether the file has the line of a note.
func (b *Book) hasLine(key mail.NoteKey) bool { return b.isOwn[key] || b.received[^messageKey(key)] }

// newest returns the lines that are to have notes, oldest first: the newest of what was sent, and in the room that
// is left, the newest of the wanted received ones.
func (b *Book) newest(wanted func(mail.NoteKey) bool) (own, got []ownLine) {
	room, first := b.roomForNotes(), len(b.own)
	forSent := b.most / notesShare
	if b.personal {
		forSent = min(forSent, room.noteBytes)
	}
	var sent, received int64
	for ; first > 0 && sent < forSent && int64(len(b.own)-first) < room.notes; sent += int64(b.own[first].size) {
		first--
	}
	own = b.own[first:]
	forReceived := min(maxShare, b.shelf.budget.memory/4, max(room.noteBytes-sent, room.noteBytes/2)) // they come back through memory
	for _, l := range slices.Backward(b.got) {
		if received >= forReceived || int64(len(got)) >= max(room.notes-int64(len(own)), room.notes/4) {
			break
		}
		if wanted(l.key) {
			got, received = append(got, l), received+int64(l.size)
		}
	}
	slices.Reverse(got)
	b.noted = usage{notes: int64(len(own) + len(got)), noteBytes: sent + received}
	return own, got
}

// noteFreed gives notes to received messages, as far as there is room, and waits for their copies.
func (b *Book) noteFreed(ctx context.Context, freed map[mail.NoteKey]bool) error {
	for len(freed) > 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := b.stepFreed(freed); errors.Is(err, mail.ErrDiskFull) { // freeing is what makes room
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// stepFreed takes the keys that it has dealt with out of the set.
func (b *Book) stepFreed(freed map[mail.NoteKey]bool) error {
	b.noting.Lock()
	defer b.noting.Unlock()
	add, err := b.planFreed(freed)
	if err != nil || len(add) == 0 {
		clear(freed)
		return err
	}
	return b.mailbox.ChangeNotes(nil, add)
}

func (b *Book) planFreed(freed map[mail.NoteKey]bool) (add []mail.Note, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	keys, err := b.noteKeys()
	if err != nil {
		return nil, err
	}
	wanted := maps.Clone(freed)
	for _, key := range keys {
		wanted[key] = true
		delete(freed, key)
	}
	_, got := b.newest(func(key mail.NoteKey) bool { return wanted[key] })
	size := 0
	for _, l := range got {
		if freed[l.key] && size < freedStep {
			note, err := b.noteOf(l)
			if note.Spare = true; err != nil {
				return nil, err
			}
			add, size = append(add, note), size+len(note.Data)
			delete(freed, l.key)
		}
	}
	return add, nil
}

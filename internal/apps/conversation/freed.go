package conversation

import (
	"context"
	"errors"
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/mail"
)

// Friends hold a received message for as long as it is in the inbox. So one that the page frees gets a note first.
// Any other that a page has shown gets one after it has left, and so does one for which there was no room at the time.

// freedStep is the bytes of those notes that wait for their copies at once.
const freedStep = 32 << 10

func (k messageKey) note() mail.NoteKey { return mail.NoteKey(^k) }

// hasLine reports whether the file has the line of a note.
func (b *Book) hasLine(key mail.NoteKey) bool { return b.isOwn[key] || b.received[^messageKey(key)] }

// newest returns the lines that are to have notes, oldest first: the newest of what was sent, and in the room that
// is left, the newest of the freed ones.
func (b *Book) newest() (own, got []ownLine) {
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
		if l.freed {
			got, received = append(got, l), received+int64(l.size)
		}
	}
	slices.Reverse(got)
	b.noted = usage{notes: int64(len(own) + len(got)), noteBytes: sent + received}
	return own, got
}

func (b *Book) markFreed(keys map[mail.NoteKey]bool) {
	for i, l := range b.got {
		b.got[i].freed = l.freed || keys[l.key]
	}
}

// mayBeFreed is true of a line that has been read, and is not known to have left the inbox.
func (b *Book) mayBeFreed(l ownLine) bool { return !l.freed && b.unread[^messageKey(l.key)] == 0 }

// awaitsFreeing reports whether the book has such a line. Nothing tells it when a program frees one.
func (b *Book) awaitsFreeing() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.got, b.mayBeFreed)
}

// findFreed marks the lines that have notes, and the read ones that the inbox no longer has.
// The node's own inbox is freed from its oldest message on, and may be too large to be searched.
func (b *Book) findFreed(noted map[mail.NoteKey]bool) {
	if b.markFreed(noted); !slices.ContainsFunc(b.got, b.mayBeFreed) {
		return
	}
	held, err := b.stillHeld()
	if err != nil { // see awaitsFreeing
		return
	}
	for i, l := range b.got {
		if held[l.key] && !b.personal {
			break
		}
		b.got[i].freed = l.freed || b.mayBeFreed(l) && !held[l.key]
	}
}

// stillHeld returns the keys of the lines that a person's inbox has, or of the first that the node's own has.
func (b *Book) stillHeld() (map[mail.NoteKey]bool, error) {
	held := map[mail.NoteKey]bool{}
	for cursor, limit := b.lineless, 1; b.personal || len(held) == 0; limit = min(2*limit, searchPage) {
		messages, next, err := b.mailbox.Inbox(cursor, limit)
		if err != nil || len(messages) == 0 {
			return held, err
		}
		erased := cursor == b.lineless
		for _, m := range messages {
			l := received(m)
			if key := keyOf(l.With, l.ID); b.received[key] {
				held[key.note()] = true
			}
			erased = erased && b.erasures.has(l)
		}
		if cursor = next; erased {
			b.lineless = next
		}
	}
	return held, nil
}

// noteFreed gives notes to received messages, as far as there is room, and waits for their copies.
func (b *Book) noteFreed(ctx context.Context, freed map[mail.NoteKey]bool) error {
	for len(freed) > 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := b.stepFreed(freed); err != nil {
			b.grew()                              // so that followNotes takes over
			if errors.Is(err, mail.ErrDiskFull) { // freeing is what makes room
				return nil
			}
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
	err = b.mailbox.ChangeNotes(nil, add)
	b.noteRefusal(err)
	return err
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
	b.markFreed(wanted)
	_, got := b.newest()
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

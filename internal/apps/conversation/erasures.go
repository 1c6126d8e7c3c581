package conversation

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// An erased message can outlive its line: in the inbox, in an old copy of the file, or in the stand-in. So each erasure
// leaves a note of what it took. The book enters none of that again, and erases any that it finds.
//
// The note has extents, so its size does not depend on the number of messages. A message that no extent can stand for is
// listed by its hash. A time or a cursor would be simpler, but could take a message that nobody has erased.

const (
	// An erasure's note has a key with this upper half, and counts up in the lower.
	erasureKeys = mail.LastingNotes
	// ofExtents is set in the key of a note that has extents, and no hashes.
	ofExtents = 1 << 31
	// One note has so many of either at most.
	erasedInNote = 1000
)

func isErasure(key mail.NoteKey) bool { return key.Lasting() }

// erasures are what the book has read of those notes.
type erasures struct {
	notes    []mail.Note // by key
	messages map[messageKey]bool
	extents  extents
	unswept  bool // the file may have some of them
}

// erasedAs is false for a line that is no message. An id can return with another body, once its key is forgotten.
func (l line) erasedAs() (_ messageKey, message bool) {
	if l.Kind != client.EntrySent && l.Kind != client.EntryReceived {
		return 0, false
	}
	return keyOf(l.With, string(l.Kind)+" "+l.ID+" "+string(l.Body)), true
}

func readErasures(notes []mail.Note) erasures {
	e := erasures{notes: notes, messages: map[messageKey]bool{}, unswept: true}
	var all []extent
	for _, note := range notes {
		if note.Key&ofExtents != 0 {
			all = append(all, parseExtents(note.Data)...)
			continue
		}
		for data := note.Data; len(data) >= 8; data = data[8:] {
			e.messages[messageKey(binary.BigEndian.Uint64(data))] = true
		}
	}
	e.extents = gather(all)
	return e
}

// nextKey returns the first of many free keys. It counts from a term's random bits, since a friend that was given up may
// have notes of earlier terms.
func (e *erasures) nextKey(term uint64) mail.NoteKey {
	const free = 1 << 16
	var taken []mail.NoteKey
	for _, note := range e.notes {
		taken = append(taken, note.Key&^ofExtents)
	}
	slices.Sort(taken)
	key := erasureKeys + mail.NoteKey(term%(1<<24))<<6
	for _, other := range taken {
		if other < key+free {
			key = max(key, other+1)
		}
	}
	return key
}

func (e *erasures) has(l line) bool {
	if e.tookUnseen(l) || l.Run != 0 && e.extents.cover(extent{strandOf(l.Run, l.With), span{l.Number, l.Number}}) {
		return true
	}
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
		b.erasures = readErasures(notes)
	}
	return slices.DeleteFunc(keys, isErasure), nil
}

// noteErasure comes before the erasure of some lines. A lack of room does not stop that, since erasing makes room.
// It returns the keys of its notes, and of older ones that those make needless. It also returns the notes if they had no room.
func (b *Book) noteErasure(with string, doomed func(line) bool) (noted, outdated []mail.NoteKey, refused []mail.Note, _ error) {
	add, outdated, err := b.planErasure(with, doomed)
	if err != nil || len(add) == 0 {
		return nil, nil, nil, err
	}
	for _, note := range add {
		noted = append(noted, note.Key)
	}
	if err = b.mailbox.ChangeNotes(nil, add); errors.Is(err, mail.ErrDiskFull) {
		return noted, nil, add, nil
	}
	return noted, outdated, nil, err
}

func (b *Book) planErasure(with string, doomed func(line) bool) (add []mail.Note, outdated []mail.NoteKey, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, err := b.noteKeys(); err != nil || b.ready() != nil { // a file that cannot be read can still be erased
		return nil, nil, err
	}
	term, err := b.currentTerm()
	if err != nil {
		return nil, nil, err
	}
	list, hashes := b.describeErasure(with, doomed)
	list = slices.DeleteFunc(append(list, termsBefore(term, with)...), b.erasures.extents.cover)
	key, fresh := b.erasures.nextKey(term), gather(list)
	for _, older := range b.erasures.notes {
		if older.Key&ofExtents != 0 && len(slices.DeleteFunc(parseExtents(older.Data), fresh.cover)) == 0 {
			outdated = append(outdated, older.Key)
		}
	}
	return append(notesOf(key|ofExtents, list, extent.append), notesOf(key, hashes, messageKey.append)...), outdated, nil
}

func (k messageKey) append(data []byte) []byte { return binary.BigEndian.AppendUint64(data, uint64(k)) }

func notesOf[T any](firstKey mail.NoteKey, all []T, appendOne func(T, []byte) []byte) (notes []mail.Note) {
	for some := range slices.Chunk(all, erasedInNote) {
		note := mail.Note{Key: firstKey + mail.NoteKey(len(notes))}
		for _, one := range some {
			note.Data = appendOne(one, note.Data)
		}
		notes = append(notes, note)
	}
	return notes
}

// describeErasure returns all that the file has had of each run, less the messages that stay, and the hashes of doomed
// ones that have no place. A file that may lack an unread message, which damage took, can only give hashes.
func (b *Book) describeErasure(with string, doomed func(line) bool) (list []extent, _ []messageKey) {
	var all, placeless []messageKey
	whole, touched, staying := b.atEnd && len(b.lost) == 0, map[uint64]bool{}, map[uint64][]uint64{}
	err := b.file.scan(0, func(l line) bool {
		whole = whole && !l.damaged
		switch key, message := l.erasedAs(); {
		case !message || with != "" && l.With != with:
		case !doomed(l):
			staying[l.Run] = append(staying[l.Run], l.Number)
		case l.Run == 0 || l.Apart:
			all, placeless = append(all, key), append(placeless, key)
		default:
			all, touched[l.Run] = append(all, key), true
		}
		return true
	})
	if err != nil || !whole {
		return nil, all
	}
	for _, run := range slices.Sorted(maps.Keys(b.spans)) {
		if with == "" || touched[run] {
			for _, part := range b.spans[run].without(staying[run]) {
				list = append(list, extent{strandOf(run, with), part})
			}
		}
	}
	return list, placeless
}

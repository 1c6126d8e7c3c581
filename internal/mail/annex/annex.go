// Package annex keeps notes that are not mail in a node's log, so that they too have copies at its friends.
// The page's conversations use it for what was sent. Mail comes first: a note is refused where room is short.
package annex

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A trim takes the oldest records first, so a note has left the log before the record that dropped it does.
const (
	kindNote    = 6*maillog.FirstKind + iota // its key 8, and its data
	kindDropped                              // the keys of earlier notes, 8 each
)

const (
	keysInRecord = 1024
	// The notes take at most this part of the room that is left, here and at some friend.
	roomShare = 16
)

type note struct {
	mark mark.Mark
	home maillog.Home
	size int
}

// An Annex exists while its log is open.
type Annex struct {
	log     *maillog.Log
	notes   map[mail.NoteKey]note
	dropped map[mail.NoteKey]mark.Mark // until it is open
	live    int
	last    mark.Mark // its latest record of this opening
	calls   maillog.Calls
}

// New returns an annex that is then given each record of the log, and opened.
func New(log *maillog.Log) *Annex {
	a := &Annex{log: log, notes: map[mail.NoteKey]note{}, dropped: map[mail.NoteKey]mark.Mark{}}
	log.Use(a)
	return a
}

// Replay ignores the records of other users.
func (a *Annex) Replay(record maillog.Record) {
	switch r := wire.NewReader(record.Data[1:]); record.Data[0] {
	case kindNote:
		if key := mail.NoteKey(r.Uint64()); r.Err() == nil && !a.log.Key(record.Mark).Less(a.log.Key(a.notes[key].mark)) {
			a.add(key, record)
		}
	case kindDropped:
		for r.Len() >= 8 {
			key := mail.NoteKey(r.Uint64())
			a.dropped[key] = mark.Max(a.dropped[key], a.log.Key(record.Mark))
		}
	}
}

// Open follows the last Replay.
func (a *Annex) Open() {
	for key, at := range a.dropped {
		if a.log.Key(a.notes[key].mark).Less(at) {
			a.remove(key)
		}
	}
	a.dropped = nil
}

func (a *Annex) add(key mail.NoteKey, record maillog.Record) {
	a.remove(key)
	n := note{record.Mark, record.Home, len(record.Data) + maillog.RecordOverhead}
	a.notes[key], a.live = n, a.live+n.size
}

func (a *Annex) remove(key mail.NoteKey) {
	a.live -= a.notes[key].size
	delete(a.notes, key)
}

// Live implements [maillog.User].
func (a *Annex) Live() int { return a.live }

// Carry implements [maillog.User].
func (a *Annex) Carry(record maillog.Record) []byte {
	if record.Data[0] != kindNote {
		return nil
	}
	key := mail.NoteKey(wire.NewReader(record.Data[1:]).Uint64())
	if a.notes[key].mark != record.Mark {
		return nil
	}
	a.add(key, record)
	return record.Data
}

// Keys returns those of all notes, in no order.
func (a *Annex) Keys() []mail.NoteKey { return slices.Collect(maps.Keys(a.notes)) }

// Read returns those of the notes that it has and can read, oldest first.
func (a *Annex) Read(keys []mail.NoteKey) (notes []mail.Note) {
	for _, key := range keys {
		if n, has := a.notes[key]; has {
			if data := a.log.Read(n.home, n.mark); len(data) >= 1+8 {
				notes = append(notes, mail.Note{Key: key, Data: slices.Clone(data[1+8:])})
			}
		}
	}
	slices.SortFunc(notes, func(m, n mail.Note) int {
		return cmp.Or(a.log.Key(a.notes[m.Key].mark).Compare(a.log.Key(a.notes[n.Key].mark)), cmp.Compare(m.Key, n.Key))
	})
	return notes
}

// Change drops some notes and adds others. It calls done once, when that has its copies. Without room for the new
// ones it still drops the others.
func (a *Annex) Change(now time.Duration, drop []mail.NoteKey, add []mail.Note, done func(error)) {
	drop = slices.DeleteFunc(slices.Clone(drop), func(key mail.NoteKey) bool { _, has := a.notes[key]; return !has })
	if len(drop) > 0 && !a.log.Room(maillog.Last, 8*len(drop)) {
		done(mail.ErrDiskFull)
		return
	}
	for keys := range slices.Chunk(drop, keysInRecord) {
		data, homes := []byte{kindDropped}, []maillog.Home(nil)
		for _, key := range keys {
			data, homes = binary.BigEndian.AppendUint64(data, uint64(key)), append(homes, a.notes[key].home)
			a.remove(key)
		}
		a.last = a.log.AppendEnd(now, data, homes...).Mark
	}
	for _, n := range add {
		if wanted := roomShare * (a.live + len(n.Data)); !a.log.Room(maillog.Ordinary, wanted+mail.MaxBody) || !a.log.RoomAtAFriend(wanted) {
			done(mail.ErrDiskFull)
			return
		}
		record := a.log.Append(now, append(binary.BigEndian.AppendUint64([]byte{kindNote}, uint64(n.Key)), n.Data...))
		a.add(n.Key, record)
		a.last = record.Mark
	}
	if a.last.None() {
		done(nil)
	} else {
		a.calls.Await(a.log, a.last, done) // also for a repeat of a call that was cut off
	}
}

// Advance ends the calls that need wait no longer.
func (a *Annex) Advance() { a.calls.Answer(a.log) }

// Close ends all calls.
func (a *Annex) Close() { a.calls.Abandon() }

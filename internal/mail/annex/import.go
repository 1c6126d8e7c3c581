package annex

import (
	"strconv"
	"strings"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/state"
)

// Formats 4 and 5 kept in notes what is now in tables. A friend can bring such a note at any time, so they are handed over at
// each opening. That writes nothing, and so works on a disk that takes no writes.

// The rows of [state.ReaderUpgrade].
const (
	// AllReadersStored says that the default reader has a row wherever it is a reader.
	AllReadersStored = "all stored"
	// OnlyPeopleFreed is format 4's word that none of the node's own mail has been freed.
	OnlyPeopleFreed = "only people"
)

// A row is what a note stands for.
type row struct {
	owner mail.Tray
	table state.TableID
	name  string
	value []byte
}

// HandOver follows Open. It gives the store those notes, which is then the user that keeps their records.
func (a *Annex) HandOver(to *state.Store) {
	a.handOver(to, mail.ReaderNotes, readerRow)
}

func (a *Annex) handOver(to *state.Store, class mail.NoteKey, convert func(mail.Note) row) {
	for _, key := range a.PinnedKeys(class) {
		notes, ok := a.Pinned(key)
		if !ok {
			to.Fail()
			return
		}
		for i, p := range a.notes[key] {
			r := convert(notes[i])
			to.Inherit(p.mark, p.home, r.owner, r.table, r.name, r.value)
		}
		a.remove(key)
	}
}

// readerRow takes "NAME CURSOR", where a person's NAME begins with her tray in hexadecimal and a slash.
func readerRow(note mail.Note) row {
	name, cursor, _ := strings.Cut(string(note.Data), " ")
	switch name {
	case "//":
		return row{table: state.ReaderUpgrade, name: AllReadersStored}
	case "/":
		return row{table: state.ReaderUpgrade, name: OnlyPeopleFreed}
	}
	r := row{table: state.Readers, name: name, value: []byte(cursor)}
	if hex, hers, personal := strings.Cut(name, "/"); personal {
		tray, _ := strconv.ParseUint(hex, 16, 64)
		r.owner, r.name = mail.Tray(tray), hers
	}
	return r
}

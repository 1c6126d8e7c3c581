package annex

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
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
	a.handOver(to, mail.PeopleNotes, personRow)
	a.handOver(to, mail.TallyNotes, sheetRow)
	a.handOver(to, mail.RevokedNotes, passesRow)
	a.handOver(to, mail.InvitationNotes, invitationRow)
}

func (a *Annex) handOver(to *state.Store, class mail.NoteKey, convert func(mail.Note) row) {
	for _, key := range slices.Sorted(maps.Keys(a.notes)) {
		if key.Class() != class {
			continue
		}
		for _, p := range a.notes[key] { // after a fork there are several
			data, ok := a.read(p)
			if !ok {
				to.Fail()
				return
			}
			r := convert(mail.Note{Key: key, Data: data})
			to.Inherit(p.mark, p.home, r.owner, r.table, r.name, r.value)
		}
		a.remove(key)
	}
}

// HandOverOld gives a half-open store the person whom a record from before the loss names, if any, so that she can be renewed.
// Such a note was only ever replaced, never dropped.
func HandOverOld(record maillog.Record, to *state.Store) {
	if p, data, ok := parsePiece(record); ok && p.key.Class() == mail.PeopleNotes {
		r := personRow(mail.Note{Key: p.key, Data: data})
		to.InheritOld(record, r.owner, r.table, r.name, r.value)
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

// personRow takes a tray, a time and a name, which ends at a zero byte if more follows. The row's value is the same.
func personRow(note mail.Note) row {
	r := wire.NewReader(note.Data)
	r.Uint64()
	wire.Millis(r)
	name, _, _ := bytes.Cut(r.Rest(), []byte{0})
	return row{table: state.People, name: string(name), value: note.Data}
}

// sheetsInBook is the number of notes over which the answers to one question were spread.
const sheetsInBook = 1 << 11

// TallyBook returns the start of the names of the rows that stand for a book of notes, which had only the hash of a text.
// Two bytes for the sheet's number follow.
func TallyBook(text string) string { return bookName(mail.TallyNotes.Of(text)) }

func bookName(key mail.NoteKey) string {
	return "#" + strconv.FormatUint(uint64(uint32(key)/sheetsInBook), 16) + "/"
}

func sheetRow(note mail.Note) row {
	name := binary.BigEndian.AppendUint16([]byte(bookName(note.Key)), uint16(note.Key%sheetsInBook))
	return row{table: state.Tallies, name: string(name), value: note.Data}
}

// passesRow takes a count for each of some passes. The row has a line for each, with no place.
func passesRow(note mail.Note) row {
	r := row{table: state.Passes, name: fmt.Sprintf("#%x", uint32(note.Key))}
	for data := wire.NewReader(note.Data); data.Len() >= 12; {
		r.value = fmt.Appendf(r.value, "%x %d ?\n", data.Uint64(), data.Uint32())
	}
	return r
}

// invitationRow takes JSON with a name. The row's value is the same.
func invitationRow(note mail.Note) row {
	var of struct{ Name string }
	json.Unmarshal(note.Data, &of) // no porter reads a row that has no name
	return row{table: state.Invitations, name: of.Name[:min(len(of.Name), state.MaxName)], value: note.Data}
}

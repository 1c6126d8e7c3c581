package tally

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// A question's answers are spread over a book of notes by a hash of the name, so that a new one rewrites only a few others.
const (
	sheetsOfOne = 1 << 11
	hashSize    = 6
	longestText = 255
)

// A line is one name's latest answer.
type line struct {
	who  string    // more of that hash
	said string    // a byte for the number of the choice, or none for a reply that made no choice
	turn mark.Mark // the answer's place in its sender's mail
}

// A sheet is the lines of one note.
type sheet []line

// with keeps each name's latest line. So answers may be entered in any order, and any number of times.
func (s sheet) with(lines ...line) sheet {
	for _, l := range lines {
		if i := slices.IndexFunc(s, func(had line) bool { return had.who == l.who }); i < 0 {
			s = append(s, l)
		} else if s[i].turn.Less(l.turn) {
			s[i] = l
		}
	}
	return s
}

func (s sheet) encode() (b []byte) {
	for _, l := range s {
		b = l.turn.Append(wire.AppendBytes(wire.AppendBytes(b, l.who), l.said), mark.Mark{})
	}
	return b
}

func parseSheet(data []byte) (s sheet) {
	for r := wire.NewReader(data); r.Len() > 0 && r.Err() == nil; {
		if l := (line{string(r.Bytes(longestText)), string(r.Bytes(longestText)), mark.Read(r, mark.Mark{})}); r.Err() == nil {
			s = append(s, l)
		}
	}
	return s
}

// parseOldSheet is for formats before 5, whose lines have no turn.
func parseOldSheet(data []byte) (s sheet) {
	for ; len(data) > hashSize; data = data[hashSize+1:] {
		s = append(s, line{who: string(data[:hashSize]), said: string(data[hashSize : hashSize+1])})
	}
	return s
}

// bookOf is the first key of the book that has a sheet.
func bookOf(key mail.NoteKey) mail.NoteKey { return key &^ (sheetsOfOne - 1) }

func book(q *mail.Alert) mail.NoteKey    { return bookOf(mail.TallyNotes.Of("turns " + q.Key)) }
func oldBook(q *mail.Alert) mail.NoteKey { return bookOf(mail.TallyNotes.Of(q.Key)) }

// placeOf returns the number of a name's sheet in a book, and what its line calls it.
func placeOf(key string, name identity.Name) (_ mail.NoteKey, who string) {
	sum := sha256.Sum256([]byte(key + " " + string(name)))
	return mail.NoteKey(binary.BigEndian.Uint16(sum[hashSize+1:]) % sheetsOfOne), string(sum[:hashSize])
}

// sheets are the data of notes. Data is replaced, and never changed.
type sheets map[mail.NoteKey][]byte

// stored joins a note's rival writings, the newest first.
func stored(n *node.Node, now time.Duration, key mail.NoteKey) (data []byte, _ error) {
	notes, err := n.PinnedNotes(now, key)
	if len(notes) == 1 {
		return notes[0].Data, err
	}
	for _, note := range notes {
		data = append(data, note.Data...)
	}
	return data, err
}

package tally

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/annex"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

// A question's answers are spread over a book of rows by a hash of the name, so that a new one rewrites only a few others.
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

// A sheet is the lines of one row.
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

// A book is the start of the names of its sheets' rows.
type book string

func bookOf(q *mail.Alert) book { return book(q.Key + "/") }

// booksOf adds those of format 5 and of the formats before it, which are still read.
func booksOf(q *mail.Alert) [3]book {
	return [...]book{bookOf(q), book(annex.TallyBook("turns " + q.Key)), book(annex.TallyBook(q.Key))}
}

// A page is the name of a sheet's row.
type page string

func (b book) page(number uint16) page { return page(binary.BigEndian.AppendUint16([]byte(b), number)) }

func (p page) book() book { return book(p[:len(p)-2]) }

// placeOf returns the number of a name's sheet in a book, and what its line calls it.
func placeOf(key string, name identity.Name) (_ uint16, who string) {
	sum := sha256.Sum256([]byte(key + " " + string(name)))
	return binary.BigEndian.Uint16(sum[hashSize+1:]) % sheetsOfOne, string(sum[:hashSize])
}

// sheets are the values of rows. A value is replaced, and never changed.
type sheets map[page][]byte

// The number of rows is bounded by that of the alerts which a node remembers. Lines may come in any order, so two values
// are joined by putting them end to end.
var table = &state.Table{
	ID: state.Tallies, Class: state.Reserved, Merge: func(older, newer []byte) []byte { return slices.Concat(older, newer) },
	Quota: state.Quota{Rows: math.MaxInt, Bytes: math.MaxInt, Tombstones: 1},
}

func keyOf[T book | page](name T) state.Key { return state.Key{Table: table, Name: string(name)} }

// copyBook adds a book's sheets with their unsaved lines, so each may have several for one name.
func (c *Counter) copyBook(n *node.Node, now time.Duration, b book, to sheets) error {
	rows, err := n.Rows(now, keyOf(b))
	for _, row := range rows {
		to[page(row.Name)] = row.Value
	}
	for p, lines := range c.unsaved {
		if p.book() == b {
			to[p] = slices.Concat(to[p], lines)
		}
	}
	return err
}

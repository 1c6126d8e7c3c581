// Package mark names the records of a node's log.
package mark

import (
	"cmp"
	"encoding/binary"

	"harborline.example/voltmesh/internal/wire"
)

// A Term is the stretch of a log between two catch-ups. It is a count above some random bits, so later terms are
// higher. The first term is 0.
type Term uint64

const termRandomBits = 24

// Next returns a term with a higher count, which is also at least that count apart from the top bits that it keeps.
func (t Term) Next(atLeast, random uint64) Term {
	top := t &^ (afterLoss - 1)
	return Term(max(uint64(t)>>termRandomBits+1, uint64(top)>>termRandomBits+atLeast)<<termRandomBits | random&(1<<termRandomBits-1))
}

// ReadTerm reads a term that was appended as a varint. It leaves room for later ones.
func ReadTerm(r *wire.Reader) Term {
	t := r.Uvarint()
	if t >= 1<<62 {
		r.Fail()
		return 0
	}
	return Term(t)
}

// Append encodes the term.
func (t Term) Append(b []byte) []byte { return binary.AppendUvarint(b, uint64(t)) }

// MaxPlace is above every place, and above every place in a key (see package maillog).
const MaxPlace = 1 << 48

// A Mark names one record. Places count from 1 in each term. The boot is random and never 0, so a node that starts on
// an old disk does not use a mark twice. The zero Mark stands for none, and is below all others.
type Mark struct {
	Term  Term
	Place uint64
	Boot  uint32
}

// MaxSize is the length of the longest encoded Mark.
const MaxSize = 8 + 9 + 4

// Compare orders marks by term, place and boot.
func (m Mark) Compare(o Mark) int {
	return cmp.Or(cmp.Compare(m.Term, o.Term), cmp.Compare(m.Place, o.Place), cmp.Compare(m.Boot, o.Boot))
}

// Less reports whether m comes before o.
func (m Mark) Less(o Mark) bool { return m.Compare(o) < 0 }

// None reports whether m is the zero Mark.
func (m Mark) None() bool { return m == Mark{} }

// Min returns the earlier mark.
func Min(a, b Mark) Mark {
	if b.Less(a) {
		return b
	}
	return a
}

// Max returns the higher mark.
func Max(a, b Mark) Mark {
	if a.Less(b) {
		return b
	}
	return a
}

// Append encodes the mark. That takes a byte or two if near is of the same boot.
func (m Mark) Append(b []byte, near Mark) []byte {
	switch {
	case m.None():
		return append(b, 0)
	case m.Term == near.Term && m.Boot == near.Boot:
		return binary.AppendVarint(b, -int64(zigzag(int64(m.Place-near.Place)))-1)
	}
	return binary.BigEndian.AppendUint32(m.Term.Append(binary.AppendVarint(b, int64(m.Place)+1)), m.Boot)
}

func zigzag(v int64) uint64 { return uint64(v<<1 ^ v>>63) }

// Read decodes what Append wrote with the same near.
func Read(r *wire.Reader, near Mark) (m Mark) {
	code := r.Uvarint()
	switch rest := code >> 1; {
	case code == 0:
	case code&1 == 1:
		m = near
		m.Place += rest>>1 ^ -(rest & 1)
	default:
		m = Mark{Place: rest - 1, Term: ReadTerm(r), Boot: r.Uint32()}
	}
	if m.Place >= MaxPlace {
		r.Fail()
		return Mark{}
	}
	return m
}

// A Ticket is a mark under its node's MAC. Whoever shows one proves that the node once made that mark.
type Ticket struct {
	Mark
	MAC uint32
}

// Append encodes the ticket.
func (t Ticket) Append(b []byte, near Mark) []byte {
	b = t.Mark.Append(b, near)
	if t.None() {
		return b
	}
	return binary.BigEndian.AppendUint32(b, t.MAC)
}

// ReadTicket decodes a ticket.
func ReadTicket(r *wire.Reader, near Mark) Ticket {
	t := Ticket{Mark: Read(r, near)}
	if !t.None() {
		t.MAC = r.Uint32()
	}
	return t
}

// Next is the lowest mark with a higher place.
func (m Mark) Next() Mark { return Mark{Term: m.Term, Place: m.Place + 1} }

package courier

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A datagram's first byte.
const (
	kindOffer = 0x70 + iota // will you take this parcel, and how much of it have you?
	kindPiece
	kindReply
)

const (
	pieceSize  = 768
	maxPouch   = letter.MaxPouch + post.WrapOverhead
	maxReceipt = (2+letter.PouchLetters)*2*letter.MaxReport + post.WrapOverhead
	maxPieces  = (maxPouch + pieceSize - 1) / pieceSize
)

// Owns reports whether a datagram is for this package.
func Owns(datagram []byte) bool {
	return len(datagram) > 0 && kindOffer <= datagram[0] && datagram[0] <= kindReply
}

// A slot has one parcel at a courier. A later one says all that an earlier one did, and takes its place.
type slot struct {
	from, to identity.Name
	receipt  bool
	via      identity.Name // the courier that has handed the pouch on, and gets its receipt, if any
}

// client is the node that gave the pouch, and gets its receipt. Both take its share.
func (s slot) client() identity.Name {
	if s.receipt {
		return cmp.Or(s.via, s.to)
	}
	return cmp.Or(s.via, s.from)
}

// opposite is the slot of a pouch's receipt, or of a receipt's pouch.
func (s slot) opposite() slot { return slot{s.to, s.from, !s.receipt, s.via} }

func (s slot) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBool(wire.AppendBytes(wire.AppendBytes(b, s.from), s.to), s.receipt), s.via)
}

func readSlot(r *wire.Reader) slot {
	s := slot{from: identity.ReadName(r), to: identity.ReadName(r), receipt: r.Bool()}
	if !r.Skip(0) {
		s.via = identity.ReadName(r)
	}
	return s
}

// A label is all that a courier learns of a parcel.
type label struct {
	slot
	version mark.Mark // how far its maker's log had come
	size    int       // 0 empties the slot
	pouch   uint64    // a pouch's fingerprint. A receipt has that of one which need not come again, or 0.
}

func fingerprint(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

func (l *label) pieces() int { return (l.size + pieceSize - 1) / pieceSize }

func pieceOf(data []byte, index int) []byte {
	return data[min(len(data), index*pieceSize):min(len(data), (index+1)*pieceSize)]
}

func (l *label) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.AppendUvarint(l.version.Append(l.slot.append(b), mark.Mark{}), uint64(l.size)), l.pouch)
}

func readLabel(r *wire.Reader) label {
	l := label{readSlot(r), mark.Read(r, mark.Mark{}), r.Int(maxPouch), r.Uint64()}
	if l.receipt && l.size > maxReceipt {
		r.Fail()
	}
	return l
}

// A status is what the taker of a parcel replies.
type status byte

const (
	goOn     status = iota
	accepted        // and synced, if it is to be kept
	notNow
	never
)

// A word is what a taker adds to its status. It is zero from v0.5.
type word struct {
	past mark.Term // never 0, and another once a lost disk may have taken some of its records
	owes bool      // see shelf.owes
	room int       // the largest size that it would take in place of a parcel that it declines
}

// A message is one datagram of a transfer. What follows an offer or a reply is skipped.
type message struct {
	kind   byte
	serial uint32 // of the transfer
	probe  byte   // counts its offers, from 1. A reply repeats that, and has 0 for a piece.

	label label
	age   time.Duration // since the parcel was sealed; a piece has it too
	hops  int           // that it has taken so far
	rest  bool          // the pouch has only letters that the taker had until it was withdrawn

	index int // of a piece; in a reply, of the first that is missing
	piece []byte

	status    status
	congested bool
	word      word
}

func (m *message) encode() []byte {
	b := binary.BigEndian.AppendUint32([]byte{m.kind}, m.serial)
	switch m.kind {
	case kindOffer:
		if b = binary.AppendUvarint(wire.AppendMillis(m.label.append(append(b, m.probe)), m.age), uint64(m.hops)); m.rest {
			b = append(b, 1)
		}
		return b
	case kindPiece:
		return append(wire.AppendMillis(binary.AppendUvarint(b, uint64(m.index)), m.age), m.piece...)
	}
	if b = wire.AppendBool(binary.AppendUvarint(append(b, m.probe, byte(m.status)), uint64(m.index)), m.congested); m.word != (word{}) {
		b = binary.AppendUvarint(wire.AppendBool(m.word.past.Append(append(b, 1)), m.word.owes), uint64(m.word.room))
	}
	return b
}

func parseMessage(datagram []byte) (message, error) {
	r := wire.NewReader(datagram)
	m := message{kind: r.Byte(), serial: r.Uint32()}
	switch m.kind {
	case kindOffer:
		m.probe, m.label, m.age, m.hops, m.rest = r.Byte(), readLabel(r), wire.Millis(r), r.Int(relay.HopLimit), r.Skip(1)
	case kindPiece:
		m.index, m.age, m.piece = r.Int(maxPieces-1), wire.Millis(r), r.Rest()
	case kindReply:
		m.probe, m.status, m.index, m.congested = r.Byte(), status(r.Int(int(never))), r.Int(maxPieces), r.Bool()
		if r.Skip(1) {
			m.word = word{mark.ReadTerm(r), r.Bool(), r.Int(maxPouch)}
		}
	default:
		r.Fail()
	}
	return m, r.Err()
}

package letter

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A pouch has at most so many letters, and so many bytes of their contents.
const (
	PouchLetters = 256
	PouchBytes   = 4 * MaxContent
	// MaxPouch is more than the encoding of any.
	MaxPouch = PouchBytes + (1+PouchLetters)*PouchOverhead
	// PouchOverhead is more than its head takes, or a letter besides its content.
	PouchOverhead = 192
)

// A Pouch is all that a sender would ask of one destination, for a courier to bring. Its head is that of a [Request].
type Pouch struct {
	Era     mark.Term // in which Heard was heard
	Oldest  mark.Mark
	Heard   mark.Ticket
	Others  []mark.Mark // letters that are not enclosed, and may have been taken since
	Letters []Enclosed  // those that later ones wait for are in order

	Blind     mark.Term     // the destination's last blind catch-up, if a receipt has asked for that
	TimeOfDay time.Duration // its sender's as it was sealed, or 0
}

// Enclosed is an item whose Piece is the letter's whole content. It has no Previous, as that depends on when it comes.
// Left is the time until its deadline, however long. It is 0 only if no later letter waits for this one.
type Enclosed struct {
	Item
	Era mark.Term
}

// Grace is how long past its deadline a carried letter with that much time left can be taken, as clocks run at different rates.
func Grace(left time.Duration) time.Duration { return left / 49 }

// Append encodes the pouch.
func (p *Pouch) Append(b []byte) []byte {
	b = p.Heard.Append(p.Oldest.Append(p.Era.Append(b), mark.Mark{}), p.Oldest)
	b = binary.AppendUvarint(b, uint64(len(p.Others)))
	for _, number := range p.Others {
		b = number.Append(b, p.Oldest)
	}
	b = binary.AppendUvarint(b, uint64(len(p.Letters)))
	for i := range p.Letters {
		b = p.Letters[i].append(b, p.Oldest)
	}
	return wire.AppendMillis(p.Blind.Append(b), p.TimeOfDay)
}

func (e *Enclosed) append(b []byte, near mark.Mark) []byte {
	head := len(b)
	b = e.Era.Append(e.Tag.Append(e.Number.Append(append(b, byte(e.Ask)<<1|wire.Bit(e.Urgent, 1)), near)))
	if b = wire.AppendMillis(b, e.Left); e.Ask == Take {
		b = wire.AppendBytes(binary.AppendUvarint(wire.AppendMillis(b, e.Age), uint64(e.Trailer)), e.Piece)
	}
	return appendFields(b, head, ticketField(fieldRefusal, e.Refusal), ticketField(fieldReceipt, e.Receipt), e.Orphan.field(e.Number.Mark), e.Fingerprint.field())
}

// ParsePouch decodes one, and skips what follows it. The contents share its bytes.
func ParsePouch(data []byte) (Pouch, error) {
	r := wire.NewReader(data)
	p := Pouch{Era: mark.ReadTerm(r), Oldest: mark.Read(r, mark.Mark{})}
	p.Heard = mark.ReadTicket(r, p.Oldest)
	for range r.Int(PouchLetters) {
		p.Others = append(p.Others, mark.Read(r, p.Oldest))
	}
	for range r.Int(PouchLetters) {
		p.Letters = append(p.Letters, readEnclosed(r, p.Oldest))
	}
	p.Blind, p.TimeOfDay = mark.ReadTerm(r), wire.Millis(r)
	return p, r.Err()
}

func readEnclosed(r *wire.Reader, near mark.Mark) (e Enclosed) {
	head := r.Byte()
	e.Ask, e.Urgent = Ask(head&^hasFields>>1), head&1 == 1
	e.Number, e.Tag, e.Era, e.Left = mark.ReadTicket(r, near), ReadTag(r), mark.ReadTerm(r), wire.Millis(r)
	if e.Ask == Take {
		e.Age, e.Trailer, e.Piece = wire.Millis(r), r.Int(MaxTrailer), r.Bytes(MaxContent)
		e.Size = len(e.Piece)
	}
	readFields(r, head, func(kind byte, value *wire.Reader) {
		if kind == fieldRefusal || kind == fieldReceipt || kind == fieldOrphan || kind == fieldFingerprint {
			e.readField(kind, value)
		}
	})
	if body := e.Size - e.Trailer; e.Ask >= asks || e.Number.Place == 0 || body < 0 || body > mail.MaxBody {
		r.Fail()
	}
	return e
}

// AllBefore stands among a pouch's Others for every letter of a lower term. No letter has that number.
func AllBefore(term mark.Term) mark.Mark { return mark.Mark{Term: term, Place: 1} }

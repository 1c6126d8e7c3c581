package batch

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/wire"
)

// No promise about a node's own mail rests on the pouches that it carries, or on the texts of its ordinary notes. Those are a
// batch's bulk. Its outline has every record and mark, with a stub for each that is bulk. So a catch-up can decide all from
// outlines, and leave the bulk for later.

// The kinds of records that can be bulk. A note's key follows its kind.
const (
	NoteKind      = 6 * FirstKind
	NotePieceKind = NoteKind + 2
	PouchKind     = NoteKind + 7
)

// A Lack says what has become of a batch's bulk.
type Lack uint8

// The lacks, the worst last.
const (
	NoLack  Lack = iota
	Awaited      // the node's disk has only the outline
	Missing      // and so has each friend, though a disk or a card may yet come back
	Lost         // no more will come
)

// MayCome reports whether bulk is lacking, and has not been given up.
func (l Lack) MayCome() bool { return l == Awaited || l == Missing }

// Lack is that of the bulk that lies there. Other records are whole in any case.
func (h Home) Lack() Lack {
	if h.Batch == nil {
		return NoLack
	}
	return h.Batch.Lack
}

// outlined is how much of a record an outline has.
func outlined(data []byte) int {
	switch data[0] {
	case PouchKind:
		return 1
	case NoteKind, NotePieceKind:
		if key := mail.NoteKey(wire.NewReader(data[1:]).Uint64()); !key.Pinned() && !key.Lasting() {
			return 1 + 8 + 2 + mail.NoteHead
		}
	}
	return len(data)
}

// Split returns no outline if a body has no bulk.
func (b *Batch) Split(body []byte) (outline, bulk []byte) {
	outline = b.rewrite(body, func(r Record) []byte {
		n := outlined(r.Data)
		if n >= len(r.Data) {
			return nil
		}
		bulk = append(bulk, r.Data[n:]...)
		return append(binary.AppendUvarint([]byte{KindStub}, uint64(len(r.Data)-n)), r.Data[:n]...)
	})
	return outline, bulk
}

// Rejoin undoes Split.
func (b *Batch) Rejoin(outline, bulk []byte) []byte {
	rest := wire.NewReader(bulk)
	return b.rewrite(outline, func(r Record) []byte {
		if r.Data[0] != KindStub {
			return nil
		}
		lacks, start := parseStub(r.Data)
		return slices.Concat(start, rest.Take(lacks))
	})
}

func parseStub(data []byte) (lacks int, start []byte) {
	r := wire.NewReader(data[1:])
	return r.Int(Largest), r.Rest()
}

// Padded returns a record's data as its user sees it. Zeros stand for what a stub lacks.
func Padded(data []byte) []byte {
	if data[0] == KindStub {
		if lacks, start := parseStub(data); len(start) > 0 {
			return slices.Concat(start, make([]byte, lacks))
		}
	}
	return data
}

// Lacking is the size of the bulk that a body's stubs stand for.
func (b *Batch) Lacking(body []byte) (size int) {
	for record := range b.Records(body) {
		if record.Data[0] == KindStub {
			lacks, _ := parseStub(record.Data)
			size += lacks
		}
	}
	return size
}

// IsOutline reports whether a body has a stub.
func (b *Batch) IsOutline(body []byte) bool {
	for record := range b.Records(body) {
		if record.Data[0] == KindStub {
			return true
		}
	}
	return false
}

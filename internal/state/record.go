package state

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// The kinds of record. Each class has a row's kind and then a chunk's, so the log can tell the class from the first byte.
// A record names marks from the start of its own term and boot, and its own as the zero mark.
const (
	kindRow       = maillog.StateKind
	kindTombstone = kindRow + 2*byte(classes)
	kindDrop      = kindTombstone + 1
)

const mostChunks = MaxValue / MaxReservedValue

// A write is one version of a row.
type write struct {
	key
	class  Class
	bias   Bias
	births []stamp
	// replaces are the versions that its writer saw.
	replaces []mark.Mark
	// rank orders it among the row's versions, if its own mark is too low for that.
	rank mark.Mark
	// The value begins in so many chunks, at consecutive places, and ends in tail.
	chunks     int
	firstChunk mark.Mark
	tail       []byte
}

// A chunkRecord has its row's key, so that a deletion finds it even if the row's own record is lost.
type chunkRecord struct {
	key
	class Class
	data  []byte
}

// A deletion is a tombstone's record.
type deletion struct {
	span
	stamp
	purges bool
	spared []mark.Mark // births, in order
}

// hides reports whether it takes a row in its span that has that birth.
func (d *deletion) hides(h history, birth *stamp, bias Bias) bool {
	_, spared := slices.BinarySearchFunc(d.spared, birth.at, mark.Mark.Compare)
	return !spared && hides(h, &d.stamp, birth, bias)
}

// A drop ends versions with no tombstone. A trim takes the oldest records first, so they leave the log before it does.
type drop []dropped

// A dropped has the zero key if it is what a purge has left of a write.
type dropped struct {
	key
	versions []mark.Mark
}

func (k key) append(b []byte) []byte {
	return wire.AppendBytes(append(binary.AppendUvarint(b, uint64(k.owner)), byte(k.table)), k.name)
}

func (s *stamp) append(b []byte, near mark.Mark) []byte {
	b = binary.AppendUvarint(s.at.Append(b, near), uint64(len(s.terms)))
	var last mark.Term
	for _, t := range s.terms {
		b, last = (t - last).Append(b), t
	}
	b = binary.AppendUvarint(b, uint64(len(s.boots)))
	for _, boot := range s.boots {
		b = binary.BigEndian.AppendUint32(b, boot)
	}
	return b
}

func appendMarks(b []byte, marks []mark.Mark, near mark.Mark) []byte {
	b = binary.AppendUvarint(b, uint64(len(marks)))
	for _, m := range marks {
		b = m.Append(b, near)
	}
	return b
}

func (w *write) encode(near mark.Mark) []byte {
	b := binary.AppendUvarint(append(w.key.append([]byte{kindRow + 2*byte(w.class)}), byte(w.bias)), uint64(len(w.births)))
	for i := range w.births {
		b = w.births[i].append(b, near)
	}
	if b = append(w.rank.Append(appendMarks(b, w.replaces, near), near), byte(w.chunks)); w.chunks > 0 {
		b = w.firstChunk.Append(b, near)
	}
	return append(b, w.tail...)
}

func (c *chunkRecord) encode(mark.Mark) []byte {
	return append(c.key.append([]byte{kindRow + 2*byte(c.class) + 1}), c.data...)
}

func (d *deletion) encode(near mark.Mark) []byte {
	return appendChain(d.stamp.append(wire.AppendBool(append(d.key.append([]byte{kindTombstone}), byte(d.scope)), d.purges), near), d.spared)
}

// appendChain gives each mark by its distance from the last. The chain ends with its record.
func appendChain(b []byte, marks []mark.Mark) []byte {
	var near mark.Mark
	for _, m := range marks {
		b, near = m.Append(b, near), m
	}
	return b
}

func (d drop) encode(near mark.Mark) []byte {
	b := []byte{kindDrop}
	for _, one := range d {
		b = appendMarks(one.key.append(b), one.versions, near)
	}
	return b
}

// A record is a *write, a *chunkRecord, a *deletion or a drop.
type record interface{ encode(near mark.Mark) []byte }

// A decoder reads the record that has the mark own.
type decoder struct {
	*wire.Reader
	own mark.Mark
}

// decode returns nil for a record that is malformed, or another user's. Values share the memory of data.
func decode(own mark.Mark, data []byte) (r record) {
	if len(data) == 0 || data[0] < kindRow || data[0] > kindDrop || own.Place > maxPlace {
		return nil
	}
	d := decoder{wire.NewReader(data[1:]), own}
	switch kind, class := data[0], Class(data[0]-kindRow)/2; {
	case kind == kindDrop:
		r = d.drop()
	case kind == kindTombstone:
		r = d.deletion()
	case (kind-kindRow)%2 == 0:
		r = d.write(class)
	default:
		r = &chunkRecord{d.key(), class, d.Rest()}
	}
	if d.Close() != nil {
		return nil
	}
	return r
}

func startOf(m mark.Mark) mark.Mark { return mark.Mark{Term: m.Term, Boot: m.Boot} }

func (d decoder) key() key {
	return key{mail.Tray(d.Uvarint()), TableID(d.Byte()), string(d.Bytes(MaxName))}
}

func (d decoder) mark() mark.Mark {
	m := mark.Read(d.Reader, startOf(d.own))
	if m.Place > maxPlace-mostChunks {
		d.Fail()
	}
	return m
}

func (d decoder) marks() (all []mark.Mark) {
	for range d.Int(d.Len()) {
		all = append(all, d.mark())
	}
	return all
}

func (d decoder) stamp() (s stamp) {
	if s.at = d.mark(); s.at.None() {
		s.at = d.own
	}
	var last mark.Term
	for i := range d.Int(d.Len()) {
		next := last + mark.ReadTerm(d.Reader)
		if i > 0 && next <= last || next >= 1<<62 {
			d.Fail()
		}
		s.terms, last = append(s.terms, next), next
	}
	for range d.Int(d.Len() / 4) {
		s.boots = append(s.boots, d.Uint32())
	}
	return s
}

func (d decoder) write(class Class) *write {
	w := &write{key: d.key(), class: class, bias: Bias(d.Int(int(DeleteWins)))}
	for range d.Int(d.Len()) {
		w.births = append(w.births, d.stamp())
	}
	w.replaces, w.rank = d.marks(), mark.Read(d.Reader, startOf(d.own))
	if w.chunks = d.Int(mostChunks); w.chunks > 0 {
		w.firstChunk = d.mark()
	}
	if w.tail = d.Rest(); len(w.births) == 0 || class == Reserved && w.chunks > 0 {
		d.Fail()
	}
	return w
}

func (d decoder) deletion() *deletion {
	t := &deletion{span: span{d.key(), scope(d.Int(int(oneKey)))}, purges: d.Bool(), stamp: d.stamp()}
	if t.scope == wholeOwner && t.key != (key{owner: t.owner}) {
		d.Fail()
	}
	for near := (mark.Mark{}); d.Len() > 0; t.spared = append(t.spared, near) {
		last := near
		if near = mark.Read(d.Reader, near); !last.Less(near) {
			d.Fail()
		}
	}
	return t
}

func (d decoder) drop() (all drop) {
	for d.Len() > 0 {
		all = append(all, dropped{d.key(), d.marks()})
	}
	return all
}

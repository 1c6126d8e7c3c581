package batch

import (
	"bytes"
	"encoding/binary"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A brief is what a trim leaves of a record that is only remembered, such as an outcome. It is a record like any other,
// with its first mark. But its data is a head, which many have in common, and a short tail, and a trim writes each head
// once. So briefs lose their order, and only the log can tell their size: a user's Live leaves them out.

// BriefKind begins the kinds of briefs.
const BriefKind = 14 * FirstKind

const maxBrief = 255 // bytes

// Brief returns the data of one, in place of what the buffer had.
func Brief(buffer []byte, kind byte, head, tail []byte) []byte {
	return append(append(append(buffer[:0], kind, byte(len(tail))), head...), tail...)
}

// ReadBrief returns a reader of a brief's head and then its tail.
func ReadBrief(data []byte) *wire.Reader { return wire.NewReader(data[min(2, len(data)):]) }

// headOf includes the kind. It is nil if the data is no brief.
func headOf(data []byte) []byte {
	if data[0]/FirstKind != BriefKind/FirstKind || len(data) < 2 || len(data) < 2+int(data[1]) || len(data) > maxBrief {
		return nil
	}
	return data[:len(data)-int(data[1])]
}

// A Tally counts briefs, and the bytes that they take.
type Tally struct{ Count, Bytes int32 }

// Add counts another so many times, which may be -1.
func (t *Tally) Add(o Tally, times int32) {
	t.Count, t.Bytes = t.Count+times*o.Count, t.Bytes+times*o.Bytes
}

// A Cargo is the records that one trim carries, as they will end its batch. An empty record comes first. Each mark is
// then given by its distance from the one before, so records take no more room than they did where they were written.
type Cargo struct {
	plain  []Record
	groups []*group
	byHead map[string]*group
	latest *group
}

// A group is the briefs with one head. The first is written like any record. A count follows, and then a mark and a tail
// for each of the others.
type group struct {
	first Record
	more  int
	last  mark.Mark
	rest  []byte
}

// Add returns about how many bytes the record takes. It copies a brief's data.
func (c *Cargo) Add(r Record) int {
	head := headOf(r.Data)
	if head == nil {
		c.plain = append(c.plain, r)
		return len(r.Data) + RecordOverhead
	}
	if c.latest == nil || !bytes.Equal(headOf(c.latest.first.Data), head) {
		c.latest = c.byHead[string(head)]
	}
	if g := c.latest; g != nil {
		before := len(g.rest)
		g.rest, g.last, g.more = append(r.Mark.Append(g.rest, g.last), r.Data[len(head):]...), r.Mark, g.more+1
		return len(g.rest) - before
	}
	if c.byHead == nil {
		c.byHead = map[string]*group{}
	}
	c.latest = &group{first: Record{Mark: r.Mark, Data: bytes.Clone(r.Data)}, last: r.Mark}
	c.groups, c.byHead[string(head)] = append(c.groups, c.latest), c.latest
	return len(r.Data) + RecordOverhead
}

// Append ends a trim's body with the cargo.
func (c *Cargo) Append(b []byte, near mark.Mark) (body []byte, briefs Tally) {
	b = AppendRecord(b, mark.Mark{}, near, nil)
	for _, r := range c.plain {
		b, near = AppendRecord(b, r.Mark, near, r.Data), r.Mark
	}
	for _, g := range c.groups {
		before := len(b)
		b = binary.AppendUvarint(AppendRecord(b, g.first.Mark, near, g.first.Data), uint64(g.more))
		b, near = append(b, g.rest...), g.last
		briefs.Add(Tally{int32(1 + g.more), int32(len(b) - before)}, 1)
	}
	return b, briefs
}

// readCargo yields the records behind the empty one, up to any that is malformed. It tallies their briefs.
func (b *Batch) readCargo(r *wire.Reader, yield func(Record) bool) (briefs Tally) {
	var spare []byte
	for near := b.Mark; r.Len() > 0; {
		before := r.Len()
		near = mark.Read(r, near)
		data := r.Bytes(r.Len())
		if len(data) == 0 || !yield(Record{Mark: near, Data: data, Home: b.Home()}) {
			break
		}
		head := headOf(data)
		if head == nil {
			continue
		}
		more := r.Int(r.Len())
		for left := more; left > 0; left-- {
			if len(spare) < len(data) {
				spare = make([]byte, min(left, 128)*len(data))
			}
			near = mark.Read(r, near)
			data, spare = append(append(spare[:0:len(data)], head...), r.Take(len(data)-len(head))...), spare[len(data):]
			if r.Err() != nil || !yield(Record{Mark: near, Data: data, Home: b.Home()}) {
				return briefs
			}
		}
		briefs.Add(Tally{int32(1 + more), int32(before - r.Len())}, 1)
	}
	return briefs
}

package conversation

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

// Earlier releases kept more lines than the index has memory for. Those lie in packs. A pack is one row with consecutive messages
// of a conversation, about which nothing more will be said: they have been read, or delivered. To the book it is one line, with
// the turn of its last message. So it is erased, copied and dropped like any other.

const (
	packBytes = 16 << 10
	// The form of a pack's name is the number of its messages.
	fewestInPack, mostInPack = 2, 100
)

func (l *line) isPack() bool { return l.form >= fewestInPack }

// messages is how many the line stands for.
func (l *line) messages() int64 { return int64(max(1, l.form)) }

// fitsAPack reports whether a line with those facts may go into one.
func (l *line) fitsAPack(f facts) bool {
	return l.form != pictureForm && l.size <= packBytes/2 && (f == delivered || !l.isSent())
}

// A pack is one that is being filled.
type pack struct {
	last  line
	count int64
	value []byte
}

func (p *pack) hasRoomFor(l *line) bool {
	return p.count+l.messages() <= mostInPack && len(p.value)+int(l.size) <= packBytes
}

// add takes a line's value, and for a sent one the time of its delivery in Unix seconds.
func (p *pack) add(l *line, value []byte, deliveredAt uint64) {
	if p.last, p.count = *l, p.count+l.messages(); l.isPack() {
		p.value = append(p.value, value...)
	} else {
		p.value = wire.AppendBytes(binary.AppendUvarint(wire.AppendBool(p.value, l.isSent()), deliveredAt), value)
	}
}

// row is born before every deletion, as the lines were.
func (p *pack) row(b *Book) state.Put {
	l := line{with: p.last.with, turn: p.last.turn, digest: digestOf(received, p.last.name()), form: byte(max(fewestInPack, p.count))}
	return state.Put{Key: b.key(asLocal, l.name()), Value: p.value, Born: state.BeginningOf(uint64(l.digest))}
}

// unpack visits the messages of a pack, each with the time of its delivery if it was sent.
func unpack(value []byte, visit func(e client.Entry, deliveredAt time.Time)) {
	for r := wire.NewReader(value); r.Len() > 0; {
		isSent, seconds := r.Bool(), r.Uvarint()
		e, whole := decodeText(r.Bytes(r.Len()))
		if r.Err() != nil || !whole {
			return
		}
		if e.Kind = client.EntryReceived; isSent {
			e.Kind = client.EntrySent
		}
		visit(e, timeAt(seconds))
	}
}

// appendPack gives a reader what the pack's lines would have.
func (b *Book) appendPack(entries []client.Entry, l *line) ([]client.Entry, error) {
	row, _, err := b.shelf.tables.Get(b.key(l.storage, l.name()))
	unpack(row.Value, func(e client.Entry, deliveredAt time.Time) {
		e.With = l.with.Value()
		if entries = append(entries, e); e.Kind == client.EntrySent {
			entries = append(entries, client.Entry{Kind: client.EntryOutcome, ID: e.ID, State: client.Delivered, At: deliveredAt})
		}
	})
	return entries, err
}

// packed returns the digests of the messages in the book's packs. Its first call reads them all.
func (b *Book) packed() map[digest]struct{} {
	if b.inPacks != nil {
		return b.inPacks
	}
	b.inPacks = map[digest]struct{}{}
	for info := range b.shelf.tables.List(b.key(asLocal, "")) {
		if _, form, ok := parseName(info.Name); ok && form >= fewestInPack && form&factForm == 0 {
			row, _, _ := b.shelf.tables.Get(b.key(asLocal, info.Name)) // a disk that cannot be read has the node start again
			unpack(row.Value, func(e client.Entry, _ time.Time) { b.inPacks[digestOfEntry(&e)] = struct{}{} })
		}
	}
	return b.inPacks
}

// isPacked reports whether a pack has a message of the inbox. Only one that an import has marked as read can be.
func (b *Book) isPacked(l *line) bool {
	if m := b.marked[l.digest]; m == nil || !isImported(m.born) {
		return false
	}
	_, packed := b.packed()[l.digest]
	return packed
}

package annex

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A trim takes the oldest records first, so a note has left the log before the record that dropped it does.
const (
	kindNote    = maillog.AsideKind + iota // its key 8, and its data
	kindDropped                            // the keys of earlier notes, 8 each
	kindPiece                              // a long note's key 8, the piece's index 1, the last index 1, and its data
)

// A piece is one record of a note.
type piece struct {
	key         mail.NoteKey
	mark        mark.Mark
	home        maillog.Home
	size        int32
	index, last uint8
}

func recordsOf(n mail.Note) (records [][]byte) {
	begin := func(kind byte) []byte { return binary.BigEndian.AppendUint64([]byte{kind}, uint64(n.Key)) }
	parts := slices.Collect(slices.Chunk(n.Data, maillog.LargestAside))
	if len(parts) <= 1 {
		return [][]byte{append(begin(kindNote), n.Data...)}
	}
	for i, part := range parts {
		records = append(records, append(append(begin(kindPiece), byte(i), byte(len(parts)-1)), part...))
	}
	return records
}

func parsePiece(record maillog.Record) (p piece, data []byte, ok bool) {
	if len(record.Data) == 0 || record.Data[0] != kindNote && record.Data[0] != kindPiece {
		return p, nil, false
	}
	r := wire.NewReader(record.Data[1:])
	p = piece{key: mail.NoteKey(r.Uint64()), mark: record.Mark, home: record.Home, size: int32(len(record.Data) + maillog.RecordOverhead)}
	if record.Data[0] != kindNote {
		p.index, p.last = r.Byte(), r.Byte()
	}
	data = r.Rest()
	return p, data, r.Err() == nil
}

// whole reports whether these are all the pieces of a note, in their order.
func whole(pieces []piece) bool {
	for i, p := range pieces {
		if int(p.index) != i || int(p.last) != len(pieces)-1 {
			return false
		}
	}
	return true
}

func sizeOf(pieces []piece) (size int) {
	for _, p := range pieces {
		size += int(p.size)
	}
	return size
}

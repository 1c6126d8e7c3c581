package batch

import (
	"bytes"
	"encoding/binary"

	"harborline.example/voltmesh/internal/wire"
)

// Blanked reports whether a body may differ from the one that was first written, as after a purge. It then begins with zeros, as no header does.
func Blanked(body []byte) bool { return len(body) > 0 && body[0] == 0 }

// Unpadded returns a body without those zeros.
func Unpadded(body []byte) []byte { return bytes.TrimLeft(body, "\x00") }

// Blank returns a body of the same size and marks, in which each record for which bare has something shorter is that.
// It returns nil if there is none. No brief may be among them.
func (b *Batch) Blank(body []byte, bare func(Record) []byte) []byte {
	out := b.rewrite(body, func(record Record) []byte {
		if data := bare(record); len(data) < len(record.Data) {
			return data
		}
		return nil
	})
	if out == nil {
		return nil
	}
	return append(make([]byte, len(body)-len(out), len(body)), out...)
}

// rewrite returns an unpadded body, in which each record for which other has something is that. It returns nil if there is none.
func (b *Batch) rewrite(body []byte, other func(Record) []byte) []byte {
	var out []byte
	from := len(body) - len(Unpadded(body))
	for record := range b.Records(body) {
		if data := other(record); data != nil {
			at := from
			for &body[at] != &record.Data[0] {
				at++
			}
			out = wire.AppendBytes(append(out, body[from:at-len(binary.AppendUvarint(nil, uint64(len(record.Data))))]...), data)
			from = at + len(record.Data)
		}
	}
	if out == nil {
		return nil
	}
	return append(out, body[from:]...)
}

package batch

import (
	"bytes"
	"encoding/binary"
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
)

func FuzzOutline(f *testing.F) {
	text := bytes.Repeat([]byte("text"), 50)
	for _, start := range []string{"\x60any key ", "\x60readers!", "\x62any key \x00\x01", "\x67", "\x10", "\x05\x03"} {
		f.Add(append([]byte(start), text...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		b := &Batch{Run: mark.Run{Mark: mark.Mark{Place: 9, Boot: 1}, Last: 10}}
		b.IsOutline(data)
		if b.Rejoin(data, text); len(data) == 0 || len(data) > Largest {
			return
		}
		with := func(record []byte) []byte {
			return AppendRecord(Header{}.Append(nil, b.Mark), mark.Mark{}, b.Mark, record)
		}
		outline := with(append(binary.AppendUvarint([]byte{KindStub}, uint64(len(data)-1)), data[0]))
		if body := b.Rejoin(outline, data[1:]); !b.IsOutline(outline) || !bytes.Equal(body, with(data)) {
			t.Errorf("the outline %q gives %q", outline, body)
		}
	})
}

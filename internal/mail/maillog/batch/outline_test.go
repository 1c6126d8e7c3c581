package batch

import (
	"bytes"
	"slices"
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
		b.Split(data)
		if b.Rejoin(data, text); len(data) == 0 || len(data) > Largest || len(Padded(data)) == 0 || data[0] == KindStub {
			return
		}
		var cargo Cargo
		cargo.Add(Record{Mark: mark.Mark{Place: 3, Boot: 1}, Data: data})
		body := AppendRecord(Header{}.Append(nil, b.Mark), mark.Mark{}, b.Mark, data)
		body, _ = cargo.Append(AppendRecord(body, mark.Mark{}, b.Mark, append([]byte{PouchKind}, text...)), b.Mark)
		outline, bulk := b.Split(body)
		alike := func(whole, stub Record) bool {
			padded, n := Padded(stub.Data), min(outlined(whole.Data), len(whole.Data))
			return whole.Mark == stub.Mark && len(padded) == len(whole.Data) && bytes.Equal(padded[:n], whole.Data[:n])
		}
		if !bytes.Equal(b.Rejoin(outline, bulk), body) || !slices.EqualFunc(slices.Collect(b.Records(body)), slices.Collect(b.Records(outline)), alike) {
			t.Errorf("%q has the outline %q", body, outline)
		}
	})
}

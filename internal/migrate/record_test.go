package migrate

import (
	"bytes"
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/wire"
)

func FuzzRecord(f *testing.F) {
	read := sources{7, []format1.Position{{Boot: 1, N: 2}}, mark.Set{{Mark: parcelMark("a", format1.Position{}, 0), Last: 3}}, 4}
	f.Add(inRound(1, read.append([]byte{kindDone})))
	f.Add(encodeEntry(&format1.Entry{From: "a"}, []byte("body")))
	f.Fuzz(func(t *testing.T, b []byte) {
		rest := func() *wire.Reader { _, _, r := readHead(b); return r }
		readEntry(rest())
		readOutcome(0, rest())
		r := rest()
		if s := readSources(r); r.Err() == nil {
			if again := readSources(wire.NewReader(s.append(nil))); !bytes.Equal(again.append(nil), s.append(nil)) {
				t.Errorf("%+v becomes %+v", s, again)
			}
		}
	})
}

func TestAStoreCoversOnlyCopiesThatAreNoLater(t *testing.T) {
	s := sources{reached: []format1.Position{{Boot: 5, N: 10}, {Boot: 7, N: 3}}}
	for at, want := range map[format1.Position]bool{{Boot: 5, N: 10}: true, {Boot: 7, N: 2}: true, {Boot: 7, N: 4}: false, {Boot: 9, N: 1}: false, {}: false} {
		if m := parcelMark("mast", at, 0); s.cover("mast", mark.Run{Mark: m, Last: m.Place + 100}) != want {
			t.Errorf("a copy that had come to %v: want %v", at, want)
		}
	}
}

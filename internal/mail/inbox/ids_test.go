package inbox

import (
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/packed"
)

func FuzzID(f *testing.F) {
	f.Add([]byte("\xe8\x09\x00012345678"))
	f.Add([]byte("\xe8\x09\x01\x05\x08\x00boot012345678"))
	f.Add([]byte("\xe8\x10\x04\x02012345678abcdefg"))
	f.Fuzz(func(t *testing.T, data []byte) {
		g, d, err := parseID(data)
		if err != nil {
			return
		}
		table, key := ids{Table: packed.NewTable[gist]((*idRow).hash)}, mark.Mark{Place: 1}
		table.put(key, g, d)
		if g2, d2, err := parseID(table.carry(d.digest, key)); g2 != g || d2 != d || err != nil {
			t.Fatal(g, d, "is carried as", g2, d2, err)
		}
	})
}

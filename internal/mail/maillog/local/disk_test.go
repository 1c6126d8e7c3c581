package local

import (
	"reflect"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

func FuzzDisk(f *testing.F) {
	run := mark.Run{Mark: mark.Mark{Place: 1, Boot: 1}, Last: 1}
	f.Add((&State{past.Term{ID: 2, Era: 1, Kept: mark.Set{run}}, 4, "lost", 5, 0, run.Mark, run.Mark, false, true, 6, "", "\x01a", Restored, []identity.Name{"far"}, []Sighting{{"near", 7, 0, 0, run.Mark}}}).Encode())
	f.Add(encodeOnDisk(writtenOnDisk, run, wire.AppendBytes(append(batch.Header{}.Append(nil, run.Mark), 0), []byte{batch.KindBoot})))
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := parseState(b); err == nil {
			s.Upgraded = false // it is encoded in today's form
			if again, err := parseState(s.Encode()); err != nil || !reflect.DeepEqual(again, s) {
				t.Fatal(s, again, err)
			}
		}
		if run, body, err := ParseOnDisk(b); err == nil {
			e := past.Evidence{Found: &past.Findings{Boots: past.Lineage{}}, Terms: []past.HeldTerm{{Term: past.Term{ID: run.Term}}}}
			e.Found.Add(&batch.Batch{Run: run}, body, true)
			if kept := e.Choose(func(above mark.Term) mark.Term { return above + 1 }, nil).Kept; len(kept) > 1 {
				t.Fatal(kept)
			}
		}
	})
}

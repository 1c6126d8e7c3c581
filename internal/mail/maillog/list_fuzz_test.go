package maillog

import (
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

func FuzzSignedMark(f *testing.F) {
	s, highest := newSecrets(identity.NewKeys(identity.Seed{1})), mark.Mark{Term: 1, Place: 2, Boot: 3}
	f.Add(s.signMark("sealed", highest))
	f.Fuzz(func(t *testing.T, signed string) {
		if list, m := s.signedMark(signed); !m.None() && m != highest || m.None() && list != signed {
			t.Fatalf("%q passed for %q with %v", signed, list, m)
		}
		if list, m := s.signedMark(s.signMark(signed, highest)); list != signed || m != highest {
			t.Fatalf("%q came back as %q with %v", signed, list, m)
		}
	})
}

func FuzzDeparture(f *testing.F) {
	const emptyNames = 2
	f.Add(Departure{"clinic", 1, mark.Mark{Term: 1, Place: 2, Boot: 3}}.append(nil)[emptyNames:])
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		if d := readDeparture(r); r.Err() == nil {
			if again := wire.NewReader(d.append(nil)[emptyNames:]); readDeparture(again) != d || again.Close() != nil {
				t.Fatal(d)
			}
		}
	})
}

package copies

import (
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
)

func FuzzSignedMark(f *testing.F) {
	s, highest := NewSecrets(identity.NewKeys(identity.Seed{1})), mark.Mark{Term: 1, Place: 2, Boot: 3}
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

package copies

import (
	"reflect"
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

func FuzzGist(f *testing.F) {
	s, runs := NewSecrets(identity.NewKeys(identity.Seed{1})), mark.Set{{Mark: mark.Mark{Term: 1, Place: 2, Boot: 3}, Last: 4}}
	f.Add(runs.Append(runs.Append([]byte("\x01a" + gistBegins))))
	f.Add(runs.Append(append(runs.Append(runs.Append([]byte("\x01a"+gistBegins))), 2)))
	f.Fuzz(func(t *testing.T, plain []byte) {
		list, g := s.cutGist(string(s.seal('f', plain)))
		if again, same := s.cutGist(s.withGist(list, g)); again != list || len(plain) < 4<<10 && !reflect.DeepEqual(same, g) {
			t.Fatalf("%v came back as %v", g, same)
		}
	})
}

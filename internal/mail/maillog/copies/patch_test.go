package copies

import (
	"bytes"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
)

// A friend can put anything in a patch's place.
func FuzzAPatchedCopyOpensOnlyAsItsBatch(f *testing.F) {
	s, body := NewSecrets(identity.NewKeys(identity.Seed{1})), bytes.Repeat([]byte("need insulin "), 30)
	pad := post.Pad{Key: identity.Seed{2}.Derive("pad"), Count: 300}
	patches := []keeper.Patch{{At: 5, Size: 100, Pad: pad, Offset: 70}, {At: 105, Size: len(body) - 105, Pad: pad, Offset: 171}}
	m := s.cut(s.sealBatch(mark.Run{Mark: mark.Mark{Place: 3, Boot: 1}, Last: 4}, body), body, patches, false)
	for i, p := range patches {
		m.Patches[i].Text = slices.Clone(body[p.At:][:p.Size])
		p.Pad.XOR(m.Patches[i].Text, p.Offset)
	}
	genuine := m.Encode()
	if bytes.Contains(genuine, []byte("insulin")) || bytes.Contains(genuine, pad.Key[:]) || m.Patches[0].Pad == m.Patches[1].Pad {
		f.Fatal("the friend can read the body or a key")
	}
	f.Add(genuine)
	for i := 0; i < len(genuine); i += 3 {
		altered := slices.Clone(genuine)
		altered[i] ^= 1
		f.Add(altered)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, _ := keeper.ParseMessage(encoded)
		got, err := s.OpenBatch(&m)
		if (err == nil && !keeper.IsParcel(m.Run.Mark) || bytes.Equal(encoded, genuine)) && !bytes.Equal(got, body) {
			t.Fatalf("it opens as %q, %v", got, err)
		}
	})
}

package keeper

import (
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

func FuzzProof(f *testing.F) {
	encode := func(s State) []byte { return wire.AppendBytes(s.Highest.Append(nil, mark.Mark{}), s.Friends) }
	f.Add(encode(State{Highest: mark.Mark{Term: 1, Place: 2, Boot: 3}, Friends: "sealed"}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := ParseProof(b); err == nil {
			if again, err := ParseProof(encode(s)); err != nil || again.Highest != s.Highest || again.Friends != s.Friends {
				t.Fatal(s, again, err)
			}
		}
	})
}

func FuzzTombstones(f *testing.F) {
	highest := mark.Mark{Term: 1, Place: 2, Boot: 3}
	f.Add(string(Tombstones("").with("clinic", highest).with("home", highest)))
	f.Fuzz(func(t *testing.T, stored string) {
		if got := Tombstones(stored).with("clinic", highest); got.of("clinic") != highest || !got.with("clinic", mark.Mark{}).of("clinic").None() {
			t.Fatalf("%q became %q", stored, got)
		}
	})
}

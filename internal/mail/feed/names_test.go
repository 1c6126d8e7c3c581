package feed

import (
	"slices"
	"testing"
)

func FuzzNames(f *testing.F) {
	f.Add("cursor" + Names("sixsixSIXSIX").Suffix(0))
	f.Fuzz(func(t *testing.T, cursor string) {
		names, err := ParseNames(cursor)
		if again, _ := ParseNames(names.Suffix(0)); err == nil && !slices.Equal(again, names) || len(names) > MostNames*nameSize {
			t.Errorf("%x became %x", names, again)
		}
	})
}

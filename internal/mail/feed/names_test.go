package feed

import (
	"slices"
	"testing"
)

func FuzzNames(f *testing.F) {
	f.Add("cursor" + Names{list: []byte("sixsixSIXSIX")}.Suffix(0))
	f.Add("cursor" + Names{[]byte("sixsix"), gaps{true, 7, 9}}.Suffix(5))
	f.Fuzz(func(t *testing.T, cursor string) {
		names, err := ParseNames(cursor)
		if again, _ := ParseNames(names.Suffix(0)); err == nil && (!slices.Equal(again.list, names.list) || again.gaps != names.gaps) || len(names.list) > MostNames*nameSize {
			t.Errorf("%v became %v", names, again)
		}
	})
}

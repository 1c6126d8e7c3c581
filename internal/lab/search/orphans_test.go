package search

import "testing"

func TestSeedsInWhichAFriendForgetsWhatItCouldNotWrite(t *testing.T) {
	t.Parallel()
	for aim, seeds := range map[Aim][]uint64{
		AtDisks: {120830329, 121130521, 121230097, 121830099, 121830572, 121930086, 630000546},
		AtAll:   {121700091, 7002220},
	} {
		for _, seed := range seeds {
			if r := NewTrial(seed, aim).Run(); fails(r) {
				t.Error(r)
			}
		}
	}
}

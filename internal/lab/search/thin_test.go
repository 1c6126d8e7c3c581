package search

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
)

// A body crosses the slow links to its sender's keepers, to its destination, and to that one's keepers.
func TestLargeLettersOnSlowLinksAreOnTime(t *testing.T) {
	for _, seed := range []uint64{47100195, 47100408} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			knownissue.Expect(t, "Large letters on slow links can be over 30 s late")
			if r := NewTrial(seed, AtAll).Run(); len(r.Problems) > 0 {
				t.Errorf("%+v", r.Problems)
			}
		})
	}
}

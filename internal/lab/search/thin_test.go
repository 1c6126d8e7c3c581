package search

import (
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
)

// A body crosses the slow links to its sender's keepers, to its destination, and to that one's keepers.
func TestLargeLettersOnSlowLinksAreOnTime(t *testing.T) {
	t.Run("three nodes", func(t *testing.T) {
		if r := NewTrial(47100408, AtAll).Run(); fails(r) {
			t.Error(r)
		}
	})
	t.Run("a star", func(t *testing.T) {
		knownissue.Expect(t, "Large letters on slow links can be over 30 s late")
		if r := NewTrial(47100195, AtAll).Run(); fails(r) {
			t.Error(r)
		}
	})
}

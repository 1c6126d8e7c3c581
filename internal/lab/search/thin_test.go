package search

import (
	"testing"
)

// A body crosses the slow links to its sender's keepers, to its destination, and to that one's keepers.
func TestLargeLettersOnSlowLinksAreOnTime(t *testing.T) {
	t.Run("three nodes", func(t *testing.T) {
		if r := NewTrial(47100408, AtAll).Run(); fails(r) {
			t.Error(r)
		}
	})
	t.Run("a star", func(t *testing.T) {
		if r := NewTrial(47100195, AtAll).Run(); fails(r) {
			t.Error(r)
		}
	})
}

package search

import (
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/long"
)

// A body crosses the slow links to its sender's keepers, to its destination, and to that one's keepers.
func TestLargeLettersOnSlowLinksAreOnTime(t *testing.T) {
	t.Run("three nodes", func(t *testing.T) {
		if r := NewTrial(47100408, AtAll).Run(); fails(r) {
			t.Error(r)
		}
	})
	t.Run("a star", func(t *testing.T) { // any one run is late by chance, so the next test judges that
		lateDice(t, NewTrial(47100195, AtAll), 1)
	})
}

// A longest letter needs two spells of a fitful link of 10 kbit/s, with under a second to spare. If it misses that, it is
// minutes late. About a quarter of all dice do, and 40% did at v0.6: see journal/seeds-that-passed-by-luck.md.
func TestALargeLetterOftenCrossesAFitfulLinkInTwoSpells(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const dice, mostLate = 64, 20
	late := lateDice(t, NewTrial(47100195, AtAll), dice)
	if late > mostLate {
		t.Errorf("%d of %d dice are late", late, dice)
	}
	t.Run("always", func(t *testing.T) {
		knownissue.Expect(t, "Large letters on slow links can be over 30 s late")
		if late > 0 {
			t.Errorf("%d of %d dice are late", late, dice)
		}
	})
}

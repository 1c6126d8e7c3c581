package daemon

import (
	"testing"
	"time"
)

// Thirteen homes that each wrote twelve entries at their start kept a channel of 64 kbit/s full for another minute.
func TestALongListOfFriendsIsLoggedAfterTheStartAndInParts(t *testing.T) {
	for _, entries := range []int{shortList + 1, 12, 1000} {
		var now time.Duration
		for left := entries; left > 0; {
			pause, most := entriesPace(now, left, true)
			if most > 0 && now < slowStart || most > max(shortList, entries/shortList) || now > slowStart+15*time.Minute {
				t.Fatalf("%d of %d entries are written after %s, with %d left", most, entries, now, left)
			}
			now, left = now+pause, left-most
		}
	}
	if _, most := entriesPace(0, shortList, true); most != shortList {
		t.Errorf("only %d entries of a short list are written at once", most)
	}
}

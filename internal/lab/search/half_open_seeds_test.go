package search

import (
	"testing"

	"harborline.example/voltmesh/internal/long"
)

// The sender wrote to one name in a whole term, and in a half-open one that knew nothing of that.
func TestOfTwoTermsWithNoOrderOneSendsItsMail(t *testing.T) {
	long.Test(t)
	if r := NewTrial(521085, AtRoles).Run(); fails(r) {
		t.Error(r)
	}
}

// A name's bit was set in the last signpost, and the disk was too small for what would show that it had no pending mail.
// In the last seed the erasure of a line was not in hand.
func TestAHalfOpenNodeReadsWhatItsDiskHasNoRoomFor(t *testing.T) {
	long.Test(t)
	for _, seed := range []uint64{2000100046, 2000100123, 2076000484} {
		if r := NewTrial(seed, AtFlood).Run(); fails(r) {
			t.Error(r)
		}
	}
}

func TestTheSearchGivesUpFormerFriendsAsTheStatusSays(t *testing.T) {
	for seed, aim := range map[uint64]Aim{750200112: AtFriends, 750200365: AtFriends, 750700286: AtApps, 128: AtApps} {
		if r := NewTrial(seed, aim).Run(); fails(r) {
			t.Error(r)
		}
	}
}

// The time since the loss went by a date that was early by its boot's margin.
func TestALetterFromBeforeAHalfOpenStartFailsNoMomentEarly(t *testing.T) {
	long.Test(t)
	if r := NewTrial(3000000873, AtFlood).Run(); fails(r) {
		t.Error(r)
	}
}

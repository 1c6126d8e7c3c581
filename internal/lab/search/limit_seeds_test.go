package search

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/long"
)

// Whether the faults meet a limit can hang on milliseconds, so each seed's are played with several dice.
func TestSeedsThatMeetALimitBreakNothingElse(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		limit report.Limit
		seed  uint64
		aim   Aim
	}{
		{report.LastCopy, 121600354, AtAll},   // a friend that was given up brings back the rest
		{report.LastCopy, 620004880, AtMail},  // its outcome waits for such a friend
		{report.LastCopy, 660003300, AtAll},   // an acknowledgement outlives the record of its term
		{report.DoneAlone, 7600302, AtAlerts}, // an expired alert is repeated after every disk is lost
		{report.OldImage, 736000049, AtHistory},
		{report.LostHistory, 83000076, AtDisks},    // no friend had room
		{report.LostHistory, 120540138, AtFriends}, // a friend added the node again while it was broken
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			t.Parallel()
			met := 0
			for dice := range uint64(4) {
				trial := NewTrial(c.seed, c.aim)
				trial.Seed += dice << 40
				r := trial.Run()
				if met += r.Report.Limits[c.limit]; fails(r) {
					t.Error(r)
				}
			}
			if met == 0 {
				t.Errorf("it never met %s", c.limit)
			}
		})
	}
}

func TestNoLetterFailsEarlyThoughAFriendsImageHidesAnEarlierDoubt(t *testing.T) {
	long.Test(t)
	for dice := range uint64(4) {
		trial := NewTrial(4729, AtAll)
		trial.Seed += dice << 40
		if r := trial.Run(); fails(r) || r.Report.Limits[report.LostPlace] > 0 {
			t.Error(r)
		}
	}
}

// A friend's old disk closes the sender, whose own is then damaged. The seed has 30,000 letters.
func TestNoFailureIsDueWhileAFriendsOldDiskHasItsSenderCatchUp(t *testing.T) {
	long.Test(t)
	if r := NewTrial(660005619, AtAll).Run(); fails(r) {
		t.Error(r)
	}
}

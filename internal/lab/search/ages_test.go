package search

import "testing"

func TestAgesAreRightAfterALogsClockHasStartedAgain(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a late entry is in the log twice, and both are trimmed": 980001653,
		"a catch-up sets the clock by late batches":              980008385,
		"one of two witnesses was slow to answer":                1490202678,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := NewTrial(seed, AtAll).Run(); fails(r) {
				t.Error(r)
			}
		})
	}
}

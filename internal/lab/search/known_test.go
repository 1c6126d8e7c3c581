package search

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/report"
)

// Other tests play these seeds too, and hold them to everything but `slow copies`.
var slowNetworkSeeds = []uint64{430, 691, 227289, 234952, 2037451}

func fails(r Result) bool { return len(r.Problems) > 0 }

// onlySlow reports whether a result is of one of those seeds, and no worse than is known.
func onlySlow(r Result, seeds []uint64) bool {
	return fails(r) && r.Problems[0].Harm == report.Slow && slices.Contains(seeds, r.Seed)
}

func TestLargeLettersAreOnTime(t *testing.T) {
	for _, seed := range slowNetworkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			knownissue.Expect(t, "Large letters on slow links can be over 30 s late")
			if r := networkTrial(seed).Run(); fails(r) {
				t.Error(r)
			}
		})
	}
}

func TestSeedsThatAreKnownToFail(t *testing.T) {
	for _, c := range []struct {
		issue string
		seed  uint64
		aim   Aim
	}{
		{"Unread mail is not called delivered while no friend has room for it", 95001531, AtMail},
		{"Mail across a slow or flooded link can be over 30 s late", 177, AtLinks},
		{"Mail across a slow or flooded link can be over 30 s late", 91000922, AtLinks},
		{"A message's state can be unavailable for some seconds after a restart", 77201398, AtAlerts},
		{"Mail can be unknown though it left after every loss", 980007473, AtAll},
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			knownissue.Expect(t, c.issue)
			if r := NewTrial(c.seed, c.aim).Run(); fails(r) {
				t.Error(r)
			}
		})
	}
}

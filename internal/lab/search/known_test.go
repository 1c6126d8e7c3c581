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
		{"Mail can be out of order after a node and all its friends have lost disks", 82005163, AtMail},
		{"Mail can be out of order after a node and all its friends have lost disks", 77101352, AtAlerts},
		{"Mail can be out of order after a node and all its friends have lost disks", 110710894, AtMail},
		{"Unread mail is not called delivered while no friend has room for it", 95001531, AtMail},
		{"A data disk that comes back after the node has run without it can give wrong answers", 110310298, AtMail},
		{"Mail is lost with all the disks that hold it", 77301005, AtDisks},
		{"A letter that a later one has passed waits for its deadline", 77302269, AtAlerts},
		{"Mail can be out of order after a node and all its friends have lost disks", 121100982, AtAll},
		{"A letter can arrive twice if its sender's friends cannot write and both ends lose disks", 120830329, AtDisks},
		{"A letter can arrive twice if its sender's friends cannot write and both ends lose disks", 121130521, AtDisks},
		{"Mail can be out of order after a node and all its friends have lost disks", 121400537, AtAll},
		{"Mail is lost with all the disks that hold it", 121600354, AtAll},
		{"A letter can arrive twice if its sender's friends cannot write and both ends lose disks", 121700091, AtAll},
		{"A letter can arrive twice if its sender's friends cannot write and both ends lose disks", 121230097, AtDisks},
		{"A letter can arrive twice if its sender's friends cannot write and both ends lose disks", 121830099, AtDisks},
		{"A letter can arrive twice if its sender's friends cannot write and both ends lose disks", 121830572, AtDisks},
		{"A letter can arrive twice if its sender's friends cannot write and both ends lose disks", 121930086, AtDisks},
		{"Mail across a slow or flooded link can be over 30 s late", 177, AtLinks},
		{"Mail across a slow or flooded link can be over 30 s late", 91000922, AtLinks},
		{"A message's state can be unavailable for some seconds after a restart", 77201398, AtAlerts},
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			knownissue.Expect(t, c.issue)
			if r := NewTrial(c.seed, c.aim).Run(); fails(r) {
				t.Error(r)
			}
		})
	}
}

// Which records the damage takes goes by the run's seed, and about one in fifteen shows it.
func TestNoLetterShowsTwiceWhenACatchUpIsLostWithItsVerdict(t *testing.T) {
	knownissue.Expect(t, "A letter can show twice if a damaged node is put back to before its catch-up")
	trial := NewTrial(95001707, AtMail)
	for trial.Seed = range 100 {
		if r := trial.Run(); fails(r) {
			t.Fatal(r)
		}
	}
}

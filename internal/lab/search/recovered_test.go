package search

import (
	"testing"

	"harborline.example/voltmesh/internal/long"
)

// In each, a destination and its keepers lose disks, a later letter is read, and one of them is put back from a copy.
func TestMailThatComesOutOfOrderIsMarkedAsRecovered(t *testing.T) {
	long.Test(t)
	marked := 0.0
	for seed, aim := range map[uint64]Aim{82005163: AtMail, 77101352: AtAlerts, 110710894: AtMail, 121100982: AtAll, 121400537: AtAll, 850488473: AtAll} {
		r := NewTrial(seed, aim).Run()
		if fails(r) {
			t.Fatal(r)
		}
		marked += r.Report.Counts["recovered_out_of_order"]
	}
	if marked == 0 {
		t.Error("no seed shows the case any more")
	}
}

// In the first, damage takes the record of a term. In the second, a sender goes back to an image.
func TestMailThatKeptItsOrderIsNotMarked(t *testing.T) {
	long.Test(t)
	for _, seed := range []uint64{7002441, 1490412857} {
		if r := NewTrial(seed, AtAll).Run(); fails(r) {
			t.Error(r)
		}
	}
}

// Which records the damage takes goes by the run's seed, and about one in fifteen shows it.
func TestACursorKnowsALetterWhoseSecondEntryIsLostWithItsCatchUp(t *testing.T) {
	long.Test(t)
	trial := NewTrial(95001707, AtMail)
	for trial.Seed = range 100 {
		if r := trial.Run(); fails(r) {
			t.Fatal(r)
		}
	}
}

// Damage at both of two friends takes the record of a term, whose entries are then kept as if they had turned up late.
// Which records it takes goes by the run's seed, and about one in forty shows it.
func TestMailThatOnlyOutlivedTheRecordOfItsTermIsNotMarked(t *testing.T) {
	long.Test(t)
	trial := NewTrial(689000093, AtApps)
	for _, trial.Seed = range []uint64{38, 44, 53} {
		if r := trial.Run(); fails(r) {
			t.Error(r)
		}
	}
}

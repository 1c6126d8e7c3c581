package search

import (
	"runtime"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/long"
)

func TestAQuickSliceOfHarshSeeds(t *testing.T) {
	drawn := map[string]bool{}
	for aim, seeds := range map[Aim]uint64{AtFlood: 16, AtMail: 8, AtDisks: 8, AtOffice: 6} {
		Seeds(firstHarshSeed, seeds, aim, runtime.GOMAXPROCS(0), func(r Result) {
			for _, plot := range r.Plots {
				drawn[plot] = true
			}
			if fails(r) {
				t.Error(r)
			} else if r.Shelter != nil && r.Apps.Checked > 0 {
				drawn["a guest's mail"] = true
			}
		})
	}
	for _, plot := range []string{"a guest's mail", "friends in turn", "other dates", "failed syncs", "a namesake"} {
		if !drawn[plot] {
			t.Errorf("no seed has %s", plot)
		}
	}
}

// Each fails on version 0.7.
func TestHarshFloodsThatOnceFailed(t *testing.T) {
	long.Test(t)
	for bug, seed := range map[string]uint64{
		"an abandoned run takes a guest's delivered mail": 14,
		"a cursor skips a letter as a fetch ends":         93,
		"a renewal gives a guest the last holder's tray":  5,
		"a full half-open node never becomes whole":       116,
		"another date fails waiting mail":                 149,
		"a name that has passed on gets no mail":          29,
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			if r := NewTrial(firstHarshSeed+seed, AtFlood).Run(); fails(r) {
				t.Error(r)
			}
		})
	}
}

func TestHarshFloodsHaveNoLossOrWrongAnswer(t *testing.T) {
	long.Test(t)
	t.Parallel()
	Seeds(firstHarshSeed+16, 60, AtFlood, runtime.GOMAXPROCS(0), func(r Result) {
		if fails(r) && slices.Contains([]report.Harm{report.Loss, report.Wrong}, r.Problems[0].Harm) {
			t.Error(r)
		}
	})
}

// Every record of the term in which the cursor passed the outcome is lost, but for its batches.
func TestAnOutcomeComesAgainOnlyAfterAWarning(t *testing.T) {
	long.Test(t)
	if r := NewTrial(530356, AtRoles).Run(); fails(r) {
		t.Error(r)
	}
}

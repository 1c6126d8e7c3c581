package floodmodel

import (
	"regexp"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/explore"
	"harborline.example/voltmesh/internal/long"
)

func expect(t *testing.T, pattern string, restore bool, runs int) {
	t.Helper()
	var out strings.Builder
	o := explore.Options{Match: regexp.MustCompile("^(" + pattern + ")$"), Bits: 25, Limit: 2e6, Walks: 500, Restore: restore}
	if checked, surprises := Check(&out, o); checked != runs || surprises > 0 {
		t.Errorf("%d of %d runs, %d surprises:\n%s", checked, runs, surprises, &out)
	}
}

func TestSmallSystemsHold(t *testing.T) {
	expect(t, `ok/flood-(small|page|restore|couriers|image)|ok/roles`, false, 6)
}

func TestRandomRunsHold(t *testing.T)   { expect(t, `random/.*`, false, 7) }
func TestEachRuleIsNeeded(t *testing.T) { expect(t, `without/.*`, false, int(allRules)-1) }
func TestLimitsAreReal(t *testing.T)    { expect(t, `limit/.*`, false, 2) }

func TestTheRuleAloneWasTheCause(t *testing.T) {
	long.Test(t)
	expect(t, `without/.*`, true, int(allRules)-1)
}

func TestEveryRuleHasARun(t *testing.T) {
	removed := map[rule]bool{}
	for _, r := range runs {
		removed[r.without] = true
	}
	for _, r := range grantRuns {
		removed[r.without] = true
	}
	for _, r := range roleRuns {
		removed[r.without] = true
	}
	for x := rule(1); x < allRules; x++ {
		if !removed[x] {
			t.Errorf("no run is without rule %d", x)
		}
	}
}

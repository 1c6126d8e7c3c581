package couriermodel

import (
	"regexp"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/explore"
	"harborline.example/voltmesh/internal/long"
)

func expect(t *testing.T, pattern string, restore bool, runs int) {
	var out strings.Builder
	if checked, surprises := Check(&out, explore.Options{Match: regexp.MustCompile(pattern), Bits: 24, Limit: 1e7, Restore: restore}); checked != runs || surprises > 0 {
		t.Errorf("%d of %d runs, %d surprises:\n%s", checked, runs, surprises, &out)
	}
}

func TestSmallSystemsHold(t *testing.T) {
	expect(t, `^ok/couriers-(two|lost-notes)$`, false, 2)
}
func TestEachRuleIsNeeded(t *testing.T)        { expect(t, `^without/`, false, 14) }
func TestTheRuleAloneWasTheCause(t *testing.T) { expect(t, `^without/`, true, 14) }

func TestSystemsWithLostDisksHold(t *testing.T) {
	long.Test(t)
	expect(t, `^ok/couriers-(one-letter|image|two-disks)$`, false, 3)
}

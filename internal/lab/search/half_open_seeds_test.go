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

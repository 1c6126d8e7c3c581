package search

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/long"
)

func TestSeedsOfRolesReadersAndPagesThatMeetAnImageOrAFailingDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed, aim := range map[uint64]Aim{
		8304906:    AtRoles, // a role's letter stands in a member's queue on an image
		3500001457: AtRoles, // a disk hangs as a letter leaves, and its member is dismissed
		3500000178: AtApps,  // a reader was added again since the image
		3500000833: AtApps,  // these open a first page on a failing disk
		3500000942: AtApps,
		3500001473: AtApps,
		3000000290: AtFlood, // a friend's power cut falls between a read mark and its erasure
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if r := NewTrial(seed, aim).Run(); fails(r) {
				t.Error(r)
			}
		})
	}
}

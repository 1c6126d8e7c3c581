package keeper

import (
	"iter"
	"slices"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
)

// Inspect yields the records of the batches that a keeper on that disk would offer their owner, the latest first.
// It is for the simulator.
func Inspect(d disk.Disk, owner identity.Name) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		s := loadShelf(d, owner)
		for _, h := range slices.Backward(slices.Collect(s.batches.all)) {
			if !yield(s.read(d, h)) {
				return
			}
		}
	}
}

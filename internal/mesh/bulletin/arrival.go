package bulletin

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A node that has lost its file gets its bulletins back one at a time. Meanwhile it cannot tell whether one that it lacks has ended.

// longestArrival limits that doubt, as a friend may go off or lie.
const longestArrival = 2 * time.Minute

// An arrival is what the first friends that were heard have named, and have yet to give.
type arrival struct {
	until   time.Duration // or 0 before the first
	lists   map[wire.ID]bool
	numbers map[numbered]bool
}

type numbered struct {
	sender wire.ID
	number uint64
}

func (a *arrival) begin(now time.Duration) {
	if a.until == 0 {
		*a = arrival{now + longestArrival, map[wire.ID]bool{}, map[numbered]bool{}}
	}
}

func (a *arrival) hasPlace(now time.Duration) bool {
	return now < a.until && len(a.lists)+len(a.numbers) < mostMarks
}

// Arriving reports whether friends are still giving a new board their bulletins.
func (b *Board) Arriving(now time.Duration) bool {
	return now < b.arrival.until && len(b.arrival.lists)+len(b.arrival.numbers) > 0
}

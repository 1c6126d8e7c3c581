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
	heard   bool
	until   time.Duration
	lists   map[wire.ID]bool
	numbers map[numbered]bool
}

type numbered struct {
	sender wire.ID
	number uint64
}

// beginArrival is called as each friend is heard. A board that had bulletins before the first has not lost its file.
func (b *Board) beginArrival(now time.Duration) {
	if !b.arrival.heard && b.Blank() {
		b.arrival = arrival{until: now + longestArrival, lists: map[wire.ID]bool{}, numbers: map[numbered]bool{}}
	}
	b.arrival.heard = true
}

func (a *arrival) hasPlace(now time.Duration) bool {
	return now < a.until && len(a.lists)+len(a.numbers) < mostMarks
}

// Arriving reports whether friends are still giving a new board their bulletins.
func (b *Board) Arriving(now time.Duration) bool {
	return now < b.arrival.until && len(b.arrival.lists)+len(b.arrival.numbers) > 0
}

package bulletin

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A node that has lost its file, or could not write it, gets its bulletins back one at a time. Meanwhile it cannot tell whether one that it lacks has ended.

// longestArrival limits that doubt, as a friend may go off or lie.
const longestArrival = 2 * time.Minute

// An arrival is what the first friends that were heard have named, and have yet to give.
type arrival struct {
	lost    bool          // the file
	until   time.Duration // or 0 before the first
	lists   map[wire.ID]bool
	numbers map[numbered]slots // the friends that named each
	ended   map[numbered]bool  // were among those, and are not in force. One may still withdraw a bulletin that the board shows.
}

type numbered struct {
	sender wire.ID
	number uint64
}

// beginArrival is called as each friend is heard. A board that had bulletins before the first has not lost its file.
func (b *Board) beginArrival(now time.Duration) {
	if b.arrival.until == 0 {
		b.arrival = arrival{lost: b.Blank(), until: now + longestArrival, lists: map[wire.ID]bool{}, numbers: map[numbered]slots{}, ended: map[numbered]bool{}}
	}
}

func (a *arrival) hasPlace(now time.Duration) bool {
	return now < a.until && len(a.lists)+len(a.numbers)+len(a.ended) < mostMarks
}

func (a *arrival) await(slot int, n numbered) {
	friends := a.numbers[n]
	friends.set(slot, true)
	a.numbers[n] = friends
}

// came also ends the wait for the sender's earlier bulletins that this friend named. It gives those in force in order, so they have ended.
func (a *arrival) came(slot int, n numbered) {
	delete(a.numbers, n)
	delete(a.ended, n)
	for m, friends := range a.numbers {
		if m.sender == n.sender && m.number < n.number && friends.has(slot) {
			delete(a.numbers, m)
			a.ended[m] = true
		}
	}
}

// Arriving reports whether friends are still giving a new board their bulletins.
func (b *Board) Arriving(now time.Duration) bool { return b.arrival.lost && b.arrival.awaited(now) }

func (a *arrival) awaited(now time.Duration) bool {
	return now < a.until && len(a.lists)+len(a.numbers) > 0
}

// Unchecked reports whether the board has senders, and no friend has yet brought it up to date.
func (b *Board) Unchecked(now time.Duration) bool {
	a := &b.arrival
	return len(b.senders) > 0 && (a.until == 0 || a.awaited(now) || now < a.until && len(a.ended) > 0)
}

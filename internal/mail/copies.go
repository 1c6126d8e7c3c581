package mail

// MostCopies is a record's own disk and those of two friends.
const MostCopies = 3

// Confirmations counts the writes that clients' calls have waited for, by the disks that held each when the wait ended.
// A call can make any number of writes, in any part of the node. Readings from before and after it cover them all.
type Confirmations [MostCopies + 1]uint64

// FewestSince is the fewest copies of any write since an earlier reading, or 0 if there was none.
// Other calls in that time can make it lower, and never higher.
func (c Confirmations) FewestSince(before Confirmations) int {
	for copies := range c {
		if c[copies] != before[copies] {
			return copies
		}
	}
	return 0
}

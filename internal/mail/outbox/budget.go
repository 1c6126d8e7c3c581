package outbox

// A letter stays in memory until it is settled, and so does the queue of its name. These are the bytes that each takes
// at a start, with the index of the letter's batch. The pending letters may take half of [Config.Memory]. The unconfirmed
// ones have the other half, so mail that has failed keeps out no new mail.
const (
	letterMemory = 1000
	queueMemory  = 2000
)

// share is how much of their half so many letters take, in sixteenths.
func (o *Outbox) share(letters, names int) int {
	if o.Memory == 0 {
		return 0
	}
	return int((int64(letters)*letterMemory + int64(min(letters, names))*queueMemory) * 2 * 16 / o.Memory)
}

// memoryFor lets urgent mail go a sixteenth further.
func (o *Outbox) memoryFor(urgent bool) bool {
	share := o.share(o.deadlines.Len(), o.queued)
	return share < 16 || urgent && share < 17
}

// hogs reports whether one name's letters take as much as is still free. So names that are off leave room for others.
func (o *Outbox) hogs(letters int) bool { return o.share(o.deadlines.Len()+letters, o.queued) >= 16 }

package outbox

// A letter stays in memory until it is settled, and so does the queue of its name. These are the bytes that each takes
// at most, with the index of the letter's batch. The pending letters may take half of [Config.Memory], and the
// unconfirmed ones the rest.
const (
	letterMemory = 1350
	queueMemory  = 2450
)

// share is how much of their half so many letters take, in sixteenths.
func (o *Outbox) share(letters, names int) int {
	if o.Memory == 0 {
		return 0
	}
	return int((int64(letters)*letterMemory + int64(min(letters, names))*queueMemory) * 2 * 16 / o.Memory)
}

// excused is how many pending letters keep out no new mail. An earlier release wrote one for each name of an alert, whatever
// its memory, and those cannot be unwritten. So the alerts' letters of earlier boots count for eleven sixteenths at most.
func (o *Outbox) excused() int {
	return max(0, o.inherited-int(o.Memory/2*11/16/(letterMemory+queueMemory)))
}

func (o *Outbox) countInherited(m *message, by int) {
	if m.shared != 0 && !o.log.Fresh(m.number) {
		o.inherited += by
	}
}

// filled is the share of the pending letters, with so many more.
func (o *Outbox) filled(more int) int {
	return o.share(max(0, o.deadlines.Len()-o.excused()+more), o.queued)
}

// memoryFor lets urgent mail go a sixteenth further. It overlooks so many letters.
func (o *Outbox) memoryFor(urgent bool, overlooked int) bool {
	share := max(o.filled(-overlooked), o.share(len(o.settling)+len(o.noted), 0)) // outcomes that wait for a friend cannot be shelved
	return share < 16 || urgent && share < 17
}

func (o *Outbox) waiting() int { return o.deadlines.Len() + o.overdue.Len() }

// hogs reports whether one name's letters take as much as is still free for pending ones, or half as much as is free in all.
// So names that are off leave room for others, and their failed letters need not be abandoned. Letters that are aside count by half,
// and let one at a time through for their neighbours until they take seven eighths.
func (o *Outbox) hogs(q *queue) bool {
	letters, _ := q.inLine()
	all, aside := letters+q.cancelled.letters+q.unheard.letters, q.letters-letters
	return letters > 0 && o.filled(letters+aside/2) >= 16 || aside > 0 && o.filled(aside/7) >= 16 ||
		o.share(o.waiting()-o.excused()+2*all, o.queued) >= 32
}

// failedMailCrowdsOut reports whether unconfirmed letters to many names are about to keep out all new mail.
func (o *Outbox) failedMailCrowdsOut() bool {
	return o.share(o.overdue.Len(), o.queued) > 12 && o.share(o.waiting(), o.queued) >= 30
}

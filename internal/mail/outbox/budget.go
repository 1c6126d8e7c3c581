package outbox

// A letter stays in memory until it is settled, and so does the queue of its name. These are the bytes that each takes
// at most, with the index of the letter's batch. The pending letters may take half of [Config.Memory], and the
// unconfirmed ones the rest.
const (
	letterMemory = 1350
	queueMemory  = 2450
)

// A budget shares that memory.
type budget struct {
	component
	inherited int // pending letters; see excused
}

// share is how much of their half so many letters take, in sixteenths.
func (b *budget) share(letters, names int) int {
	if b.o.Memory == 0 {
		return 0
	}
	return int((int64(letters)*letterMemory + int64(min(letters, names))*queueMemory) * 2 * 16 / b.o.Memory)
}

// excused is how many pending letters keep out no new mail. An earlier release wrote one for each name of an alert, whatever
// its memory, and those cannot be unwritten. So the alerts' letters of earlier boots count for eleven sixteenths at most.
func (b *budget) excused() int {
	return max(0, b.inherited-int(b.o.Memory/2*11/16/(letterMemory+queueMemory)))
}

func (b *budget) countInherited(m *message, by int) {
	if m.shared != 0 && !b.log.Fresh(m.number) {
		b.inherited += by
	}
}

// filled is the share of the pending letters, with so many more.
func (b *budget) filled(more int) int {
	return b.share(max(0, b.o.timetable.deadlines.Len()-b.excused()+more), b.o.queued)
}

// memoryFor lets urgent mail go a sixteenth further. It overlooks so many letters.
func (b *budget) memoryFor(urgent bool, overlooked int) bool {
	share := max(b.filled(-overlooked), b.share(len(b.o.settlement.settling)+len(b.o.settlement.noted), 0)) // outcomes that wait for a friend cannot be shelved
	return share < 16 || urgent && share < 17
}

// hogs reports whether one name's letters take as much as is still free for pending ones, or half as much as is free in all.
// So names that are off leave room for others, and their failed letters need not be abandoned. Letters that are aside count by half,
// and let one at a time through for their neighbours until they take seven eighths.
func (b *budget) hogs(q *queue) bool {
	letters, _ := q.inLine()
	all, aside := letters+q.cancelled.letters+q.unheard.letters, q.letters-letters
	return letters > 0 && b.filled(letters+aside/2) >= 16 || aside > 0 && b.filled(aside/7) >= 16 ||
		b.share(b.o.timetable.waiting()-b.excused()+2*all, b.o.queued) >= 32
}

// failedMailCrowdsOut reports whether unconfirmed letters to many names are about to keep out all new mail.
func (b *budget) failedMailCrowdsOut() bool {
	return b.share(b.o.timetable.overdue.Len(), b.o.queued) > 12 && b.share(b.o.timetable.waiting(), b.o.queued) >= 30
}

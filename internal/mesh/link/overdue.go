package link

import (
	"slices"
	"time"
)

// When a wire slows down, every timer runs out while its packet is still in the queue. The first answer that comes after
// that shows it. The packets behind that one are then no more likely to be lost than any, and whatever is sent meanwhile
// only makes the queue longer. So the link waits until a later answer has named them, or has passed them over.

// onlyOverdue reports whether a flight that was given up has been answered after that long, far beyond the link's delay.
func (l *Link) onlyOverdue(f *flight, roundTrip time.Duration) bool {
	return f.missed && !f.overtaken && roundTrip > l.meter.base()+leastSilence && !l.hasty()
}

// doubtLosses takes back the resends that have yet to leave, of the flights after the newest that has been answered.
func (l *Link) doubtLosses(newest uint32) {
	s := l.session
	l.narrows.doubt()
	for i := range s.flights {
		if f, c := &s.flights[i], s.flights[i].parcel; f.number > newest && f.missed && c != nil && !c.done && f.number > c.sentAfter {
			f.unproven, c.resend = true, false
		}
	}
}

// awaitsOverdue reports whether such a parcel may still be in the queue.
func (l *Link) awaitsOverdue() bool {
	s := l.session
	return s.short.acknowledged < s.queuedUpTo && !l.hasty() && slices.ContainsFunc(s.flights, func(f flight) bool {
		return f.missed && f.size > pingBytes && s.short.acknowledged < f.number && f.number <= s.queuedUpTo
	})
}

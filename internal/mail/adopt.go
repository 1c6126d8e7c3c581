package mail

import "time"

// awaitsEarlierLetters reports whether a friend may be about to bring back letters that this one would pass, and so void.
// A copy comes back in no order. And the friend that answers last may have been the only keeper in reach before the loss.
func (b *Box) awaitsEarlierLetters(now time.Duration, l *letter) bool {
	h := b.history
	if l.recovered && h.Flowing && !h.Complete && now < b.bootedAt+longestFetch {
		return true
	}
	since := now - b.firstLinkAt
	return h.Behind && !h.Final && l.to != b.name && since >= 0 && (since < stragglerPatience || h.Flowing && since < fetchPatience)
}

// adoptLetters takes up the letters of earlier boots that are on disk and not yet in memory.
func (b *Box) adoptLetters(now time.Duration) {
	var found []*letter
	for key, value := range b.records(letterKeys) {
		if l, _, err := decodeLetter(positionOfKey(key, letterKeys), value); err == nil && b.letters[l.id] == nil {
			b.recoverClock(l)
			found = append(found, l)
		}
	}
	for _, l := range found {
		b.adopt(now, l)
	}
	// Damage may have left a letter that was called unconfirmed with only its note. That is enough to ask after it.
	for key, value := range b.records(noteKeys) {
		id := positionOfKey(key, noteKeys)
		n, err := decodeNote(value)
		if _, settled := b.result(id); err == nil && n.failedAt.n != 0 && n.number != 0 && !settled && b.letters[id] == nil {
			b.adopt(now, &letter{id: id})
		}
	}
	for key := range b.records(restateKeys) {
		b.store.Delete(key)
		id := positionOfKey(key, restateKeys)
		if res, settled := b.result(id); settled {
			at := b.nextEvent()
			b.putEvent(at, res.event(id))
			b.awaitShowing(now, func(time.Duration, error) { b.shownEvent = at.n })
		}
	}
}

func (b *Box) adopt(now time.Duration, l *letter) {
	if n, err := decodeNote(b.store.Get(l.id.key(noteKeys))); err == nil {
		l.note = n
	}
	l.ready, l.recovered, l.abandoned = true, true, l.dropped || l.failedAt.n != 0
	if twin, same, found := b.findRepeat(l.tag); found && same && twin.boot < l.id.boot {
		l.abandoned = true // or it could arrive after its twin was called expired
	}
	if l.failedAt.n != 0 {
		l.shown = unconfirmed
	}
	if b.store.Get(l.id.boot.key(bootKeys)) != nil {
		l.clock = b.clock(now, l.id.boot)
	} else { // only its note is left, which must not set the clock for letters that come back later
		l.clock = &clock{boot: l.id.boot, origin: now}
	}
	// The stored reading may be from long before the letter, which was accepted before this boot.
	l.clock.origin = min(l.clock.origin, b.bootedAt-(l.due-l.lifetime))
	l.due += l.clock.origin
	if l.dropped {
		l.due = min(l.due, now)
	}
	b.shareDeadline(now, l)
	b.expectTold(l)
	b.dispatch(b.enqueue(now, l))
}

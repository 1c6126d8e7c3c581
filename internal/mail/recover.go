package mail

import (
	"iter"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// catchUp follows the search for the node's history, and returns when it next gives up on something.
func (b *Box) catchUp(now time.Duration) (next time.Duration) {
	h := b.judgeHistory()
	if h != b.history {
		fetched := h.Fetches != b.history.Fetches
		if b.history = h; b.phase != catchingUp {
			if !h.Fetching || h.Complete {
				b.rebuildSources(h)
			}
			b.updateLineage(h)
		}
		if b.phase == open {
			if fetched {
				b.adoptLetters(now)
			}
			b.reviewAllHeld()
			b.host.InboxGrew()
			b.host.OutcomesGrew()
		}
	}
	if b.talking {
		return wire.Never
	}
	talkAt, openAt := wire.Never, b.bootedAt+alonePatience
	if h.Fetching && b.store.Failing() && b.phase == catchingUp { // it could not open anyway, and the copy needs the disk
		b.firstLinkAt = now
	}
	if h.Behind || b.clientsObject() {
		openAt = b.bootedAt + lostPatience
	}
	switch {
	case h.Complete || h.Final:
		talkAt, openAt = now, now
	case b.firstLinkAt != wire.Never:
		if talkAt = b.firstLinkAt + historyPatience; h.Fetching {
			talkAt = b.firstLinkAt + fetchPatience
		}
		openAt = talkAt
	}
	if b.phase == catchingUp {
		if now < openAt {
			return openAt
		}
		// The box opens without waiting for the new lineage to be written, so that a full disk can still be read.
		b.await(now, &b.safe, func(now time.Duration, _ error) { b.safeAt = now })
		b.openedAlone, b.unkept = b.firstLinkAt == wire.Never, true
		b.await(now, &b.kept, func(time.Duration, error) {
			if b.unkept = false; b.phase == open {
				b.host.InboxGrew()
			}
		})
		b.phase, b.openBy = opening, max(b.bootedAt+lostPatience, now+2*lobbyPatience)
		b.mergedEntries = b.mergedEntries || !h.Complete // the last boot may have stopped halfway through a copy
		b.rebuildSources(h)
		b.witnessed = h.Final && b.clientsAgree() // no friend has more, and the new lineage would give up its claims
		b.beginLineage(h)
		b.raiseFence(now)
		b.adoptHeld(now)
		b.store.Start()
	}
	if b.phase == opening {
		// An old disk may hold back an entry that a client has read, and would miss in its first listing.
		if openAt = b.safeAt; openAt != wire.Never && b.heldBriefly() {
			openAt += lobbyPatience
		}
		// Deadlines do not wait for a large backlog to cross a slow link.
		if b.store.Copies() > 1 {
			openAt = min(openAt, b.openBy)
		}
		// With a full disk, friends' copies may be among the writes that it waits for.
		if now < openAt && (!b.store.Failing() || h.Fetching) {
			return openAt
		}
		b.open(now)
	}
	if b.safeAt == wire.Never && !b.store.Failing() { // no letter may leave that the keepers have yet to get
		return wire.Never
	}
	if !h.Complete { // or a sender would be told of doubt that the clients are about to clear
		talkAt = max(talkAt, b.witnessAt)
	}
	if now < talkAt {
		return talkAt
	}
	b.weighTestimony(now)
	b.startTalking(now)
	return wire.Never
}

func (b *Box) open(now time.Duration) {
	b.phase, b.witnessAt = open, max(b.bootedAt+2*clientPatience, now+clientPatience)
	b.adoptLetters(now)
	for key := range b.store.Scan(bootKeys, "") {
		boot := bootOfKey(key, bootKeys)
		if b.sure(b.history) && !slices.ContainsFunc(b.clocks.list, func(c *clock) bool { return c.boot == boot }) {
			b.store.Delete(key)
		}
	}
	b.host.InboxGrew()
	b.host.OutcomesGrew()
}

func (b *Box) startTalking(now time.Duration) {
	b.talking = true
	for _, d := range b.early {
		b.Receive(now, d)
	}
	b.early = nil
	for _, name := range slices.Sorted(maps.Keys(b.peers)) {
		b.dispatch(b.peers[name])
	}
}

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

// reindex rebuilds the indexes of a damaged disk. Keepers bring back only facts.
func (b *Box) reindex() {
	for key := range b.store.Scan(repeatKeys, "") {
		b.store.Delete(key)
	}
	for key, value := range b.records(letterKeys) {
		if l, _, err := decodeLetter(positionOfKey(key, letterKeys), value); err == nil {
			b.indexRepeat(l.id, l.tag)
		}
	}
	for key, value := range b.records(noteKeys) {
		if n, err := decodeNote(value); err == nil && n.failedAt.n != 0 {
			b.putEvent(n.failedAt, n.event(positionOfKey(key, noteKeys), unconfirmed))
		}
	}
	for _, prefix := range []string{resultKeys, archiveKeys} {
		for key, value := range b.records(prefix) {
			if res, err := decodeResult(value); err == nil {
				b.indexResult(positionOfKey(key, prefix), res)
			}
		}
	}
	// A client may have seen an event whose result is gone. The letter must not come back from a keeper and fail.
	for key, value := range b.records(eventKeys) {
		e, err := decodeEvent(value)
		if _, settled := b.result(e.id); err != nil || settled {
			continue
		}
		if e.fate < delivered {
			if b.store.Get(e.id.key(noteKeys)) == nil { // it would never settle, unless a keeper brings both back
				b.store.Delete(key)
				b.events--
			}
			continue
		}
		b.putResult(e.id, result{positionOfKey(key, eventKeys), e.to, e.tag, e.fate})
	}
}

// records is a scan during which the disk may be read.
func (b *Box) records(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var keys []string
		for key := range b.store.Scan(prefix, "") {
			keys = append(keys, key)
		}
		for _, key := range keys {
			if value := b.store.Get(key); value != nil && !yield(key, value) {
				return
			}
		}
	}
}

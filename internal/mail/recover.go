package mail

import (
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
			b.freeOverruled(h)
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
	case h.Concluded():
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
		b.resendUnrecalled()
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
		b.freeOverruled(h)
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
	if b.talking = true; b.history.Behind {
		b.runDeadlines(now) // or a letter that the lost disk called unconfirmed would be pending until its result is safe
	}
	for _, d := range b.early {
		b.Receive(now, d)
	}
	b.early = nil
	for _, name := range slices.Sorted(maps.Keys(b.peers)) {
		b.dispatch(b.peers[name])
	}
}

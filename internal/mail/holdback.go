package mail

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/wire"
)

// holdback keeps an inbox entry from clients and receipts until every boot that could own its era would find it.
//
// That is nearly always so once the keepers have it. But if most friends went out of reach meanwhile, the few that are
// left cannot answer for the era that it was taken under. The sender is then asked to rename its letter to the current
// era, and the entry is shown once it has. Cursors step over held entries, so other senders' mail does not wait.
type holdback struct {
	held       map[identity.Name]*heldMail
	heldAt     map[position]bool
	releasedAt keeper.Ticket // receipts wait for this, or a crash could hold back what they call taken
}

// heldMail is the held entries of one sender, in order.
type heldMail struct {
	entries []*heldEntry
	owed    *reply // a receipt that had to leave some of them out
}

type heldEntry struct {
	at       position
	place    position // in its stream
	tag      tag
	era      era           // that its sender is known to name
	kept     bool          // the keepers have confirmed it since
	released keeper.Ticket // it may be shown once this is on disk, or a crash would hold it back again; 0 until then
	settled  bool          // its sender has moved on, which takes a lost disk, so it may never rename the letter
}

// holdBack holds an entry until its keepers have it, at least.
func (b *Box) holdBack(now time.Duration, at position, e entry, under era) {
	if b.held == nil {
		b.held, b.heldAt = map[identity.Name]*heldMail{}, map[position]bool{}
	}
	if b.held[e.from] == nil {
		b.held[e.from] = &heldMail{}
	}
	h := &heldEntry{at: at, place: e.place(), tag: e.tag}
	b.held[e.from].entries, b.heldAt[at] = append(b.held[e.from].entries, h), true
	b.holdUnder(now, e.from, h, under)
}

func (b *Box) holdUnder(now time.Duration, from identity.Name, h *heldEntry, under era) {
	h.era, h.kept = under, false
	b.store.Put(h.at.key(heldKeys), under.append(nil))
	b.await(now, &b.kept, func(time.Duration, error) {
		h.kept = h.era == under
		b.reviewHeld(from)
	})
}

// adoptHeld takes up the entries that earlier boots left held on this disk.
func (b *Box) adoptHeld(now time.Duration) {
	for key, value := range b.records(heldKeys) {
		at := positionOfKey(key, heldKeys)
		if e, err := decodeEntry(b.store.Get(at.key(inboxKeys))); err == nil {
			b.holdBack(now, at, e, readEra(wire.NewReader(value)))
		} else {
			b.store.Delete(key)
		}
	}
}

// hearSender notes what a request says of the letters whose entries are held.
func (b *Box) hearSender(now time.Duration, from identity.Name, q *request, src *source) {
	mail := b.held[from]
	if mail == nil {
		return
	}
	for _, h := range mail.entries {
		if h.settled = h.settled || h.place.boot != src.current; h.place.boot != q.stream {
			continue
		}
		h.settled = h.settled || h.place.n < q.settled
		if h.released == 0 && h.era != q.era && q.era == b.current && q.names().has(h.place.n) {
			src.find(q.stream).noteTaken(h.at.boot, h.place.n, q.era, q.overrules().has(h.place.n))
			b.holdUnder(now, from, h, q.era)
		}
	}
	b.reviewHeld(from)
}

// findable reports whether every later boot that owns a held entry's era will know of it.
func (b *Box) findable(from identity.Name, h *heldEntry) bool {
	if !h.kept || b.takes(from, h.era) {
		return h.kept
	}
	if !b.live(h.at.boot) && b.history.Behind && b.history.Concluded() {
		return true // an old disk may hold back what was shown since, and its sender would never ask again
	}
	trace := b.store.Trace()
	informed := b.history.Concluded() || b.begun.has(h.era) // of any boot that refused it
	return informed && (h.settled || trace.Known && h.era.plain() || trace.Unanimous)
}

// reviewHeld releases those of a sender's entries that need wait no longer.
func (b *Box) reviewHeld(from identity.Name) {
	mail := b.held[from]
	if mail == nil {
		return
	}
	var blocked []bootID
	released := false
	for _, h := range mail.entries {
		switch {
		case h.released != 0 || slices.Contains(blocked, h.place.boot):
		case b.findable(from, h):
			b.store.Delete(h.at.key(heldKeys))
			b.rememberTag(h.at, from, h.tag, h.place)
			h.released, released = b.store.Ticket(), true
		case !h.settled:
			blocked = append(blocked, h.place.boot)
		}
	}
	if !released {
		return
	}
	b.releasedAt = b.store.Ticket()
	b.await(0, &b.durable, func(time.Duration, error) { b.showReleased(from) })
	if mail.owed != nil {
		b.owe(*mail.owed)
		mail.owed = nil
	}
}

func (b *Box) showReleased(from identity.Name) {
	mail := b.held[from]
	if mail == nil {
		return
	}
	mail.entries = slices.DeleteFunc(mail.entries, func(h *heldEntry) bool {
		shown := h.released != 0 && h.released <= b.store.Durable()
		if shown {
			delete(b.heldAt, h.at)
		}
		return shown
	})
	if len(mail.entries) == 0 {
		delete(b.held, from)
	}
	if b.phase == open {
		b.host.InboxGrew()
	}
}

func (b *Box) reviewAllHeld() {
	for _, from := range slices.Sorted(maps.Keys(b.held)) {
		b.reviewHeld(from)
	}
}

// leaveOutHeld ends a receipt's verdicts before the first entry that is still held.
func (b *Box) leaveOutHeld(r reply, c *receipt) {
	mail := b.held[r.to]
	if mail == nil {
		return
	}
	for _, h := range mail.entries {
		if h.place.boot == r.stream && !h.settled && h.released == 0 && c.progress.verdict(h.place.n) == taken {
			c.held, c.progress.next, c.partial, c.have = cmp.Or(c.held, c.progress.next), h.place.n, 0, 0
			mail.owed = &r
		}
	}
}

// heldBriefly reports whether some entry waits only for answers that are on their way.
func (b *Box) heldBriefly() bool {
	for _, mail := range b.held {
		unkept := slices.ContainsFunc(mail.entries, func(h *heldEntry) bool { return !h.kept })
		if trace := b.store.Trace(); b.releasedAt > b.store.Durable() || unkept && b.store.Copies() > 1 || trace.Expected || trace.Known && !trace.Unanimous && b.history.Final {
			return true
		}
	}
	return false
}

func (b *Box) followsHeld(e entry) bool {
	mail := b.held[e.from]
	return mail != nil && slices.ContainsFunc(mail.entries, func(h *heldEntry) bool {
		return !h.settled && h.place.boot == e.id.boot && h.place.n < e.number
	})
}

// firstHeld is the earliest boot that has a held entry.
func (b *Box) firstHeld() bootID {
	first := ^bootID(0)
	for at := range b.heldAt {
		first = min(first, at.boot)
	}
	return first
}

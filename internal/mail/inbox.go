package mail

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/wire"
)

type inbox struct {
	fromOthers, fromSelf entries
	inboxBytes           int
	acked                map[bootID][]span
	lastAcked            account // of the cursor that was last acknowledged
	unswept              bool    // acknowledged entries may still be on disk
	sweptAt              keeper.Ticket
	readBlind            map[messageKey]position     // entries of earlier boots that were shown before every friend had answered
	mergedEntries        bool                        // since the records were last checked
	siftedAt             keeper.History              // when overruled entries were last freed
	strays               map[position]bool           // entries of a damaged disk that may have to go
	hearsay              map[identity.Name][]hearsay // not yet weighed
	ackedBefore          []bootID                    // whose entries had been acknowledged before this boot

	arrivals   map[identity.Name]*arrival
	stale      timers[*arrival]
	heldPieces int
	replies    []reply
	replyIndex map[replyKey]int
	unsent     int // receipts that wait for a sync
}

// entries counts one of this boot's two series. A node's mail to itself has its own, so that it never waits behind
// mail that is hidden for lack of a keeper.
type entries struct{ last, shown uint64 }

type entry struct {
	from   identity.Name
	id     position // with no number, if it has a tag
	tag    tag
	number uint64 // in its stream
	hops   int
	body   []byte
}

// place is where its letter stands in its stream.
func (e entry) place() position { return position{e.id.boot, e.number} }

func (e entry) encode() []byte {
	b := e.tag.append(e.id.append(wire.AppendBytes(make([]byte, 0, len(e.from)+len(e.body)+40), e.from)))
	return append(binary.AppendUvarint(binary.AppendUvarint(b, e.number), uint64(e.hops)), e.body...)
}

func decodeEntry(b []byte) (entry, error) {
	r := wire.NewReader(b)
	e := entry{identity.ReadName(r), readPosition(r), readTag(r), readNumber(r), r.Int(1 << 16), r.Rest()}
	return e, r.Close()
}

func (b *Box) countEntry(value []byte, sign int) {
	b.status.Unread += sign
	b.inboxBytes += sign * (len(value) + messageOverhead)
}

func (b *Box) dropEntry(key string) {
	if value := b.store.Get(key); value != nil {
		b.countEntry(value, -1)
		b.store.Delete(key)
	}
}

func (b *Box) loadInbox() {
	for key, value := range b.store.Scan(ackedKeys, "") {
		b.noteAcked(decodeAcked(key, value))
	}
	b.ackedBefore = slices.Collect(maps.Keys(b.acked))
	for _, value := range b.store.Scan(inboxKeys, "") {
		b.countEntry(value, +1)
	}
}

func (b *Box) inboxFull() bool { return b.inboxBytes >= maxInboxBytes }

// deliver adds an entry. Clients see it once a friend has it too, or a lost disk could make them see it twice.
func (b *Box) deliver(now time.Duration, e entry) {
	boot, run := b.self.boot, &b.fromOthers
	if e.from == b.name {
		boot, run = boot.twin(), &b.fromSelf
	}
	run.last++
	n, value := run.last, e.encode()
	b.store.Put(position{boot, n}.key(inboxKeys), value)
	b.countEntry(value, +1)
	b.status.Received++
	written := b.store.Mark()
	b.awaitFor(now, e.from, func(time.Duration, error) {
		run.shown, b.readable = max(run.shown, n), b.readable.Later(written)
		b.host.InboxGrew()
	})
	if at := (position{boot, n}); e.from == b.name {
		b.rememberTag(at, e.from, e.tag, e.place())
	} else {
		b.holdBack(now, at, e, b.current)
	}
}

// Inbox returns at most limit messages after the cursor, and the cursor to go on from.
// With "" it starts at the oldest message that is not acknowledged.
func (b *Box) Inbox(after string, limit int) (list []Message, next string, err error) {
	h := b.history
	series := series{
		prefix: inboxKeys, shown: b.fromOthers.shown, shownTwin: b.fromSelf.shown, freed: b.acked,
		dense: h.Fetching || !h.Concluded(), porous: !h.Final, withheld: b.withholds,
	}
	if b.awaitsKeeper() {
		if after == "" {
			return nil, "", ErrCatchingUp // an empty list would say that there is no unread mail
		}
		limit = 0
	}
	next, err = b.list(series, after, limit, func(c *cursor, at position, value []byte) bool {
		e, err := decodeEntry(value)
		if err != nil || !b.shows(at, e) || !b.noteRead(c, e) {
			return false
		}
		list = append(list, Message{messageID(e.from, e.id, e.tag), e.from, e.body, e.hops})
		return true
	})
	return list, next, err
}

// withholds reports whether a cursor must leave an entry for later. An earlier boot's entry may follow one that is
// held, if a disk was lost. And a copy comes back in no order, so until then an entry may only seem to be overruled,
// or may lack the record that keeps an owner of its era from refusing it.
func (b *Box) withholds(at position, value []byte) bool {
	if b.heldAt[at] || b.live(at.boot) {
		return b.heldAt[at]
	}
	if b.strays[at] || b.store.Get(at.key(inboxKeys)) == nil { // a scan does not see at once that one was dropped
		return true
	}
	e, err := decodeEntry(value)
	return err == nil && (b.followsHeld(e) || b.history.Fetching && (b.overruled(at, e) || b.unrecorded(e)))
}

// Ack frees the messages up to a cursor. It calls done exactly once, perhaps before it returns.
func (b *Box) Ack(now time.Duration, text string, done func(error)) {
	c, err := b.parseCursor(inboxKeys, text, false)
	if err == nil && text == "" {
		err = ErrBadCursor
	}
	if err != nil {
		done(err)
		return
	}
	for boot, ok := b.nextBoot(inboxKeys, 0); ok && boot < c.floor; boot, ok = b.nextBoot(inboxKeys, boot+1) {
		c.mark(mark{boot, []span{everything}})
	}
	for _, p := range c.marks {
		b.acknowledge(p)
	}
	b.lastAcked = c.account
	b.sweepInbox()
	b.await(now, &b.requests, func(_ time.Duration, err error) { done(err) })
}

func decodeAcked(key string, value []byte) mark {
	return mark{bootOfKey(key, ackedKeys), readSpans(wire.NewReader(value), maxAckedSpans)}
}

func (b *Box) noteAcked(m mark) {
	if b.acked == nil {
		b.acked = map[bootID][]span{}
	}
	b.acked[m.boot], b.unswept = m.passed, true
}

func (b *Box) acknowledge(m mark) {
	m.passed = unite(m.passed, b.acked[m.boot])
	if m.passed = m.passed[:min(len(m.passed), maxAckedSpans)]; !slices.Equal(m.passed, b.acked[m.boot]) {
		b.noteAcked(m)
		b.store.Put(m.boot.key(ackedKeys), appendSpans(nil, m.passed))
	}
}

// sweepInbox deletes acknowledged entries, as fast as the keepers can follow. A flood keeps them behind all the time,
// and must not stop it, or the inbox would fill with mail that has been read.
func (b *Box) sweepInbox() {
	if !b.unswept || b.store.Backlog() >= receiveBacklog {
		return
	}
	step := 2048
	if b.store.Backlog() >= choreBacklog {
		step = 256
	}
	var keys []string
	boots := slices.Sorted(maps.Keys(b.acked))
	for _, boot := range boots {
		for _, freed := range b.acked[boot] {
			for key := range b.store.Scan(boot.key(inboxKeys), position{boot, freed.from}.key(inboxKeys)) {
				if len(keys) == step || !freed.has(positionOfKey(key, inboxKeys).n) {
					break
				}
				keys = append(keys, key)
			}
		}
	}
	for _, key := range keys {
		b.dropEntry(key)
	}
	b.sweptAt = b.store.Ticket()
	if b.unswept = len(keys) == step; b.unswept {
		return
	}
	for _, boot := range boots[:max(0, len(boots)-maxAckedBoots)] {
		if first, ok := b.nextBoot(inboxKeys, boot); boot != b.self.boot && boot != b.self.boot.twin() && (!ok || first != boot) {
			delete(b.acked, boot)
			b.store.Delete(boot.key(ackedKeys))
		}
	}
}

func (b *Box) runInbox(now time.Duration) (next time.Duration) {
	if b.unswept && b.sweptAt <= b.store.Durable() {
		b.sweepInbox()
	}
	for b.stale.next() <= now {
		b.discard(b.stale.pop())
	}
	return b.stale.next()
}

func (b *Box) mergeEntry(key string, value []byte) {
	at := positionOfKey(key, inboxKeys)
	if b.recalled != nil {
		b.recalled.entries[at] = true
	}
	if covers(b.acked[at.boot], at.n) || b.store.Get(key) != nil {
		return
	}
	e, err := decodeEntry(value)
	if twin, held := b.findTwin(e.from, e.tag, e.place()); err == nil && twin && !held {
		b.acknowledge(mark{at.boot, []span{only(at.n)}}) // its repeat has been shown in its place
		return
	}
	b.store.Put(key, value)
	b.mergedEntries = true
	b.markReadable(0)
	if b.countEntry(value, +1); err == nil {
		b.rememberTag(at, e.from, e.tag, e.place())
	}
}

func (b *Box) mergeAcked(key string, value []byte) {
	m := decodeAcked(key, value)
	if r := b.recalled; r != nil {
		r.freed[m.boot] = unite(r.freed[m.boot], m.passed)
	}
	b.acknowledge(m)
	b.sweptAt = b.store.Ticket()
}

package mail

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/wire"
)

// A fate is a state with its reason.
type fate uint8

const (
	pending fate = iota
	unconfirmed
	delivered
	expired
	unknown
)

func readFate(r *wire.Reader) fate { return fate(r.Int(int(unknown))) }

func (b *Box) outcome(e event) Outcome {
	o := Outcome{ID: messageID(b.name, e.id, e.tag), To: e.to, State: Failed}
	switch e.fate {
	case pending:
		o.State = Pending
	case delivered:
		o.State = Delivered
	case unconfirmed:
		o.Reason = Unconfirmed
	case expired:
		o.Reason = Expired
	case unknown:
		o.Reason = Unknown
	}
	return o
}

// An event is one change of a letter's state.
type event struct {
	id   position
	to   identity.Name
	tag  tag
	fate fate
}

func (e event) encode() []byte {
	return append(e.tag.append(wire.AppendBytes(e.id.append(nil), e.to)), byte(e.fate))
}

func decodeEvent(b []byte) (event, error) {
	r := wire.NewReader(b)
	e := event{readPosition(r), identity.ReadName(r), readTag(r), readFate(r)}
	return e, r.Close()
}

// A result replaces a letter that is settled.
type result struct {
	at   position // of its event
	to   identity.Name
	tag  tag
	fate fate
}

func (res result) event(id position) event { return event{id, res.to, res.tag, res.fate} }

func (res result) encode() []byte { return res.event(res.at).encode() }

func decodeResult(b []byte) (result, error) {
	e, err := decodeEvent(b)
	if err == nil && e.fate < delivered {
		err = wire.ErrMalformed
	}
	return result{e.id, e.to, e.tag, e.fate}, err
}

type outcomes struct {
	lastEvent, shownEvent uint64 // of this boot
	unshown               waiters
	events, keptResults   int
	archivedTo            string // the event from which to look for results to archive
	prunedAt              keeper.Ticket
}

func (b *Box) loadOutcomes() {
	for range b.store.Scan(eventKeys, "") {
		b.events++
	}
	for range b.store.Scan(resultKeys, "") {
		b.keptResults++
	}
}

func (b *Box) result(id position) (result, bool) {
	value := b.store.Get(id.key(resultKeys))
	if value == nil {
		value = b.store.Get(id.key(archiveKeys))
	}
	res, err := decodeResult(value)
	return res, err == nil
}

func (b *Box) putEvent(at position, e event) {
	if key := at.key(eventKeys); b.store.Get(key) == nil {
		b.store.Put(key, e.encode())
		b.events++
	}
}

func (b *Box) putResult(id position, res result) {
	for _, key := range [...]string{id.key(letterKeys), id.key(noteKeys)} {
		if b.store.Get(key) != nil {
			b.store.Delete(key)
		}
	}
	b.store.Put(id.key(resultKeys), res.encode())
	b.keptResults++
	b.indexResult(id, res)
}

func (b *Box) indexResult(id position, res result) {
	b.putEvent(res.at, res.event(id))
	b.indexRepeat(id, res.tag)
}

func (b *Box) nextEvent() position {
	b.lastEvent++
	return position{b.self.boot, b.lastEvent}
}

// fail marks a letter unconfirmed.
func (b *Box) fail(now time.Duration, l *letter) {
	l.abandoned, l.failedAt = true, b.nextEvent()
	b.store.Put(l.id.key(noteKeys), l.note.encode())
	b.putEvent(l.failedAt, l.event(l.id, unconfirmed))
	b.markReadable(now)
	b.awaitShowing(now, func(time.Duration, error) {
		b.count(l, -1)
		l.shown, b.shownEvent = unconfirmed, l.failedAt.n
		b.count(l, +1)
	})
}

// settle gives a letter its final state.
func (b *Box) settle(now time.Duration, l *letter, f fate) {
	at := b.nextEvent()
	l.decided = true
	b.deadlines.stop(l)
	b.putResult(l.id, result{at, l.to, l.tag, f})
	b.markReadable(now)
	due := max(now, l.due)
	if f == expired && l.recovered && l.failedAt.n != 0 && b.history.Behind {
		due += doubtPatience // no keeper may have the letter yet, and a repeat of its offer would then arrive
	}
	b.awaitShowing(due, func(time.Duration, error) {
		b.shownEvent = at.n
		b.remove(l)
	})
}

// awaitShowing runs something once the changes so far are safe, or are on disk and outcomePatience overdue.
// Changes are shown in order, so one that is due takes those before it along.
func (b *Box) awaitShowing(due time.Duration, run func(time.Duration, error)) {
	for i := len(b.unshown) - 1; i >= 0 && b.unshown[i].since > due; i-- {
		b.unshown[i].since = due
	}
	b.await(due, &b.unshown, run)
}

// showOutcomes lets clients see the changes that are safe. Only a deadline does not wait for a slow keeper: if that
// outcome is lost with the disk, the letter comes back, and may be unconfirmed until the destination is heard again.
func (b *Box) showOutcomes(now time.Duration) (next time.Duration) {
	shown := b.unshown.release(now, b.store.Safe())
	next = wire.Never
	for len(b.unshown) > 0 && b.unshown[0].ticket <= b.store.Durable() {
		if at := b.unshown[0].since + outcomePatience; now < at {
			next = at
			break
		}
		shown = b.unshown.release(now, b.unshown[0].ticket)
	}
	if shown {
		b.host.OutcomesGrew()
	}
	return next
}

// Sent returns the state of a message that this node accepted.
func (b *Box) Sent(id string) (Outcome, error) {
	if b.phase != open {
		return Outcome{}, ErrCatchingUp
	}
	at, t, ok := parseMessageID(b.name, id)
	if !ok {
		return Outcome{}, ErrNoSuchID
	}
	if indexed, same, found := b.findRepeat(t); found && same {
		at = indexed
	}
	if l := b.letters[at]; l != nil && l.tag == t {
		if f, known := b.toldFate(l); known {
			return b.outcome(l.event(at, f)), nil
		}
		if l.failedAt.n != 0 && (b.store.Failing() || l.recovered && l.due <= b.bootedAt) {
			return b.outcome(l.event(at, unconfirmed)), nil // true, though not yet safe, and a lost disk may have said it
		}
		return b.outcome(l.event(at, l.shown)), nil
	}
	if res, ok := b.result(at); ok && res.tag == t {
		return b.outcome(res.event(at)), nil
	}
	if h := b.history; h.Fetching || at.boot != b.self.boot && !h.Final && !b.sure(h) {
		return Outcome{}, ErrCatchingUp // a friend may yet bring it back
	}
	return Outcome{}, ErrNoSuchID
}

// Outcomes returns at most limit changes of state after the cursor ("" for the start), and the cursor to go on from.
func (b *Box) Outcomes(after string, limit int) (list []Outcome, next string, err error) {
	series := series{prefix: eventKeys, shown: b.shownEvent, dense: b.store.Failing()} // rebuilt events may wait for the disk
	next, err = b.list(series, after, limit, func(c *cursor, _ position, value []byte) bool {
		e, err := decodeEvent(value)
		if err != nil || b.outshone(e.id, e.tag) || !c.told.tell(e) {
			return false
		}
		list = append(list, b.outcome(e))
		return true
	})
	return list, next, err
}

// pruneOutcomes moves older results off the keepers, and forgets the oldest altogether, a batch at a time.
func (b *Box) pruneOutcomes() {
	const step = 256
	archive, forget := b.keptResults >= maxKeptResults+step, b.events >= maxEvents+step
	if !archive && !forget || b.prunedAt > b.store.Durable() || b.store.Backlog() >= choreBacklog {
		return
	}
	from := b.archivedTo
	if forget {
		from = ""
	}
	var keys []string
	for key := range b.store.Scan(eventKeys, from) {
		if at := positionOfKey(key, eventKeys); len(keys) == step || at.boot == b.self.boot && at.n > b.shownEvent {
			break
		}
		keys = append(keys, key)
	}
	for _, key := range keys {
		e, _ := decodeEvent(b.store.Get(key))
		res, settled := b.result(e.id)
		if settled = settled && e.fate != unconfirmed; settled && b.store.Get(e.id.key(resultKeys)) != nil {
			b.store.Delete(e.id.key(resultKeys))
			b.store.Put(e.id.key(archiveKeys), res.encode())
			b.keptResults--
		}
		if !forget {
			b.archivedTo = key + "\x00"
			continue
		}
		b.store.Delete(key)
		b.events--
		if settled {
			b.store.Delete(e.id.key(archiveKeys))
			b.forgetRepeat(e.id, res.tag)
		}
	}
	b.prunedAt = b.store.Ticket()
}

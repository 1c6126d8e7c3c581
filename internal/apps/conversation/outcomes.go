package conversation

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// A busy node's outcomes are read at this pace.
	listPause = 10 * time.Millisecond
	// An outcome's row waits this long for another write to share a commit with. The outbox has the outcome meanwhile.
	savePause = 3 * time.Second
)

// outcomes follows the sent messages of all books through the outbox's list of outcomes. That list can wait for a friend,
// and leaves out what the outbox has forgotten. So after news each open message is also asked for, at a pace that costs little.
type outcomes struct {
	open    map[string]openLine // by id
	cursor  string
	listAt  time.Duration
	toAsk   []string
	roundAt time.Duration

	listDue, roundDue bool
}

type openLine struct {
	book *Book
	line *line
}

// OutcomesGrew says that the outbox has news, or that the log has opened or closed.
func (s *Shelf) OutcomesGrew() {
	if s.sent.listDue, s.sent.roundDue = true, true; !s.node.HasState(s.tables) {
		s.due = 0
	} else if len(s.sent.open) > 0 {
		s.wakeAt(s.sent.listAt)
	}
}

func (b *Book) watch(l *line, id string) {
	o := &b.shelf.sent
	b.open[l], o.open[id], o.toAsk = id, openLine{b, l}, append(o.toAsk, id)
	b.shelf.wakeAt(0)
}

func (b *Book) unwatch(l *line) {
	if id, open := b.open[l]; open {
		delete(b.open, l)
		delete(b.shelf.sent.open, id)
	}
}

// followOutcomes returns when it must next be called.
func (s *Shelf) followOutcomes(now time.Duration) (next time.Duration) {
	o := &s.sent
	if len(o.open) == 0 {
		o.toAsk = nil
		return wire.Never
	}
	if o.listDue && now >= o.listAt {
		list, cursor, err := mail.GoOn(o.cursor, func(after string) ([]mail.Outcome, string, error) { return s.node.Outcomes(now, after, stepEffort) })
		if o.listDue, o.listAt = len(list) > 0, now+listPause; err == nil {
			o.cursor = cursor
		}
		for _, outcome := range list {
			s.ask(now, outcome.ID)
		}
	}
	if o.roundDue && now >= o.roundAt && len(o.toAsk) == 0 {
		o.toAsk, o.roundDue, o.roundAt = slices.Sorted(maps.Keys(o.open)), false, now+retryPause+time.Duration(len(o.open))*time.Millisecond
	}
	some := o.toAsk[:min(len(o.toAsk), stepEffort)]
	o.toAsk = o.toAsk[len(some):]
	for _, id := range some {
		s.ask(now, id)
	}
	switch {
	case len(o.toAsk) > 0:
		return now + stepPause
	case o.listDue:
		return o.listAt
	case o.roundDue:
		return o.roundAt
	}
	return wire.Never
}

func (s *Shelf) ask(now time.Duration, id string) {
	open, isOpen := s.sent.open[id]
	if !isOpen {
		return
	}
	outcome, err := s.node.Sent(now, id)
	if errors.Is(err, mail.ErrNoSuchID) && !errors.Is(err, mail.ErrNoSuchIDYet) {
		outcome = mail.Outcome{State: mail.Failed, Reason: mail.Unknown}
	} else if err != nil {
		s.sent.roundDue = true
		return
	}
	open.book.learn(now, open.line, open.line.facts&^unconfirmed|factsOf(outcome))
}

var factOfReason = map[mail.Reason]facts{mail.Expired: expired, mail.Unconfirmed: unconfirmed, mail.Unknown: unknown}

func factsOf(o mail.Outcome) facts {
	if o.State == mail.Delivered {
		return delivered
	} else if o.NoSuchPerson {
		return factOfReason[o.Reason] | noSuchPerson
	}
	return factOfReason[o.Reason]
}

// outcome goes by the surest fact, since two branches of a log may each have had one.
func (f facts) outcome() (client.State, client.Reason) {
	switch {
	case f&delivered != 0:
		return client.Delivered, ""
	case f&expired != 0:
		return client.Failed, client.Expired
	case f&unknown != 0:
		return client.Failed, client.Unknown
	case f&unconfirmed != 0:
		return client.Failed, client.Unconfirmed
	}
	return client.Pending, ""
}

// learn gives a line those facts in place of its own.
func (b *Book) learn(now time.Duration, l *line, f facts) {
	if f == l.facts {
		return
	}
	b.items = appendNews(b.items, l, f^l.facts)
	b.shelf.Changed(b.tray)
	if b.update(l, func() { l.facts, l.factAt = f, uint32(b.shelf.Date().Unix()) }); f&settled != 0 {
		b.unwatch(l)
	}
	b.saveSoon(now, l)
}

// learnNow is for a fact that nothing else keeps. The line may be nil.
func (b *Book) learnNow(now time.Duration, l *line, f facts) {
	if l != nil {
		b.learn(now, l, l.facts|f)
		if b.saveNow(now, l); l.saved&f == 0 && errors.Is(b.trouble, mail.ErrDiskFull) {
			b.saveInReserve(now, l, f)
		}
	}
}

// saveInReserve keeps a fact on a full disk. Such a disk takes no new lines, so those rows are few.
func (b *Book) saveInReserve(now time.Duration, l *line, f facts) {
	info, found := b.shelf.tables.Stat(b.key(asLocal, l.name()))
	put := b.factRow(l, f, b.timeOf(l, f), asLocal, info.Born)
	put.Table = newTable(put.Table.ID, state.Reserved, put.Table.Quota.Tombstones)
	if found && b.shelf.write(now, state.Change{Put: []state.Put{put}}) == nil {
		l.saved |= f
	}
}

func (b *Book) saveNow(now time.Duration, l *line) {
	b.saveSoon(now, l)
	b.saveAt = now
	b.saveFacts(now)
}

func (b *Book) saveSoon(now time.Duration, l *line) {
	if l.facts&lasting != l.saved {
		if len(b.unsaved) == 0 {
			b.saveAt = now + savePause
		}
		b.unsaved = append(b.unsaved, l)
		b.wakeAt(b.saveAt)
	}
}

// saveFacts gives them rows with their line's birth, so that they are erased and spared with it.
func (b *Book) saveFacts(now time.Duration) {
	s := b.shelf
	if len(b.unsaved) > 0 && now < b.saveAt {
		b.wakeAt(b.saveAt)
		return
	}
	for ; len(b.unsaved) > 0; b.unsaved = b.unsaved[1:] {
		l := b.unsaved[0]
		info, found := s.tables.Stat(b.key(asLocal, l.name()))
		if !found || l.status == gone {
			continue
		}
		to := l.storage
		if !s.tables.Fits(state.Evictable, shortText) {
			to = asLocal
		}
		var c state.Change
		for f := range (l.facts &^ l.saved).each {
			c.Put = append(c.Put, b.factRow(l, f, b.timeOf(l, f), to, info.Born))
		}
		if !b.mayWrite(now, asLocal) || b.failed(now, s.commit(now, c, asLocal, 256*len(c.Put), nil)) {
			return
		}
		l.saved = l.facts & lasting
	}
	b.unsaved = nil
}

func (b *Book) factKey(l *line, f facts, in storage) state.Key {
	return b.key(in, l.nameIn(factForm|byte(f)))
}

func (b *Book) factRow(l *line, f facts, at time.Time, to storage, born mark.Mark) state.Put {
	return state.Put{Key: b.factKey(l, f, to), Value: binary.AppendUvarint(nil, uint64(max(0, at.Unix()))), Born: born}
}

// timeOf returns when the book learned one of those facts of a line, or zero.
func (b *Book) timeOf(l *line, f facts) time.Time {
	seconds := uint64(l.factAt)
	for one := range (f & l.facts).each {
		if row, found, _ := b.shelf.tables.Get(b.factKey(l, one, asLocal)); found {
			seconds, _ = binary.Uvarint(row.Value)
			break
		}
	}
	return timeAt(seconds)
}

// timeAt takes Unix seconds, or 0 for none.
func timeAt(seconds uint64) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(seconds), 0).UTC()
}

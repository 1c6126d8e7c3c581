package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// After a restart, a node cannot tell whether an outcome had got its copy and been shown. To sync a note before showing each
// would cost every message a write. So the notes are written only while no friend can take outcomes. One says that an outcome is
// withheld, and has its letter's deadline. That outcome is then shown only after a second note, which releases it.
//
// Outcomes are listed in order, so a withheld one would hold up those of the node's mail to itself. Such an outcome gets a
// place among the lapses too, and a reader gets it from whichever series comes to it first.

// withholding is the state of those notes. Its marks are keys of outcomes.
type withholding struct {
	component
	from, to mark.Mark // the outcomes that await a release; none if to is below from
	seen     mark.Mark // the latest that has been considered

	releasing, releasedBy mark.Mark // the latest that a release covers, and the record of that until it is Durable

	replayed map[mark.Mark]*withheldLetter // by number, until the outbox is open
}

type withheldLetter struct {
	letterRecord
	outcome mark.Mark
	home    maillog.Home // of the note
}

func (w *withholding) covers(key mark.Mark) bool { return !key.Less(w.from) && !w.to.Less(key) }

func (w *withholding) add(key mark.Mark) {
	if w.to.None() || w.to.Less(w.from) {
		w.from = key
	}
	w.to = key
}

func (m *message) encodeWithheld() []byte {
	return append(m.final.Key.Append(encodeNote(kindWithheld, m.number), none), m.encodeLetter(nil)[1:]...)
}

// withhold follows confirm, so the first of the settling letters cannot be shown.
func (w *withholding) withhold(now time.Duration) {
	o := w.o
	if len(o.settlement.settling) == 0 || w.log.Reached(maillog.Kept, o.settlement.settling[0].final.Key) {
		return
	}
	i, _ := slices.BinarySearchFunc(o.settlement.settling, w.seen.Next(), func(m *message, key mark.Mark) int { return m.final.Key.Compare(key) })
	for _, m := range o.settlement.settling[i:] {
		if !w.log.Reached(maillog.Confirmed, m.final.Key) || !w.log.Room(maillog.Small, 0) {
			return
		}
		switch w.seen = m.final.Key; {
		case o.isOwn(m) && m.lapse == nil:
			m.lapse = newEvent(w.log.Append(now, encodeNote(kindLapse, m.number)))
			o.ledger.putLapse(-1, m.number, m.lapse)
		case m.unsettled != nil && !m.withheld && !m.recalled && !o.settlement.shown(m) && !o.reporter.unsure(m):
			record := w.log.Append(now, m.encodeWithheld())
			m.withheld, m.cost, o.live = true, cost(record.Data), o.live+cost(record.Data)
			w.add(m.final.Key)
		}
	}
}

// release lets the outcomes be shown that have got their copies.
func (w *withholding) release(now time.Duration) {
	if !w.releasedBy.None() && w.log.Reached(maillog.Durable, w.releasedBy) {
		w.from, w.releasedBy = w.releasing.Next(), none
	}
	if !w.releasedBy.None() || w.to.None() || w.to.Less(w.from) {
		return
	}
	for _, m := range w.o.settlement.settling {
		if !w.log.Reached(maillog.Kept, m.final.Key) {
			break
		}
		w.releasing = m.final.Key
	}
	if !w.releasing.Less(w.from) {
		w.releasedBy = w.log.Append(now, w.releasing.Append([]byte{kindReleased}, none)).Mark
	}
}

func (w *withholding) replay(record maillog.Record) {
	r := wire.NewReader(record.Data[1:])
	if record.Data[0] == kindReleased {
		w.releasing = mark.Max(w.releasing, mark.Read(r, none))
		return
	}
	_, number := readNote(r, record.Mark)
	l := &withheldLetter{outcome: mark.Read(r, none), letterRecord: readLetter(r), home: record.Home}
	l.accepted, l.due, l.cost = maillog.Replayed(record, l.accepted), max(0, maillog.Replayed(record, l.due)), cost(record.Data)
	w.replayed[number] = l
}

// restore lets a letter wait as it did before the restart, unless its outcome may have been shown since.
func (w *withholding) restore(m *message) {
	o := w.o
	l, noted := w.replayed[m.number]
	if !noted || l.outcome != m.final.Key || !w.releasing.Less(l.outcome) {
		return
	}
	if m.unsettled, m.withheld, o.live = &l.unsettled, true, o.live+l.cost; !l.place.None() {
		o.lineup.places[m] = l.place
	}
	w.add(l.outcome)
	if o.lineup.add(m); m.lapse == nil {
		o.timetable.deadlines.Set(m, m.due)
	} else {
		o.timetable.overdue.Set(m, m.rank())
	}
}

// carry drops a note that has been released. A release itself need not be carried, as a trim says how far the log is Safe.
func (w *withholding) carry(number mark.Mark) []byte {
	if m := w.o.catalog.byNumber[number]; m != nil && m.withheld && w.releasing.Less(m.final.Key) {
		return m.encodeWithheld()
	}
	return nil
}

// isOwn reports whether a letter went straight to the node's own inbox. It cannot have lapsed.
func (o *Outbox) isOwn(m *message) bool { return m.to.name == o.name && m.verdict == letter.Taken }

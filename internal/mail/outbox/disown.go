package outbox

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A letter with no record is called unknown, which is final. It may still turn up, as on a disk that is mounted late, and
// must then not be sent. So the ids that have had that answer are written down, and so are those of alerts that were
// cancelled while they had no record.

const kindDisowned = maillog.EntryKind - 1 // number, tag

type lostID struct {
	number mark.Mark
	tag    letter.Tag
}

func (m *message) lostID() lostID {
	if m.tag.Keyed() {
		return lostID{tag: m.tag}
	}
	return lostID{number: m.number}
}

func (d *disowned) letterID(text string) lostID {
	number, tag, _ := letter.ParseID(d.o.name, text)
	return lostID{number, tag}
}

// authorID is no letter's, as that has a number or a tag, and never both.
func (d *disowned) authorID(text string) lostID {
	return lostID{mark.Mark{Place: 1}, d.o.tagger.Tag(&mail.Offer{IdempotencyKey: text})}
}

// lostID is no letter's or alert's.
func (id BodyID) lostID() lostID {
	lost := lostID{number: mark.Mark{Place: 2}}
	binary.BigEndian.PutUint64(lost.tag[:], uint64(id))
	return lost
}

// disowned has the latest of those ids, and the marks of their records.
type disowned struct {
	component
	at    map[lostID]mark.Mark
	order []lostID
}

func (d *disowned) add(id lostID, at mark.Mark, most int) {
	if _, had := d.at[id]; !had {
		d.order = append(d.order, id)
	}
	for d.at[id] = mark.Max(d.at[id], at); len(d.order) > most; d.order = d.order[1:] {
		delete(d.at, d.order[0])
	}
}

// drop is for a keyed letter whose offer has been repeated. A trim may keep its first try, and no trace of the repeat.
func (d *disowned) drop(id lostID) {
	if _, had := d.at[id]; had {
		delete(d.at, id)
		d.order = slices.DeleteFunc(d.order, func(other lostID) bool { return other == id })
	}
}

func readLostID(r *wire.Reader) lostID { return lostID{mark.Read(r, none), letter.ReadTag(r)} }

func (d *disowned) most() int { return max(1, d.log.Memory()/8) }

// Live implements [maillog.User].
func (d *disowned) Live() int {
	return len(d.order) * (2 + mark.MaxSize + len(letter.Tag{}) + maillog.RecordOverhead)
}

// Carry implements [maillog.User].
func (d *disowned) Carry(record maillog.Record) []byte {
	if record.Data[0] != kindDisowned || d.at[readLostID(wire.NewReader(record.Data[1:]))] != record.Mark {
		return nil
	}
	return record.Data
}

// disown returns the mark of the id's record, or none if there is no room for one.
func (d *disowned) disown(now time.Duration, id lostID) mark.Mark {
	if at := d.at[id]; (at.None() || at.Term < d.log.Term()) && !d.log.Failing() && d.log.Room(maillog.Small, 0) {
		d.add(id, d.log.Append(now, id.tag.Append(id.number.Append([]byte{kindDisowned}, none))).Mark, d.most())
	}
	return d.at[id]
}

// cancelLost answers once the id's record would outlast this disk.
func (d *disowned) cancelLost(now time.Duration, id lostID, answer error, done func(error)) {
	if at := d.disown(now, id); at.None() {
		done(mail.ErrDiskFull)
	} else {
		d.o.calls.Await(d.log, at, func(err error) { done(cmp.Or(err, answer)) })
	}
}

// settle leaves a keyed letter alone if its offer has been repeated since.
func (d *disowned) settle(now time.Duration, all iter.Seq[*message], unsettled []*message) {
	if len(d.order) == 0 {
		return
	}
	for m := range all {
		if at, is := d.at[m.lostID()]; is && m.tag.Keyed() && at.Term <= m.number.Term {
			d.drop(m.lostID())
		}
	}
	for _, m := range slices.Backward(unsettled) {
		if _, is := d.at[m.lostID()]; is && !m.forgotten && m.final == nil {
			d.o.settlement.settle(now, m, letter.Unknown)
		}
	}
}

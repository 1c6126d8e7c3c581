package directory

import (
	"hash/crc32"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A record is as long as a text, so it crosses a stub's gate once, and when the link is idle. The stub's question has the flag
// sparing, and above its flags the checksum of any record that it has. It is then given the record even of an absent name,
// which need not cross in the rush after a heal. In an answer, the two stand for the record.
const checksumShift = 16

func checksumOf(record []byte) uint32 { return crc32.ChecksumIEEE(record) }

func sparingWith(record []byte) uint64 { return sparing | uint64(checksumOf(record))<<checksumShift }

// spare takes the number of a look-up.
func (a asker) spare(number uint64) asker {
	a.sparing, a.heldUp, a.has = number&sparing != 0, number&holdsUp != 0, uint32(number>>checksumShift)
	return a
}

// answer notes the record that the asker then has.
func (v *view) answer(now time.Duration, a *asker, e entry, flags uint64) {
	if a.sparing && e.record == nil && !e.present {
		defer a.sendForLater(now, v, e.spare)
	}
	if _, twoKeys := v.self.Notices.Conflict(a.about); a.sparing && e.record != nil && !twoKeys {
		had := a.has
		if a.has = checksumOf(e.record); a.has == had {
			e.record, flags = nil, flags|sparingWith(e.record)
		}
	}
	if a.heldUp {
		flags |= holdsUp
	}
	v.sendFound(now, a.Address, a.about, e, flags)
}

// record is the last that an answer has brought, or nil.
func (q *inquiry) record() []byte {
	switch {
	case q.answer == nil:
		return nil
	case q.answer.record != nil:
		return q.answer.record
	}
	return q.answer.spare
}

// withRecord completes an entry from an answer.
func (q *inquiry) withRecord(e entry, m message) entry {
	if e.spare = q.record(); len(m.body) > 0 {
		e.record, e.spare = slices.Clone(m.body), nil
	} else if m.number&sparing != 0 && uint32(m.number>>checksumShift) == checksumOf(e.spare) {
		e.record = e.spare
	}
	return e
}

// keepForLater takes the record of an absent name. It may be older than the last answer, so it says nothing else.
func (a *agent) keepForLater(now time.Duration, id wire.ID, q *inquiry, record []byte) {
	if q.answer == nil { // it has overtaken the answer
		a.settle(now, id, q, entry{}, false)
	}
	if q.record() != nil {
		return
	}
	q.answer.spare = slices.Clone(record)
	for i := range a.clerk.askers {
		if to := &a.clerk.askers[i]; to.about == id && to.sparing && now < to.until {
			to.sendForLater(now, a.view, q.answer.spare)
		}
	}
}

func (a *asker) sendForLater(now time.Duration, v *view, record []byte) {
	if record != nil && a.has != checksumOf(record) {
		a.has = checksumOf(record)
		v.send(now, a.Address, message{verb: verbFound, subject: a.about, number: absence | forLater, body: record})
	}
}

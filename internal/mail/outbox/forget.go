package outbox

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// This file says when outcomes are forgotten. The latest [maillog.Log.Memory] stay, and one with a key stays for at least
// [mail.KeyLife]. A node that has no room for that refuses new keys. A cursor that has missed an outcome is told.

const (
	kindStamp  = kindDisowned - 1 - iota // a count of keys, and the time until which they stay
	kindForgot                           // the key of the latest outcome that is forgotten
)

// A stamp dates the keyed outcomes since the one before it, as those have no room for a time of their own.
type stamp struct {
	key   mark.Mark
	keys  int
	until time.Duration // on the log's clock
}

// retention is a [maillog.User].
type retention struct {
	stamps    []stamp // by key; the last stays even when it has run out
	unstamped int

	forgottenTo mark.Mark
	storedTo    mark.Mark // the same, by the log's records
}

// Live implements [maillog.User].
func (t *retention) Live() int {
	return (len(t.stamps) + int(wire.Bit(!t.storedTo.None(), 1))) * (1 + mark.MaxSize + maillog.RecordOverhead)
}

// Carry implements [maillog.User]. It is asked after the outbox, so an outcome that comes here is dead.
func (t *retention) Carry(record maillog.Record) []byte {
	switch record.Data[0] {
	case kindStamp:
		if slices.ContainsFunc(t.stamps, func(s stamp) bool { return maillog.MarkOf(s.key) == record.Mark }) {
			return record.Data
		}
	case kindForgot:
		if mark.Read(wire.NewReader(record.Data[1:]), none) == t.storedTo {
			return record.Data
		}
	case kindFinal, kindBriefFinal:
		if t.storedTo != t.forgottenTo {
			t.storedTo = t.forgottenTo
			return t.storedTo.Append([]byte{kindForgot}, none)
		}
	}
	return nil
}

func (t *retention) replay(record maillog.Record, key mark.Mark) {
	r := wire.NewReader(record.Data[1:])
	if record.Data[0] == kindForgot {
		t.storedTo = mark.Max(t.storedTo, mark.Read(r, none))
		t.forgottenTo = t.storedTo
	} else if i, known := slices.BinarySearchFunc(t.stamps, key, func(s stamp, key mark.Mark) int { return s.key.Compare(key) }); !known {
		t.stamps = slices.Insert(t.stamps, i, stamp{key, r.Int(2 * mostKeys), wire.Millis(r) - record.Home.Skew()})
	}
}

// keysPerStamp is the count at which one is written.
func (o *Outbox) keysPerStamp() int { return o.log.Memory() / 16 }

// openRetention follows openLedger. Earlier releases wrote no stamps, so most of their keys count as old.
func (o *Outbox) openRetention() {
	t, l, stampedTo := &o.retention, &o.ledger, none
	for i, s := range t.stamps {
		t.stamps[i].until, stampedTo = min(s.until, o.opened+mail.KeyLife), s.key
	}
	for i := l.finals.After(stampedTo); i < l.finals.Len() && t.unstamped < o.keysPerStamp(); i++ {
		t.unstamped += keysIn(l.tag(i))
	}
}

// youngKeys is how many of the latest keyed outcomes must stay.
func (o *Outbox) youngKeys(now time.Duration) int {
	t, clock := &o.retention, o.log.Clock(now)
	if t.unstamped >= o.keysPerStamp() && o.log.Room(maillog.Last, 0) {
		s := stamp{keys: t.unstamped, until: clock + mail.KeyLife}
		s.key = o.log.AppendLazily(now, wire.AppendMillis(binary.AppendUvarint([]byte{kindStamp}, uint64(s.keys)), s.until)).Mark
		t.stamps, t.unstamped = append(t.stamps, s), 0
	}
	for len(t.stamps) > 1 && t.stamps[0].until <= clock {
		t.stamps = t.stamps[1:]
	}
	young := t.unstamped
	for _, s := range t.stamps {
		if clock < s.until {
			young += s.keys
		}
	}
	return young
}

const mostKeys = 2_000_000

// keyRoom is how many young keys fit on the disk and in memory.
func (o *Outbox) keyRoom() int {
	const rowMemory = 50
	room := min(o.log.RoomToRemember(), mostKeys)
	if o.Memory != 0 {
		room = min(room, int64(o.log.Memory())+o.Memory/8/rowMemory)
	}
	return int(room)
}

var errKeysFull = &mail.Busy{Cause: "this node has as many recent idempotency keys as it can remember", RetryAfter: retryWhenFull}

// roomForKey lets urgent mail go a sixteenth further.
func (o *Outbox) roomForKey(now time.Duration, offer *mail.Offer) bool {
	if offer.IdempotencyKey == "" {
		return true
	}
	room := o.keyRoom()
	if offer.Urgent {
		room += room / 16
	}
	return o.youngKeys(now) < room
}

// forgetOldest passes over young keys. That moves every row, so it waits until there is much to gain.
func (o *Outbox) forgetOldest(now time.Duration) {
	l, most, young := &o.ledger, o.log.Memory(), o.youngKeys(now)
	for l.finals.Len() > len(o.settling)+most && (l.keys > young || !l.tag(0).Keyed()) {
		o.forget(0)
		l.forgetOldest(o.byNumber)
	}
	excess := l.finals.Len() - l.keys - len(o.settling) - min(max(o.keyRoom()-l.keys, most/16), most)
	if excess <= most/16 {
		return
	}
	for i := 0; excess > 0; i++ {
		if !l.tag(i).Keyed() {
			o.forget(i)
			l.strikeRow(i)
			excess--
		}
	}
	l.sweep(o.byNumber)
}

// forget is for a row that is about to leave the ledger.
func (o *Outbox) forget(i int) {
	to := o.ledger.to(i)
	to.messages, o.retention.forgottenTo = to.messages-1, mark.Max(o.retention.forgottenTo, o.ledger.finals.Key(i))
	o.tidy(to)
}

// pastAllForgotten is a key that is below no forgotten outcome's.
func (o *Outbox) pastAllForgotten() mark.Mark {
	return mark.Max(o.ledger.finals.Key(0), o.retention.forgottenTo)
}

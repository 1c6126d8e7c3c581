package mail

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/keeper"
	"harborline.example/voltmesh/internal/wire"
)

// A letter is an accepted message that is not yet settled. Its body stays on disk.
type letter struct {
	timer // its next step toward the deadline
	id    position
	note
	number   uint64 // in its stream
	size     int
	due      time.Duration
	lifetime time.Duration
	repeat   repeat
	clock    *clock
	stream   *stream
	ticket   keeper.Ticket // of its first write
	boundAt  keeper.Ticket // of the last write of its era

	ready     bool // it is safe, and so may leave
	recovered bool // from an earlier boot
	binding   bool // its era is on the way to the disk, and it must not leave before that
	abandoned bool // it is no longer pursued, and needs the destination's verdict
	decided   bool // its result is written
	gone      bool // and shown
	shown     fate

	mayHaveLeft bool
	judged      bool          // mayHaveLeft has been worked out for a recovered letter
	leftAt      time.Duration // when it first left; wire.Never if that is not known
	sent        int           // pieces since the last timeout
	everSent    int
}

func (l *letter) pursued() bool { return !l.abandoned && !l.decided }

func (l *letter) weight() int { return l.size + messageOverhead }

// encode stores the deadline on the clock of the letter's boot.
func (l *letter) encode(body []byte) []byte {
	b := binary.AppendUvarint(wire.AppendBytes(make([]byte, 0, len(l.to)+len(body)+48), l.to), l.number)
	b = appendMillis(appendMillis(b, l.due-l.clock.origin), l.lifetime)
	return append(l.repeat.append(b), body...)
}

func decodeLetter(id position, b []byte) (*letter, []byte, error) {
	r := wire.NewReader(b)
	l := &letter{id: id}
	to := identity.ReadName(r)
	l.number, l.due, l.lifetime, l.repeat = readNumber(r), readMillis(r), readMillis(r), readRepeat(r)
	body := r.Rest()
	if l.to, l.size = to, len(body); l.size > MaxBody || l.number == 0 {
		r.Fail()
	}
	return l, body, r.Close()
}

// A note is the part of a letter that changes. Most letters are settled before they need one.
//
// A letter with no era on disk may have left in the moment before a crash, to an era that nobody wrote down.
// But a parked letter never leaves before its era is safe.
type note struct {
	to       identity.Name
	era      era
	renames  uint64 // how often the era has changed
	parked   bool
	dropped  bool     // it was given up before it ever left
	failedAt position // the event that made it unconfirmed
}

func (n note) encode() []byte {
	b := binary.AppendUvarint(n.era.append(wire.AppendBytes(nil, n.to)), n.renames)
	return n.failedAt.append(wire.AppendBool(wire.AppendBool(b, n.parked), n.dropped))
}

// takeEra adopts the era of another disk's note, if that is the later one.
func (n *note) takeEra(other note) {
	if n.era == 0 || other.renames > n.renames {
		n.era, n.renames = other.era, other.renames
	}
}

func decodeNote(b []byte) (note, error) {
	r := wire.NewReader(b)
	n := note{identity.ReadName(r), readEra(r), readNumber(r), r.Bool(), r.Bool(), readPosition(r)}
	if err := r.Close(); err != nil {
		return note{}, err
	}
	return n, nil
}

// A repeat recognises an offer that is made again. It is zero if the offer had no idempotency key.
type repeat struct {
	key    [16]byte
	digest [8]byte // of the destination and the body
}

func newRepeat(o *Offer) (r repeat) {
	if o.IdempotencyKey != "" {
		key, digest := sha256.Sum256([]byte(o.IdempotencyKey)), sha256.Sum256(append(wire.AppendBytes(nil, o.To), o.Body...))
		copy(r.key[:], key[:])
		copy(r.digest[:], digest[:])
	}
	return r
}

func (r repeat) indexKey() string { return repeatKeys + string(r.key[:]) }

func (r repeat) append(b []byte) []byte {
	if r == (repeat{}) {
		return wire.AppendBool(b, false)
	}
	return append(append(wire.AppendBool(b, true), r.key[:]...), r.digest[:]...)
}

func readRepeat(r *wire.Reader) (rep repeat) {
	if r.Bool() {
		copy(rep.key[:], r.Take(len(rep.key)))
		copy(rep.digest[:], r.Take(len(rep.digest)))
	}
	return rep
}

func (b *Box) indexRepeat(id position, r repeat) {
	if r != (repeat{}) && b.store.Get(r.indexKey()) == nil {
		b.store.Put(r.indexKey(), append(id.append(nil), r.digest[:]...))
	}
}

// findRepeat returns the message that was accepted with this key, and whether it was the same message.
func (b *Box) findRepeat(rep repeat) (id position, same, found bool) {
	if rep == (repeat{}) {
		return position{}, false, false
	}
	r := wire.NewReader(b.store.Get(rep.indexKey()))
	id = readPosition(r)
	same = string(r.Rest()) == string(rep.digest[:])
	return id, same, r.Err() == nil
}

func (b *Box) forgetRepeat(id position, rep repeat) {
	if indexed, _, found := b.findRepeat(rep); found && indexed == id {
		b.store.Delete(rep.indexKey())
	}
}

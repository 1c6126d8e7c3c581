package mail

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/identity"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/wire"
)

// A letter is an accepted message that is not yet settled. Its body stays on disk.
type letter struct {
	timer // its next step toward the deadline
	id    position
	note
	size     int // of its load
	due      time.Duration
	lifetime time.Duration
	entry    uint64 // in this node's own inbox, if it was taken at once
	wall     uint64 // the time of day at its acceptance, in Unix milliseconds
	urgent   bool
	clock    *clock
	stream   *stream       // nil while it only waits for its deadline
	ticket   keeper.Ticket // of its first write
	boundAt  keeper.Ticket // of the last write of its era

	ready     bool // it is safe, and so may leave
	recovered bool // from an earlier boot
	doubtful  bool // it was accepted while some of this node's history may have been missing
	unvouched bool // and no client had vouched for the disk
	binding   bool // its era is on the way to the disk, and it must not leave before that
	abandoned bool // it is no longer pursued, and needs the destination's verdict
	outwaited bool // its destination has had all the time there is to find its history
	decided   bool // its result is written
	gone      bool // and shown
	shown     fate

	mayHaveLeft bool
	checkAt     time.Duration // when to ask after its twin; 0 until the destination has refused it
	judged      bool          // mayHaveLeft has been worked out for a recovered letter
	leftAt      time.Duration // when it first left; wire.Never if that is not known
	sent        int           // pieces since the last timeout
	everSent    int
}

func (l *letter) pursued() bool { return !l.abandoned && !l.decided }

func (l *letter) serial() uint64 {
	if l.tag.keyed() {
		return 0
	}
	return l.id.n
}

func (l *letter) offeredAt() time.Duration { return l.due - l.lifetime }

func (l *letter) weight() int { return l.size + messageOverhead }

// encode stores the deadline on the clock of the letter's boot.
func (l *letter) encode(body []byte) []byte {
	b := binary.AppendUvarint(wire.AppendBytes(make([]byte, 0, len(l.to)+len(body)+48), l.to), l.number)
	b = appendFlags(appendMillis(appendMillis(b, l.due-l.clock.origin), l.lifetime), l.urgent, l.doubtful, l.unvouched)
	b = binary.AppendUvarint(b, l.wall)
	return append(l.tag.append(b), body...)
}

// decodeLetter also returns its load, which is what crosses to the destination: its tag, if it has one, and its body.
func decodeLetter(id position, b []byte) (*letter, []byte, error) {
	r := wire.NewReader(b)
	l := &letter{id: id}
	to := identity.ReadName(r)
	l.number, l.due, l.lifetime = readNumber(r), readMillis(r), readMillis(r)
	readFlags(r, &l.urgent, &l.doubtful, &l.unvouched)
	l.wall, l.tag = r.Uvarint(), readTag(r)
	body := r.Rest()
	if l.to, l.size = to, l.tag.size()+len(body); len(body) > MaxBody || l.number == 0 {
		r.Fail()
	}
	return l, b[max(0, len(b)-l.size):], r.Close()
}

// A note is the part of a letter that changes. Most letters are settled before they need one.
//
// A letter with no era on disk may have left in the moment before a crash, to an era that nobody wrote down.
// But a parked letter never leaves before its era is safe.
type note struct {
	to        identity.Name
	tag       tag
	number    uint64 // in its stream
	era       era
	renames   uint64 // how often the era has changed
	overrules bool   // it was renamed on the word of the destination's clients, so a lost boot may have taken it
	passed    bool   // it has made way for later mail, and must not arrive after that
	parked    bool
	dropped   bool     // it was given up before it ever left
	failedAt  position // the event that made it unconfirmed
}

func (n note) encode() []byte {
	b := binary.AppendUvarint(n.era.append(binary.AppendUvarint(n.tag.append(wire.AppendBytes(nil, n.to)), n.number)), n.renames)
	return n.failedAt.append(appendFlags(b, n.overrules, n.parked, n.dropped, n.passed))
}

func (n note) event(id position, f fate) event { return event{id, n.to, n.tag, f} }

// takeEra adopts the era of another disk's note, if that is the later one.
func (n *note) takeEra(other note) {
	n.overrules = n.overrules || other.overrules
	if n.era == 0 || other.renames > n.renames {
		n.era, n.renames = other.era, other.renames
	}
}

func decodeNote(b []byte) (note, error) {
	r := wire.NewReader(b)
	n := note{to: identity.ReadName(r), tag: readTag(r), number: readNumber(r), era: readEra(r), renames: readNumber(r)}
	readFlags(r, &n.overrules, &n.parked, &n.dropped, &n.passed)
	n.failedAt = readPosition(r)
	if err := r.Close(); err != nil {
		return note{}, err
	}
	return n, nil
}

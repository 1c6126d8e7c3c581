package courier

import (
	"slices"
	"sort"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/timers"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// Parcels that are not yet whole may take this much memory. Each peer gives one at a time.
	maxIntake = 2 << 20
	// Every parcel counts as this much more than its size, in memory and on disk.
	parcelOverhead = 1 << 10
	// A transfer is forgotten once its giver has been quiet for this long.
	intakeLife = 2 * time.Minute
)

// A receiver is the part that a parcel is for.
type receiver interface {
	// wants returns goOn, or accepted if it has the parcel already, or declines.
	wants(now time.Duration, p *parcel) status
	// receive returns accepted, or declines. The giver hears of that once the record is Confirmed, if there is one.
	receive(now time.Duration, p *parcel) (status, mark.Mark)
}

// A preparer is a receiver that may need time for a whole parcel, which it has wanted, before it receives that.
type preparer interface {
	// prepare is called until it is ready.
	prepare(now time.Duration, p *parcel) (ready bool)
	// abandon lets go of whatever receive has not taken over.
	abandon(p *parcel)
}

// A parcel is one that a peer gives.
type parcel struct {
	label
	peer     identity.Name
	hops     int
	rest     bool // see message
	sealedAt time.Duration
	data     []byte
	sheets   []mark.Mark // see stack.go
}

type intake struct {
	timers.Timer
	parcel
	timing   timing
	receiver receiver // nil once it has had the parcel
	serial   uint32
	has      []bool
	missing  int // the first such piece
	status   status
	room     int       // see word
	record   mark.Mark // that the status waits for
}

// A taker puts parcels together.
type taker struct {
	*common
	receiverOf func(peer identity.Name, l *label) receiver
	owes       func(slot) bool

	from    map[identity.Name]*intake
	due     timers.Heap[*intake]
	whole   []*intake // and wanted, but not yet received
	syncing []*intake
	bytes   int
}

func (t *taker) hear(now, cameAt time.Duration, d *post.Datagram, m *message) {
	in := t.from[d.From]
	if in == nil || in.serial != m.serial {
		if m.kind != kindOffer {
			return
		}
		in = t.begin(now, m.serial, parcel{label: m.label, peer: d.From, hops: m.hops + d.Hops, rest: m.rest})
		in.timing = newTiming(now, d.MadeAt, m)
	}
	in.timing.hear(cameAt, m)
	if m.kind == kindPiece && m.index < len(in.has) && len(m.piece) == len(pieceOf(in.data, m.index)) {
		copy(pieceOf(in.data, m.index), m.piece)
		for in.has[m.index] = true; in.missing < len(in.has) && in.has[in.missing]; {
			in.missing++
		}
	}
	if in.receiver != nil && in.missing == in.pieces() && !slices.Contains(t.whole, in) {
		t.complete(now, in)
	}
	t.due.Set(in, now+intakeLife)
	t.reply(now, in, m.probe, d.Congested)
}

func (t *taker) begin(now time.Duration, serial uint32, p parcel) *intake {
	if old := t.from[p.peer]; old != nil {
		t.end(old)
	}
	in, r := &intake{parcel: p, serial: serial, status: never}, t.receiverOf(p.peer, &p.label)
	if t.from[p.peer] = in; r != nil && p.hops <= relay.HopLimit {
		in.status = r.wants(now, &p)
	}
	if less := p; in.status == notNow && !p.receipt {
		in.room = sort.Search(p.size, func(size int) bool { less.size = size + 1; return r.wants(now, &less) != goOn })
	}
	if in.status == goOn && t.bytes+p.size+parcelOverhead > maxIntake {
		in.status = notNow
	}
	if in.status == goOn {
		in.receiver, in.data, in.has, t.bytes = r, make([]byte, p.size), make([]bool, p.pieces()), t.bytes+p.size+parcelOverhead
	}
	return in
}

// complete asks again, as others may have taken the room.
func (t *taker) complete(now time.Duration, in *intake) {
	in.sealedAt = in.timing.sealedAt()
	if in.status = in.receiver.wants(now, &in.parcel); in.status != goOn {
		t.free(in)
	} else if !t.handOver(now, in) {
		t.whole = append(t.whole, in)
	}
}

// handOver reports whether the receiver has had the parcel.
func (t *taker) handOver(now time.Duration, in *intake) bool {
	if r, is := in.receiver.(preparer); is && !r.prepare(now, &in.parcel) {
		return false
	}
	in.status, in.record = in.receiver.receive(now, &in.parcel)
	if t.free(in); !in.record.None() {
		t.syncing = append(t.syncing, in)
	}
	return true
}

func (t *taker) free(in *intake) {
	if r, is := in.receiver.(preparer); is {
		r.abandon(&in.parcel)
	}
	if in.receiver != nil {
		in.receiver, in.data, in.has, t.bytes = nil, nil, nil, t.bytes-in.size-parcelOverhead
	}
}

func (t *taker) end(in *intake) {
	t.free(in)
	t.due.Set(in, wire.Never)
	delete(t.from, in.peer)
}

func (t *taker) reply(now time.Duration, in *intake, probe byte, congested bool) {
	m := message{kind: kindReply, serial: in.serial, probe: probe, index: in.missing, congested: congested}
	if in.record.None() {
		m.status = in.status
	}
	if probe != 0 || m.status != goOn {
		m.word = word{t.log.Past.Blind() + 1, t.owes(in.slot), in.room}
	}
	t.Office.SendWith(now, in.peer, post.Signal, m.encode(), post.Hints{})
}

func (t *taker) advance(now time.Duration) (next time.Duration) {
	for t.due.Next() <= now {
		t.end(t.due.Pop())
	}
	t.whole = slices.DeleteFunc(t.whole, func(in *intake) bool { return in.receiver == nil || t.handOver(now, in) })
	t.syncing = slices.DeleteFunc(t.syncing, func(in *intake) bool {
		if t.log.Reached(maillog.Confirmed, in.record) {
			in.record = mark.Mark{}
			t.reply(now, in, 0, false)
		}
		return in.record.None() || t.from[in.peer] != in
	})
	return t.due.Next()
}

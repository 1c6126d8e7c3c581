package mail

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// The first byte of a datagram. Its high half is the protocol's version.
const (
	kindPiece   = 0x10
	kindProbe   = 0x11
	kindReceipt = 0x12
	kindLanding = 0x13
	kindCheck   = 0x14
)

// A stamp is a sender's time in steps of 4 ms. A receipt echoes it.
type stamp uint16

const stampStep = 4 * time.Millisecond

func stampAt(now time.Duration) stamp { return stamp(now / stampStep) }

func (s stamp) age(now time.Duration) time.Duration { return time.Duration(stampAt(now)-s) * stampStep }

// A request is a piece of a message or a probe, from a sender to a destination.
type request struct {
	stream       bootID // the boot that accepted the stream's messages
	live         bool   // that boot is the sender's present one
	waiting      bool   // the sender can do nothing until it has a receipt
	aside        bool   // the stream only asks for verdicts, and must not become current
	replaces     bootID // if this is the destination's current stream, the sender is done with it
	era          era    // of the destination, to which the message was first sent
	senderEra    era
	stamp        stamp
	settled      uint64 // the sender will not ask about lower numbers again
	overruleFrom uint64 // from this number to the last that it names, what a lost boot took was never read, and yields to this boot's verdict; or 0

	piece *piece
	voids []span // of a probe: numbers that the sender has given up
	named span   // of a probe: letters that name its era, and whose later boots will too
}

// names returns the letters that name the request's era.
func (q *request) names() span {
	if q.piece != nil {
		return only(q.piece.number)
	}
	return q.named
}

// overrules returns the letters whose verdicts count against a lost boot's.
func (q *request) overrules() span {
	if q.overruleFrom == 0 {
		return span{}
	}
	return span{q.overruleFrom, q.names().to}
}

// A piece is part of a message.
type piece struct {
	number uint64 // in its stream
	after  uint64 // the number before it that is still pursued, or 0; those between are given up
	serial uint64 // in its id; 0 if that is the tag with which its load begins
	size   int    // of the whole load
	index  int
	data   []byte
}

func pieceCount(size int) int { return max(1, (size+pieceSize-1)/pieceSize) }

func pieceOf(body []byte, index int) []byte {
	return body[index*pieceSize : min(len(body), (index+1)*pieceSize)]
}

func appendFlags(b []byte, flags ...bool) []byte {
	var bits byte
	for i, flag := range flags {
		if flag {
			bits |= 1 << i
		}
	}
	return append(b, bits)
}

func readFlags(r *wire.Reader, flags ...*bool) {
	bits := r.Byte()
	for i, flag := range flags {
		*flag = bits>>i&1 == 1
	}
	if bits>>len(flags) != 0 {
		r.Fail()
	}
}

func (q *request) encode() []byte {
	b := append(make([]byte, 0, 64), kindProbe)
	b = q.stream.append(appendFlags(b, q.live, q.waiting, q.replaces != 0, q.aside, q.overruleFrom != 0))
	if q.replaces != 0 {
		b = q.replaces.append(b)
	}
	b = binary.BigEndian.AppendUint16(q.senderEra.append(q.era.append(b)), uint16(q.stamp))
	b = binary.AppendUvarint(b, q.settled)
	if q.overruleFrom != 0 {
		b = binary.AppendUvarint(b, q.overruleFrom)
	}
	p := q.piece
	if p == nil {
		return binary.AppendUvarint(binary.AppendUvarint(appendSpans(b, q.voids), q.named.from), q.named.to)
	}
	b[0] = kindPiece
	for _, v := range [...]uint64{p.number, p.after, p.serial, uint64(p.size), uint64(p.index)} {
		b = binary.AppendUvarint(b, v)
	}
	return append(b, p.data...)
}

func decodeRequest(b []byte) (q request, err error) {
	r := wire.NewReader(b)
	kind := r.Byte()
	var replaces, overrules bool
	readFlags(r, &q.live, &q.waiting, &replaces, &q.aside, &overrules)
	q.stream = readBoot(r)
	if replaces {
		q.replaces = readBoot(r)
	}
	q.era, q.senderEra, q.stamp, q.settled = readEra(r), readEra(r), stamp(r.Uint16()), readNumber(r)
	if overrules {
		q.overruleFrom = readNumber(r)
	}
	switch kind {
	case kindProbe:
		q.voids, q.named = readSpans(r, easyGaps), span{readNumber(r), readNumber(r)}
	case kindPiece:
		p := &piece{readNumber(r), readNumber(r), readNumber(r), r.Int(maxLoad), r.Int(maxPieces), r.Rest()}
		if p.serial == 0 && p.size < tagSize || p.serial != 0 && p.size > MaxBody || p.after >= p.number || p.number >= maxNumber || p.index >= pieceCount(p.size) ||
			len(p.data) != min(pieceSize, p.size-p.index*pieceSize) {
			r.Fail()
		}
		q.piece = p
	default:
		r.Fail()
	}
	if q.stream == 0 {
		r.Fail()
	}
	return q, r.Close()
}

// A receipt tells a sender where a stream stands. Its progress is durable, at the destination and its keepers.
type receipt struct {
	stream      bootID
	current     bootID // the only stream of this sender that the destination takes mail from
	asked       era    // that the request named
	owned       bool   // the destination has the whole history of that era
	fenced      bool   // but takes no more mail under that name
	searching   bool   // it does not, but friends that may have it have yet to answer, or clients to give their word
	fetching    bool   // and a copy is coming in from one of them
	era         era
	uptime      time.Duration // of the destination, if asked is not owned
	firstUnread uint64        // then its clients have read no letter from this number on, or 0 if they have not said
	lookback    time.Duration // unless the letter had left this long before the boot
	overrules   span          // as the request said, if asked is owned
	full        bool
	congested   bool
	stamp       stamp
	progress    progress
	held        uint64 // from progress.next up to this number, letters are there, but must name era before they count
	partial     uint64 // the next message, of which the destination holds the first pieces in memory
	have        int
}

func (c *receipt) encode() []byte {
	other, renamed := c.current != c.stream, c.era != c.asked
	b := appendFlags(append(make([]byte, 0, 64), kindReceipt), c.owned, c.full, c.congested, other, renamed, c.fenced, c.searching, c.fetching)
	b = c.asked.append(c.stream.append(b))
	if other {
		b = c.current.append(b)
	}
	if renamed {
		b = c.era.append(b)
	}
	if c.owned {
		b = appendSpans(b, c.overrules.without(nil))
	} else {
		b = appendMillis(binary.AppendUvarint(appendMillis(b, c.uptime.Truncate(time.Millisecond)), c.firstUnread), c.lookback)
	}
	b = c.progress.append(binary.BigEndian.AppendUint16(b, uint16(c.stamp)))
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, c.held), c.partial), uint64(c.have))
}

func decodeReceipt(b []byte) (c receipt, err error) {
	r := wire.NewReader(b)
	if r.Byte() != kindReceipt {
		r.Fail()
	}
	var other, renamed bool
	readFlags(r, &c.owned, &c.full, &c.congested, &other, &renamed, &c.fenced, &c.searching, &c.fetching)
	c.stream, c.asked = readBoot(r), readEra(r)
	c.current, c.era = c.stream, c.asked
	if other {
		c.current = readBoot(r)
	}
	if renamed {
		c.era = readEra(r)
	}
	if c.owned {
		if spans := readSpans(r, 1); len(spans) > 0 {
			c.overrules = spans[0]
		}
	} else {
		c.uptime, c.firstUnread, c.lookback = readMillis(r), readNumber(r), readMillis(r)
	}
	c.stamp = stamp(r.Uint16())
	c.progress, c.held, c.partial, c.have = readProgress(r, maxGaps), readNumber(r), readNumber(r), r.Int(maxPieces)
	if c.era == 0 || c.fenced && (!c.owned || c.era == c.asked) {
		r.Fail()
	}
	return c, r.Close()
}

func readMillis(r *wire.Reader) time.Duration { return time.Duration(readNumber(r)) * time.Millisecond }

// appendMillis rounds up, so that nothing expires early.
func appendMillis(b []byte, d time.Duration) []byte {
	return binary.AppendUvarint(b, min(maxNumber, uint64((max(d, 0)+time.Millisecond-1)/time.Millisecond)))
}

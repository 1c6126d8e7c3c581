package link

import (
	"encoding/binary"
	"math"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// An urgency says when a frame's sender wants it acknowledged.
type urgency uint8

const (
	ackLater         urgency = iota // with whatever is sent next
	ackNow                          // at once
	ackWithReply                    // with the reply to its parcel, or after a short wait for one
	ackWithSlowReply                // the same with a longer wait; before ThinRevision it is read as ackNow
)

func (u urgency) awaitsReply() bool { return u >= ackWithReply }

// A frame is the plain text of a sealed packet. Numbers travel as their low bits.
type frame struct {
	urgency urgency
	grade   grade // of the direction toward the frame's sender
	ack     ack
	cap     int // kbit/s, or 0; only a frame without a parcel tells it

	narrow bool // its sender has a narrow uplink, and wants few pings; likewise
	fine   bool // its sender takes fineParts; likewise
	short  bool // its sender takes short packets; likewise
	alarm  bool // its sender has just lost a link; likewise

	dated bool
	clock uint16 // the sender's, if it is dated

	reading     time.Duration // all of that clock, or 0
	asksReading bool          // its sender wants one in an answer

	parcel      []byte
	seq         uint16 // the parcel's number, the same in every resend
	lazy        bool   // the frame is ignored if a later one has arrived
	part, parts byte   // which part this is, from 0, and of how many; or 0 of 0
	gap         gap
}

// An ack says which packets have arrived. Every frame has one.
type ack struct {
	newest  uint16        // the highest packet number received
	missing uint32        // bit i: packet newest-1-i has not arrived
	held    time.Duration // since the newest reached the machine
	first   bool          // the newest wanted an answer, and this is the first
	shared  bool          // it answers several such packets
}

// A frame's first byte has the urgency, these flags and the grade.
const (
	urgencyMask = 3
	flagMissing = 1 << 2
	flagFields  = 1 << 3
	flagFirst   = 1 << 4
	flagShared  = 1 << 5
	gradeShift  = 6

	seqMask = 1<<15 - 1 // the bit above marks a lazy parcel

	ackSpan     = 24 // the bits of ack.missing
	heldUnit    = 100 * time.Microsecond
	longestHeld = (1<<21 - 1) * heldUnit // three bytes of varint

	usualFrameHeader = 1 + 2 + 1 + 2
	frameHeader      = 1 + 2 + 3 + ackSpan/8 + 2 // at most, without fields
)

// A field is a kind and a value behind its length. Kinds that this version does not know are skipped.
const (
	fieldEnd         = iota // it has no value
	fieldCap                // a varint
	fieldPart               // the part's place in the high 4 bits, and the number of parts
	fieldClock              // two bytes
	fieldFine               // its value is empty
	fieldAlarm              // empty too
	fieldReading            // milliseconds, as a varint
	fieldAsksReading        // empty
	fieldNarrow             // empty
	fieldShort              // empty
	fieldGap                // a varint, and perhaps a key

	partFields = 3 + 1
)

func (f *frame) append(b []byte) []byte {
	b = f.appendRest(binary.BigEndian.AppendUint16(append(b, f.flags()), f.ack.newest))
	if f.parcel != nil {
		b = append(binary.BigEndian.AppendUint16(b, f.seq|uint16(wire.Bit(f.lazy, 1))<<15), f.parcel...)
	}
	return b
}

func (f *frame) flags() byte {
	a := &f.ack
	return byte(f.urgency) | wire.Bit(a.missing != 0, flagMissing) | wire.Bit(f.hasFields(), flagFields) |
		wire.Bit(a.first, flagFirst) | wire.Bit(a.shared, flagShared) | byte(f.grade)<<gradeShift
}

func (f *frame) hasFields() bool {
	return f.cap > 0 || f.parts > 0 || f.dated || f.fine || f.narrow || f.alarm || f.reading != 0 || f.asksReading || f.short || f.gap.at > 0
}

// appendRest encodes what a short frame has alike: the rest of the acknowledgement, and the fields.
func (f *frame) appendRest(b []byte) []byte {
	a := &f.ack
	b = binary.AppendUvarint(b, uint64(min(a.held, longestHeld)/heldUnit))
	if a.missing != 0 {
		b = binary.BigEndian.AppendUint16(append(b, byte(a.missing>>16)), uint16(a.missing))
	}
	if f.cap > 0 {
		b = wire.AppendBytes(append(b, fieldCap), binary.AppendUvarint(nil, uint64(f.cap)))
	}
	if f.parts > 0 {
		b = append(b, fieldPart, 1, f.part<<4|f.parts)
	}
	if f.dated {
		b = binary.BigEndian.AppendUint16(append(b, fieldClock, 2), f.clock)
	}
	if f.reading != 0 {
		b = wire.AppendBytes(append(b, fieldReading), wire.AppendMillis(nil, f.reading))
	}
	if f.asksReading {
		b = append(b, fieldAsksReading, 0)
	}
	if f.alarm {
		b = append(b, fieldAlarm, 0)
	}
	if f.narrow {
		b = append(b, fieldNarrow, 0)
	}
	if f.fine {
		b = append(b, fieldFine, 0)
	}
	if f.short {
		b = append(b, fieldShort, 0)
	}
	if f.gap.at > 0 {
		b = wire.AppendBytes(append(b, fieldGap), f.gap.encode())
	}
	if f.hasFields() {
		b = append(b, fieldEnd)
	}
	return b
}

func readFrame(b []byte) (f frame, err error) {
	r := wire.NewReader(b)
	flags, newest := r.Byte(), r.Uint16()
	if f.readRest(r, flags); r.Len() > 0 {
		seq := r.Uint16()
		f.seq, f.lazy, f.parcel = seq&seqMask, seq > seqMask, r.Rest()
	}
	if f.ack.newest = newest; f.gap.at > 0 { // only a short packet joins a train
		r.Fail()
	}
	return f, f.close(r)
}

func (f *frame) readRest(r *wire.Reader, flags byte) {
	f.urgency, f.grade = urgency(flags&urgencyMask), min(grade(flags>>gradeShift), ruined)
	f.ack = ack{held: time.Duration(r.Int(int(longestHeld/heldUnit))) * heldUnit, first: flags&flagFirst != 0, shared: flags&flagShared != 0}
	if flags&flagMissing != 0 {
		f.ack.missing = uint32(r.Byte())<<16 | uint32(r.Uint16())
	}
	for flags&flagFields != 0 {
		kind := r.Byte()
		if kind == fieldEnd {
			break
		}
		if !f.readField(kind, wire.NewReader(r.Bytes(MaxPacket))) {
			r.Fail()
		}
	}
}

func (f *frame) close(r *wire.Reader) error {
	if f.parts > 0 && (len(f.parcel) == 0 || len(f.parcel) > longestPart || f.parts > coarseParts && len(f.parcel) > finePart) {
		r.Fail()
	}
	return r.Close()
}

// readField ignores what a later version has added to the end of a value.
func (f *frame) readField(kind byte, value *wire.Reader) (ok bool) {
	switch kind {
	case fieldCap:
		f.cap = value.Int(math.MaxInt32)
		return f.cap >= LeastCap
	case fieldClock:
		f.dated, f.clock = true, value.Uint16()
		return value.Err() == nil
	case fieldReading:
		f.reading = wire.Millis(value)
		return value.Err() == nil
	case fieldAsksReading:
		f.asksReading = true
	case fieldAlarm:
		f.alarm = true
	case fieldNarrow:
		f.narrow = true
	case fieldShort:
		f.short = true
	case fieldGap:
		f.gap, ok = readGap(value)
		return ok
	case fieldFine:
		f.fine = true
	case fieldPart:
		place := value.Byte()
		f.part, f.parts = place>>4, place&0xf
		return f.part < f.parts && f.parts <= fineParts
	}
	return true
}

// arrived reports whether the acknowledgement names the packet that is that much older than its newest.
func (a *ack) arrived(age uint32) bool {
	return age == 0 || age <= ackSpan && a.missing>>(age-1)&1 == 0
}

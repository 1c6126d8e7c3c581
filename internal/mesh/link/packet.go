package link

import (
	"encoding/binary"
	"math"

	"harborline.example/voltmesh/internal/wire"
)

// A packet's first byte is in the clear: the wire version, a bit for traffic that a message caused, and the kind.
const (
	// Version is that of all that crosses a link. Nodes of different versions do not link.
	Version = 2

	versionShift = 4
	version      = Version << versionShift
	versionMask  = 0xf0
	mailBit      = 0x08
	kindMask     = 0x07

	kindDial      = 1 // sender's ID, run and count, the first Noise message unless it is a knock, and a stamp
	kindAnswer    = 2 // dialler's session index, the second Noise message, and a stamp
	kindSealed    = 3 // receiver's session index, packet number, then a sealed frame
	kindSealedOdd = 4 // the same under every second key
	kindInquiry   = 5 // a dial that only a friend with no session heeds

	sealedHeader = 1 + 2 + 4
	tagSize      = 16
	frameHeader  = 1 + 2 + 4 + 2
)

// IsControl reports, from the clear first byte of a packet, that no message caused it.
func IsControl(packet []byte) bool { return len(packet) == 0 || packet[0]&mailBit == 0 }

const (
	wantsAck  = 1 << iota // a ping, or a parcel
	hasAck                // acknowledges packets
	promptAck             // the newest of them arrived just now, so the round trip is a true sample
	hasParcel
	sharedAck // answers several packets that were read together, so the earlier ones had no answer to lose
	hasCap    // only without a parcel; such a frame without it says that its sender has no cap

	gradeShift = iota // the top two bits grade the direction toward the frame's sender

	isPart = hasCap | hasParcel // together they mean that the frame has one part of a parcel, and no cap
)

// A frame is the plain text of a sealed packet. Numbers travel as their low 16 bits.
type frame struct {
	flags       byte
	newest      uint16 // the highest packet number received
	earlier     uint32 // bit i: packet newest-1-i was received too
	seq         uint16 // the parcel's number, the same in every resend
	part, parts byte   // which part this is, from 0, and of how many
	parcel      []byte
	cap         uint32 // kbit/s
}

func (f frame) grade() grade { return grade(f.flags >> gradeShift) }

func (f frame) append(b []byte) []byte {
	b = append(b, f.flags)
	if f.flags&hasAck != 0 {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, f.newest), f.earlier)
	}
	switch f.flags & isPart {
	case hasCap:
		b = binary.BigEndian.AppendUint32(b, f.cap)
	case hasParcel:
		b = append(binary.BigEndian.AppendUint16(b, f.seq), f.parcel...)
	case isPart:
		b = append(append(binary.BigEndian.AppendUint16(b, f.seq), f.part<<4|f.parts), f.parcel...)
	}
	return b
}

func readFrame(b []byte) (f frame, err error) {
	r := wire.NewReader(b)
	if f.flags = r.Byte(); f.grade() > ruined {
		r.Fail()
	}
	if f.flags&hasAck != 0 {
		f.newest, f.earlier = r.Uint16(), r.Uint32()
	}
	switch f.flags & isPart {
	case hasCap:
		f.cap = r.Uint32()
		if f.cap < LeastCap || f.cap > math.MaxInt32 {
			r.Fail()
		}
	case hasParcel:
		f.seq, f.parcel = r.Uint16(), r.Rest()
	case isPart:
		f.seq = r.Uint16()
		place := r.Byte()
		f.part, f.parts, f.parcel = place>>4, place&0xf, r.Rest()
		if f.part >= f.parts || f.parts > mostParts || len(f.parcel) == 0 || len(f.parcel) > partSize {
			r.Fail()
		}
	}
	return f, r.Close()
}

// widen returns the number with those low bits that is closest to near.
func widen(low uint16, near uint32) uint32 { return near + uint32(int16(low-uint16(near))) }

package link

// A packet's first byte is in the clear: the wire version, a bit for traffic that a message caused, and the kind.
const (
	// Version is that of all that crosses a link. Nodes of different versions do not link.
	Version = 3

	versionShift = 4
	version      = Version << versionShift
	versionMask  = 0xf0
	mailBit      = 0x08
	kindMask     = 0x07

	kindSounding  = 0 // receiver's session index, a number and a stamp
	kindDial      = 1 // sender's ID, run and count, the first Noise message unless it is a knock, and a stamp
	kindAnswer    = 2 // dialler's session index, the second Noise message, and a stamp
	kindSealed    = 3 // receiver's session index, the low 16 bits of the packet number, then a sealed frame
	kindSealedOdd = 4 // the same under every second key
	kindInquiry   = 5 // a dial that only a friend with no session heeds
	kindNotice    = 6 // the authority's notice of the sender's new keys, or against the receiver's
	kindCall      = 7 // the sender's certificate, and a proof that it is a friend

	sealedHeader = 1 + 2 + 2
	tagSize      = 16
)

// IsControl reports, from the clear first byte of a packet, that no message caused it.
func IsControl(packet []byte) bool { return len(packet) == 0 || packet[0]&mailBit == 0 }

// IsDial reports whether a packet asks for a session.
func IsDial(packet []byte) bool { return isKind(packet, kindDial) }

func isKind(packet []byte, kind byte) bool {
	return len(packet) > 0 && packet[0]&kindMask == kind && !isShort(packet) && !isTrain(packet)
}

// IsSealed reports whether a packet is one of a session, which no recorded packet can open.
func IsSealed(packet []byte) bool {
	return isKind(packet, kindSealed) || isKind(packet, kindSealedOdd) || isShort(packet)
}

// IsEcho reports whether a packet answers a sounding. No recorded one is answered again.
func IsEcho(packet []byte) bool {
	return len(packet) >= soundingSize && isKind(packet, kindSounding) && soundingNumber(packet)%2 == 1
}

// widen returns the number with those low bits that is closest to near.
func widen(low uint16, near uint32) uint32 { return near + uint32(int16(low-uint16(near))) }

// widenSeq is like widen, for the 15 bits of a parcel's number.
func widenSeq(low uint16, near uint32) uint32 { return near + uint32(int16((low-uint16(near))<<1)>>1) }

// IsAnswer reports whether a packet answers a dial.
func IsAnswer(packet []byte) bool { return isKind(packet, kindAnswer) }

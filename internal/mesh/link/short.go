package link

import (
	"crypto/subtle"
	"encoding/binary"
	"time"

	"golang.org/x/crypto/blake2b"

	"harborline.example/voltmesh/internal/wire"
)

// On a thin link a sealed packet's own 28 bytes are as many as a receipt has. A short packet takes 16:
//
//	2 bytes   its kind, and the low 12 bits of the receiver's session index
//	1 byte    the low bits of its number
//	4 or 5    encrypted: the low bits of the newest number received and of the parcel's, the frame's flags, and the time held
//	8 bytes   the tag
//
// The tag covers all three numbers in full, so one that is widened wrongly costs the packet and nothing else.
//
// A Poly1305 tag cannot be cut, so this one is BLAKE2b under a key that serves one packet. A forgery then passes once in
// 2^64 tries, each of which the receiver must make itself. It makes 64 a second at most, so a year of trying succeeds
// with a chance of 2^-33. A link that neither end has found thin takes no short packet at all, unless it is a radio.
const (
	// ThinKbitPerS is the rate under which links and keepers use their shortest forms.
	ThinKbitPerS = 64

	shortMask      = 0xc0 // both bits are set, which no wire version has
	shortOddBit    = 0x20
	shortIndexMask = 1<<12 - 1

	shortHeader     = 3
	shortFront      = 2 // of its frame
	shortTagSize    = 8
	bareShortPacket = shortHeader + shortFront + 3 + shortTagSize

	// A packet is short only while the friend is known to be this close to its numbers.
	shortPacketSpan, shortParcelSpan = 64, 32
	// After so many timeouts in a row, whatever keeps the friend from taking short packets no longer matters.
	shortTries = 3

	wrongTagBurst, wrongTagGap = 64, time.Second / 64
)

// shortForm is what a session knows for its short packets.
type shortForm struct {
	taken, friendTakes bool          // this end has said that it takes them; the friend has
	acknowledged       uint32        // the highest packet number that the friend has named
	crossed            uint32        // the highest number of a parcel that it has
	checksOwed         time.Duration // until then, wrong tags have used up the tries
}

// Thin reports whether the link is known to be that slow, and its friend can read the forms for such links.
func (l *Link) Thin() bool {
	return l.Speaks(ThinRevision) && l.RateKnown() && l.KbitPerS() < ThinKbitPerS
}

// wantsShort reports whether bytes are dear on the link's way.
func (l *Link) wantsShort() bool {
	return l.Thin() || l.Speaks(ThinRevision) && (l.behindNarrowUplink() || l.session.friendIsNarrow)
}

// goesShort reports whether the next packet does, with that parcel or none. A radio needs no agreement: its other end takes
// short packets whatever rate it has been told.
func (l *Link) goesShort(c *carried) bool {
	s := l.session
	oldest := s.short.crossed
	if c != nil {
		oldest = min(oldest, c.seq)
	}
	agreed := s.short.friendTakes || l.onSlowRadio(l.address)
	near := s.sent-s.short.acknowledged < shortPacketSpan && s.lastSeq-oldest < shortParcelSpan
	inUse := s.received.newest > 0 // an offered session is found only by its whole index
	return l.wantsShort() && agreed && near && inUse && s.misses < shortTries
}

func (l *Link) onSlowRadio(e Endpoint) bool {
	return l.Speaks(ThinRevision) && isRadio(e) && e.Transport().BitPerS < ThinKbitPerS*1000
}

func isShort(packet []byte) bool {
	return len(packet) >= shortHeader && packet[0]&shortMask == shortMask
}

// shortIndex is the part of a session's index that a short packet has. The mail bit lies among its high four bits.
func shortIndex(packet []byte) uint16 {
	return uint16(packet[0]>>1&8|packet[0]&kindMask)<<8 | uint16(packet[1])
}

// A shortPacket is one that has its number and has yet to be sealed.
type shortPacket struct {
	frame
	key     key
	index   uint16
	mail    bool
	numbers shortNumbers
}

type shortNumbers struct{ packet, newest, seq uint32 }

func (s *session) shortPacket(f *frame, c *carried, k key, mail bool) shortPacket {
	n := shortNumbers{s.sent, s.received.newest, s.short.crossed}
	if c != nil {
		n.seq = c.seq
	}
	s.short.taken = true
	return shortPacket{*f, k, s.theirIndex, mail, n}
}

// appendPlain encodes all but the tag, and encrypts nothing.
func (p *shortPacket) appendPlain(b []byte) []byte {
	high := byte(p.index >> 8)
	first := shortMask | wire.Bit(p.key.odd, shortOddBit) | high&8<<1 | wire.Bit(p.mail, mailBit) | high&kindMask
	b = append(b, first, byte(p.index), byte(p.numbers.packet), byte(p.numbers.newest), byte(p.numbers.seq)<<1|wire.Bit(p.lazy, 1))
	return append(p.appendRest(append(b, p.flags())), p.parcel...)
}

func (p *shortPacket) size() int {
	var space [MaxPacket]byte
	return len(p.appendPlain(space[:0])) + shortTagSize
}

// seal takes the common text of the packet's train, if any, which the tag also covers.
func (p *shortPacket) seal(b, common []byte) []byte {
	start := len(b)
	b = p.appendPlain(b)
	secrets := p.key.crypt(p.numbers.packet, b[start+shortHeader:])
	return append(b, secrets.tag(p.numbers, b[start:], common)...)
}

// packetSecrets are the first bytes of a short packet's key stream.
type packetSecrets struct {
	tagKey    [32]byte
	commonKey commonKey
}

// crypt hides or shows a short packet's frame in place. Its nonces begin with a 1, and those of all other packets with a 0.
func (k key) crypt(number uint32, text []byte) (s packetSecrets) {
	var nonce [12]byte
	nonce[0] = 1
	binary.LittleEndian.PutUint32(nonce[4:], number)
	const front = len(s.tagKey) + len(s.commonKey)
	stream := append(make([]byte, front, front+len(text)+tagSize), text...)
	stream = k.Seal(stream[:0], nonce[:], stream, nil) // for ChaCha20 alone: its own tag is never shown
	copy(s.commonKey[:], stream[copy(s.tagKey[:], stream):])
	copy(text, stream[front:])
	return s
}

func (s *packetSecrets) tag(n shortNumbers, sealed, common []byte) []byte {
	mac, err := blake2b.New(shortTagSize, s.tagKey[:])
	if err != nil {
		panic(err) // the sizes are right
	}
	covered := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, n.newest), n.seq)
	mac.Write(wire.AppendBytes(wire.AppendBytes(covered, sealed), common))
	return mac.Sum(nil)
}

// receiveShort takes a short packet, and the common text of its train.
func (s *Set) receiveShort(now time.Duration, from Endpoint, packet, common []byte) bool {
	index := shortIndex(packet)
	slot := int(index % MaxLinks)
	if slot >= len(s.links) || s.links[slot] == nil || len(packet) < shortHeader+shortFront+shortTagSize {
		return false
	}
	l := s.links[slot]
	session := l.session
	if session == nil || session.index&shortIndexMask != index || !session.short.taken && !isRadio(from) {
		return false
	}
	if l.abandoned(now) {
		l.wake()
		return true
	}
	f, number, genuine := session.unsealShort(now, packet, common)
	if !genuine {
		return false
	}
	session.short.friendTakes = session.short.friendTakes || !isRadio(from)
	l.receiveFrame(now, from, session, number, &f, !IsControl(packet))
	return true
}

func (s *session) unsealShort(now time.Duration, packet, common []byte) (_ frame, number uint32, genuine bool) {
	sealed, tag := packet[:len(packet)-shortTagSize], packet[len(packet)-shortTagSize:]
	n := shortNumbers{packet: s.received.newest + uint32(int8(packet[2]-byte(s.received.newest)))}
	if s.received.has(n.packet) || s.short.checksOwed >= now+wrongTagBurst*wrongTagGap {
		return frame{}, 0, false
	}
	plain := append([]byte(nil), sealed[shortHeader:]...)
	var secrets packetSecrets
	genuine = s.keys.opens(now, n.packet, packet[0]&shortOddBit != 0, func(k key) bool {
		secrets = k.crypt(n.packet, plain)
		n.newest = s.sent - uint32(byte(s.sent)-plain[0])
		n.seq = s.parcels.newest + uint32(int8(plain[1]&^1-byte(s.parcels.newest)<<1)>>1)
		return subtle.ConstantTimeCompare(secrets.tag(n, sealed, common), tag) == 1
	})
	if !genuine {
		s.short.checksOwed = max(s.short.checksOwed, now) + wrongTagGap
		return frame{}, 0, false
	}
	f, err := readShortFrame(plain, n)
	return f, n.packet, err == nil && f.fillIn(common, secrets.commonKey)
}

func readShortFrame(b []byte, n shortNumbers) (f frame, err error) {
	r := wire.NewReader(b)
	front := r.Uint16()
	if f.readRest(r, r.Byte()); r.Len() > 0 {
		f.seq, f.lazy, f.parcel = uint16(n.seq)&seqMask, front&1 == 1, r.Rest()
	}
	f.ack.newest = uint16(n.newest)
	return f, f.close(r)
}

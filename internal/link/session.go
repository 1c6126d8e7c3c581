package link

import (
	"crypto/cipher"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"
)

// A session is one set of keys, with all that is numbered under them.
type session struct {
	index, theirIndex uint16
	seal, open        cipher.AEAD

	received window // packets
	parcels  window
	owed     int  // packets that wait for an acknowledgement
	owedMail bool // a message caused one of them
	heardAt  time.Duration
	pingAt   time.Duration

	sent          uint32 // the last packet number used
	lastSeq       uint32
	unacked       []*carried
	inFlight      int // bytes of unacked
	flights       []flight
	misses        int           // timeouts in a row, each of a packet sent after the one before
	missedAt      time.Duration // the last of them
	silentSince   time.Duration // when the first of them was sent
	evidenceAfter uint32        // only a later packet can add to misses
	samples       int
	measured      bool // the meter has news
}

// newSession takes the keys out of Noise because packets arrive out of order and so carry their own nonces.
func newSession(index uint16, theirIndex []byte, send, receive *noise.CipherState) *session {
	aead := func(c *noise.CipherState) cipher.AEAD {
		key := c.UnsafeKey()
		a, err := chacha20poly1305.New(key[:])
		if err != nil {
			panic(err) // the key has the right length
		}
		return a
	}
	return &session{index: index, theirIndex: binary.BigEndian.Uint16(theirIndex), seal: aead(send), open: aead(receive)}
}

// nonceFor lays out a packet number as Noise does for ChaChaPoly.
func (s *Set) nonceFor(number uint32) []byte {
	binary.LittleEndian.PutUint32(s.nonce[4:], number)
	return s.nonce[:]
}

// transmit seals and sends a frame, with the newest acknowledgement. It returns the packet's wait in the pacer.
func (l *Link) transmit(now time.Duration, f frame, mail bool) (wait time.Duration) {
	s := l.session
	if s.received.newest > 0 {
		f.flags, f.newest, f.earlier = f.flags|hasAck, uint16(s.received.newest), s.received.earlier()
		if s.owed > 0 {
			f.flags |= promptAck
		}
		if s.owed > 1 {
			f.flags |= sharedAck
		}
	}
	first := byte(version | kindSealed)
	if mail || s.owedMail && f.flags&wantsAck == 0 {
		first |= mailBit
	}
	s.sent, s.owed, s.owedMail = s.sent+1, 0, false
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(append(l.set.buffer[:0], first), s.theirIndex), s.sent)
	packet := s.seal.Seal(header, l.set.nonceFor(s.sent), f.append(header)[sealedHeader:], header)
	if first&mailBit != 0 {
		l.MailBytes += uint64(len(packet) + ipHeaders)
	}
	l.set.handler.Transmit(l.address, packet)
	return l.pacer.charge(now, len(packet))
}

func (l *Link) receiveSealed(now time.Duration, from netip.AddrPort, index uint16, packet []byte) bool {
	s := l.session
	if s == nil || s.index != index {
		s = l.handshake.offered
	}
	if s == nil || s.index != index || len(packet) < sealedHeader {
		return false
	}
	if s == l.session && l.abandoned(now) {
		l.set.Wake(l.Slot)
		return true
	}
	header, sealed := packet[:sealedHeader], packet[sealedHeader:]
	number := binary.BigEndian.Uint32(header[3:])
	plain, err := s.open.Open(sealed[:0], l.set.nonceFor(number), sealed, header)
	if err != nil || !s.received.add(number) {
		return false
	}
	f, err := readFrame(plain)
	if err != nil {
		return false
	}
	if s != l.session {
		l.open(now, s)
	}
	if number == s.received.newest {
		l.address = from
	}
	s.heardAt, s.pingAt = now, now+heartbeat
	l.set.Wake(l.Slot)
	if f.flags&hasAck != 0 {
		l.acknowledge(now, f)
	}
	if f.flags&wantsAck == 0 {
		s.pingAt += heartbeatTurn
		return true
	}
	s.owed, s.owedMail = s.owed+1, s.owedMail || !IsControl(packet)
	if f.flags&hasParcel != 0 {
		if seq := widen(f.seq, s.parcels.newest); s.parcels.add(seq) {
			l.set.handler.Deliver(now, l.Slot, seq, f.parcel)
		}
	}
	if s.owed >= 16 { // a longer burst would outrun the acknowledgement's bitmap
		l.transmit(now, frame{}, false)
	}
	return true
}

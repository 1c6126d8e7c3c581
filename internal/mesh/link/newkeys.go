package link

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A friend that knows only a name's old keys heeds no dial of the new ones, and may have no other friend to tell it. So new keys
// show their notice with each dial that they have to repeat. It needs no session, since the authority has signed it.

// After a forged notice none is looked at for this long, which bounds the signatures that a stranger can have checked.
const forgedNoticeRest = 100 * time.Millisecond

// noticePackets has a form with no date too, unless the way is known to take the whole. Gossip then brings the date.
func noticePackets(n identity.Notice, to Endpoint) [][]byte {
	short := n.Append([]byte{version | kindNotice})
	whole := n.Date.Append(short)
	switch {
	case len(whole) == len(short) || len(whole) > to.Transport().MTU:
		return [][]byte{short}
	case isRadio(to) || to.Transport().Lossless:
		return [][]byte{whole}
	}
	return [][]byte{whole, short}
}

func (l *Link) showNotice(now time.Duration, to Endpoint) {
	self := &l.set.self
	if self.Generation == 0 {
		return
	}
	for _, n := range self.Notices.Of(self.Certificate.Name) {
		for _, packet := range noticePackets(n, to) {
			if l.mayEmit(now, to, len(packet)) {
				l.set.handler.Transmit(to, packet)
			}
		}
	}
}

// A friend that was restored may have a new address, which those dials miss, and stamps its own for the old keys. So a node
// that is behind also signs the dials that it repeats, and new keys answer one that is genuine and new with their notice.

const dialPurpose = "dial"

// signDial adds what comes before the stamp.
func (l *Link) signDial(packet []byte) []byte {
	if s := l.set; s.Behind == nil || l.handshake.dials < dialsBeforeCall || !s.Behind() {
		return packet
	}
	signature := l.set.self.Keys.Sign(dialPurpose, append(wire.AppendID(nil, l.ID), packet...))
	return append(packet, signature[:]...)
}

// hearOldDial takes a dial of that least size whose stamp is wrong.
func (l *Link) hearOldDial(now time.Duration, from Endpoint, packet []byte, size int) {
	s, signed := l.set, size-stampSize
	if s.self.Generation == 0 || l.session != nil || len(packet) < size+len(identity.Signature{}) || now < s.oldDialAt {
		return
	}
	s.oldDialAt = now + forgedNoticeRest
	if !l.Friend.Keys.Verify.Verify(dialPurpose, append(wire.AppendID(nil, s.id), packet[:signed]...), identity.Signature(packet[signed:])) {
		return
	}
	if _, _, isNew := s.oldDials.hear(packet, s.random); isNew {
		l.showNotice(now, from)
	}
}

// newKeys is a Set's part in that.
type newKeys struct {
	// Behind, if set, reports whether the node is catching up.
	Behind func() bool

	oldDials  callers       // of all friends together
	oldDialAt time.Duration // none is looked at before this
}

func (s *Set) receiveNotice(now time.Duration, r *wire.Reader) bool {
	n := identity.ReadNotice(r)
	n.Date = identity.ReadDate(r)
	if r.Err() != nil || s.Noticed == nil || now < s.noticeAt {
		return false
	}
	if s.Find(n.Name.ID()) == nil && !s.self.Notices.Revoked(n.Name) && n.Name != s.self.Certificate.Name { // a friend that is revoked has no link
		return false
	}
	if s.Noticed(n) != nil || !s.noteShown(n) {
		s.noticeAt = now + forgedNoticeRest
		return false
	}
	return true
}

package link

import (
	"net/netip"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A friend that knows only a name's old keys heeds no dial of the new ones, and may have no other friend to tell it. So new keys
// show their notice with each dial that they have to repeat. It needs no session, since the authority has signed it.

// After a forged notice none is looked at for this long, which bounds the signatures that a stranger can have checked.
const forgedNoticeRest = 100 * time.Millisecond

func (l *Link) showNotice(now time.Duration, to netip.AddrPort) {
	self := &l.set.self
	if self.Generation == 0 || l.handshake.dials == 0 {
		return
	}
	for _, n := range self.Notices.Of(self.Certificate.Name) {
		if packet := n.Append([]byte{version | kindNotice}); l.mayEmit(now, to, len(packet)) {
			l.set.handler.Transmit(to, packet)
		}
	}
}

func (s *Set) receiveNotice(now time.Duration, r *wire.Reader) bool {
	n := identity.ReadNotice(r)
	if r.Err() != nil || s.Noticed == nil || now < s.noticeAt {
		return false
	}
	clashes := n.Name == s.self.Certificate.Name && s.self.Generation > 0
	if s.Find(n.Name.ID()) == nil && !s.self.Notices.Revoked(n.Name) && !clashes { // a friend that is revoked has no link
		return false
	}
	if s.Noticed(n) != nil {
		s.noticeAt = now + forgedNoticeRest
		return false
	}
	return true
}

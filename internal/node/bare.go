package node

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// Bare is a node with no disk. It relays, and has neither mail nor a place in the directory, so it says nothing that a
// disk could contradict. It is driven like a [Node]. To its friends, the Node that replaces it is a restart.
type Bare struct{ n Node }

// A LinkHost is the part of a [Host] that links need.
type LinkHost interface {
	// Transmit sends one packet. The packet is valid only during the call.
	Transmit(to Endpoint, packet []byte)
	// LinkChanged says that the link to a friend has joined or left the circuit.
	LinkChanged(friend identity.Name, up bool)
}

// NewBare takes a seed that is new at every boot, and is not that of the Node.
func NewBare(self identity.Self, random identity.Seed, host LinkHost) *Bare {
	self.Notices = identity.NewNotices(self.Authority)
	b := &Bare{Node{self: self}}
	b.n.relay = relay.New(self, random, bareJunction{host, (*junction)(&b.n)})
	b.n.wayside = directory.NewWayside(b.n.relay)
	b.n.relay.Links.Self = link.Storeless
	b.n.useMachine(host)
	b.n.startBulletins()
	b.n.noticeKeeper, _ = host.(NoticeKeeper)
	return b
}

// SetFriends is like [Node.SetFriends].
func (b *Bare) SetFriends(now time.Duration, friends []Friend) error {
	return b.n.SetFriends(now, friends)
}

// Receive is like [Node.Receive].
func (b *Bare) Receive(now, waited time.Duration, from Endpoint, packet []byte) {
	b.n.relay.Links.Receive(now, waited, from, packet)
}

// Advance is like [Node.Advance].
func (b *Bare) Advance(now time.Duration) (next time.Duration) {
	for r := b.n.relay; ; {
		b.n.obeyNotices(now)
		r.Advance(now)
		next = b.n.bulletins.Advance(now)
		r.Links.Advance(now)
		if next = min(next, r.Due()); next > now {
			return next
		}
	}
}

// Status has the name and the links.
func (b *Bare) Status() Status {
	return Status{Name: b.n.self.Certificate.Name, Friends: b.n.friendStatus(), Forwarded: b.n.relay.Forwarded}
}

// bareJunction drops what is for this node. Its senders try again.
type bareJunction struct {
	LinkHost
	whole *junction
}

func (j bareJunction) Seen(now time.Duration, from *link.Link, p *relay.Packet) {
	j.whole.Seen(now, from, p)
}

func (bareJunction) Arrived(time.Duration, *relay.Packet)                {}
func (bareJunction) Delayed(time.Duration, *relay.Packet, time.Duration) {}

func (j bareJunction) LinkChanged(_ time.Duration, l *link.Link, flipped bool) {
	if flipped {
		j.LinkHost.LinkChanged(l.Friend.Name, l.State().InCircuit())
	}
}

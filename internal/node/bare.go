package node

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/health"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// Bare is a node with no disk. It relays, and has no mail, so it says nothing that a disk could contradict. It is driven
// like a [Node]. To its friends, the Node that replaces it is a restart.
type Bare struct {
	n        Node
	host     LinkHost
	random   identity.Seed
	listedAt time.Duration // or 0 before its first event
}

// A store that is only slow opens within this time. After it, the node takes a place in the directory, as one does that is
// catching up. So an office hears what is wrong with it.
const unlistedFor = 20 * time.Second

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
	b := &Bare{n: Node{self: self}, host: host, random: random}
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
	n := &b.n
	if b.listedAt = cmp.Or(b.listedAt, now+unlistedFor); n.directory == nil && now >= b.listedAt {
		b.list(now)
	}
	for due := b.listedAt; ; {
		n.obeyNotices(now)
		n.relay.Advance(now)
		if next = n.bulletins.Advance(now); n.directory != nil {
			n.post.Advance(now)
			n.directory.Advance(now)
		}
		if n.relay.Links.Advance(now); n.directory != nil {
			due = min(n.post.Due(), n.directory.Due())
		}
		if next = min(next, due, n.relay.Due()); next > now {
			return next
		}
	}
}

func (b *Bare) list(now time.Duration) {
	n, cache := &b.n, disk.MemoryCache{}
	n.post = post.NewService(n.self, b.random.Derive("post"), cache, n.relay)
	n.directory = directory.New(now, n.self, b.random.Derive("directory"), true, cache, n.relay, n.post)
	n.wayside, n.post.Directory, n.post.User = n.directory.Wayside, n.directory, noMail{n.post}
	n.startHealth(b.random.Derive("health"), b.host)
	n.directory.LinksChanged(now)
}

// TellHealth is like [Node.TellHealth].
func (b *Bare) TellHealth(now time.Duration, r health.Report) { b.n.TellHealth(now, r) }

// noMail tells a sender that it is heard, and cannot be answered yet.
type noMail struct{ office *post.Service }

func (m noMail) Receive(now time.Duration, d post.Datagram) {
	if d.Class != post.Keeping && d.Class != post.Upkeep && letter.IsRequest(d.Payload) {
		m.office.Send(now, d.From, post.Signal, nil)
	}
}

func (noMail) Reachable(time.Duration, identity.Name)              {}
func (noMail) Delayed(time.Duration, identity.Name, time.Duration) {}

// Status has the name and the links.
func (b *Bare) Status() Status {
	return Status{Name: b.n.self.Certificate.Name, Friends: b.n.friendStatus(), Forwarded: b.n.relay.Forwarded}
}

// bareJunction drops what is for this node until that is listed. Its senders try again.
type bareJunction struct {
	LinkHost
	whole *junction
}

func (j bareJunction) Seen(now time.Duration, from *link.Link, p *relay.Packet) {
	j.whole.Seen(now, from, p)
}

func (j bareJunction) Arrived(now time.Duration, p *relay.Packet) {
	if j.whole.directory != nil {
		j.whole.Arrived(now, p)
	}
}

func (bareJunction) Delayed(time.Duration, *relay.Packet, time.Duration) {}

func (j bareJunction) LinkChanged(now time.Duration, l *link.Link, flipped bool) {
	if flipped {
		j.LinkHost.LinkChanged(l.Friend.Name, l.State().InCircuit())
	}
	if flipped && j.whole.directory != nil {
		j.whole.directory.LinksChanged(now)
	}
}

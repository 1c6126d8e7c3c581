package relay

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/gossip"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// The authority's notices go ahead of mail on a link, but in short parcels, and not twice in a row while anything else
// waits. So mail goes on beside a long list.
const (
	gossipRoom   = gossip.LeastRoom
	gossipWindow = 32 // parcels
)

// gossiper is a port's part in that.
type gossiper struct {
	gossip.Peer
	unacknowledged int
	wentLast       bool
	lastAt         time.Duration
}

// gossipParcel is the Owner of such a parcel.
type gossipParcel struct{}

// Announce adds a notice to the node's own, and passes it on if it is news.
func (r *Relay) Announce(n identity.Notice) error {
	news, err := r.self.Notices.Add(n)
	if news {
		r.passOn(n, -1)
	}
	return err
}

// Proclaim is Announce for a decree.
func (r *Relay) Proclaim(d identity.Decree) error {
	news, err := r.self.Notices.AddDecree(d)
	if news {
		r.passOnDecree(d, -1)
	}
	return err
}

// ReportConflict is like Announce. It fails for a pair that proves nothing.
func (r *Relay) ReportConflict(c identity.Conflict) error {
	news, err := r.self.Notices.AddConflict(c)
	if news {
		r.passOnConflicts()
	}
	return err
}

// reportNamesake passes on the certificate of this node or of a friend, if a role has that name.
func (r *Relay) reportNamesake(name identity.Name) {
	c := r.self.Certificate
	if l := r.Links.Find(name.ID()); l != nil {
		c = l.Friend
	}
	if news, _ := r.self.Notices.AddNamesake(c); news {
		r.passOnConflicts()
	}
}

func (r *Relay) passOnConflicts() { r.tellFriends(-1, func(*gossip.Peer) {}) }

func (r *Relay) passOn(n identity.Notice, from int) {
	r.News = append(r.News, n)
	r.tellFriends(from, func(p *gossip.Peer) { p.Offer(n.Name) })
}

func (r *Relay) passOnDecree(d identity.Decree, from int) {
	r.NewDecrees = append(r.NewDecrees, d)
	r.tellFriends(from, func(p *gossip.Peer) { p.OfferDecree(d) })
	if d.Kind == identity.RoleDecree {
		r.reportNamesake(identity.Name(d.Subject))
	}
}

func (r *Relay) tellFriends(except int, offer func(*gossip.Peer)) {
	for slot := range r.ports {
		if port := &r.ports[slot]; slot != except && port.state != link.Closed {
			offer(&port.gossip.Peer)
			r.Links.Wake(slot)
		}
	}
}

// SkipsDecrees reports whether a friend has long left the digest of this node's decrees unanswered.
func (r *Relay) SkipsDecrees(now time.Duration, slot int) bool {
	const patience = 30 * time.Second
	g := &r.ports[slot].gossip
	here, there := g.ComparedDecrees()
	return here && !there && g.unacknowledged == 0 && now > g.lastAt+patience+4*r.Links.At(slot).ExpectedDelay()
}

func (r *Relay) gossipDue(port *port) bool {
	port.gossip.Explain(r.Links.Against())
	return port.gossip.unacknowledged < gossipWindow && port.gossip.Due(r.self.Notices)
}

func (r *Relay) nextGossip(now time.Duration, slot int) link.Parcel {
	port := &r.ports[slot]
	port.gossip.lastAt = now
	port.gossip.unacknowledged, port.gossip.wentLast = port.gossip.unacknowledged+1, true
	return link.Parcel{Bytes: port.gossip.Next([]byte{parcelGossip}, gossipRoom, r.self.Notices, r.self.Certificate, r.Links.At(slot).Friend), Owner: gossipParcel{}}
}

func (r *Relay) hearGossip(now time.Duration, slot int, in *wire.Reader) error {
	proofs := r.self.Notices.Proofs()
	news, err := r.ports[slot].gossip.Hear(in, r.self.Notices)
	if proofs != r.self.Notices.Proofs() {
		r.passOnConflicts()
	}
	if err == nil && news.Against.Kind == identity.WithdrawalDecree {
		r.Links.HearAgainst(news.Against)
	}
	for _, n := range news.Notices {
		r.passOn(n, slot)
	}
	for _, d := range news.Decrees {
		r.passOnDecree(d, slot)
	}
	if r.ports[slot].gossip.Differs() { // the next part takes a round trip, or more if it is lost
		r.ComparingUntil = max(r.ComparingUntil, now+3*2*r.Links.At(slot).ExpectedDelay())
	}
	if r.ports[slot].gossip.LacksConflicts() { // that is rare, so there is time for several resends
		r.ComparingUntil = max(r.ComparingUntil, now+3*time.Second+3*2*r.Links.At(slot).ExpectedDelay())
	}
	r.Links.Wake(slot)
	return err
}

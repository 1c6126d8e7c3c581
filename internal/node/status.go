package node

import (
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/wire"
)

// Status describes the node as it is now.
func (n *Node) Status() Status {
	r, anchors := n.relay, n.directory.Anchors()
	s := Status{
		Name:           n.self.Certificate.Name,
		Friends:        n.friendStatus(),
		Mail:           n.mail.Status(n.advancedAt),
		Conflicts:      n.conflicts(),
		Contested:      n.contested(),
		Refusers:       n.post.Refusers(),
		Reach:          n.directory.Reach(),
		Landmark:       r.Landmark != 0,
		Landmarks:      n.directory.Landmarks(),
		LandmarkDigest: n.directory.Digest(),
		Anchors:        anchors.List(),
		Fields:         r.Fields.Len(),
		RoutingBytes:   r.Fields.Bytes(),
		DirectoryBytes: n.directory.Bytes() + n.post.Bytes(),
		QueuedPackets:  r.Held(),
		Forwarded:      r.Forwarded,
		TopShareSum:    r.TopShareSum,
		AdvertsSent:    r.Fields.AdvertsSent,
		Detours:        r.Detours,
		Stranded:       r.Stranded,
		HopLimitDrops:  r.HopLimitDrops,
		OverloadDrops:  r.OverloadDrops,
		BadPackets: r.Links.BadPackets + r.BadParcels + r.Fields.AdvertsRefused +
			n.directory.BadMessages + n.post.BadDatagrams + n.traces.bad,
	}
	s.Settled, s.Filling = s.Mail.CaughtUp && n.directory.Settled(), n.directory.Filling()
	return s
}

func (n *Node) friendStatus() (friends []FriendStatus) {
	r := n.relay
	for l := range r.Links.All() {
		cable := r.Cable(l)
		friends = append(friends, FriendStatus{
			Name: l.Friend.Name, Address: l.Address(), Up: l.State().InCircuit(), Delay: l.Delay(), Loss: l.Loss(),
			Length: cable.Length + cable.Price, Queued: r.Queued(l.Slot), Deaths: l.Deaths, Trouble: l.Trouble(),
			OtherKey: l.OtherKey(n.advancedAt), Outdated: l.State().InCircuit() && r.SkipsDecrees(n.advancedAt, l.Slot),
		})
	}
	return friends
}

// Quiet reports whether this node's anchors are still, and it has no advert left to send.
func (n *Node) Quiet() bool { return n.directory.Still() && n.relay.Quiet() }

// Voltage is this node's level in a field, as its friends know it.
func (n *Node) Voltage(id wire.ID) field.Level { return n.relay.Fields.Level(id) }

// LandmarkID names the field that this node holds as a landmark. It is zero if the node is none.
func (n *Node) LandmarkID() wire.ID { return n.relay.Landmark }

// AdvertsSent is the one of Status, for a caller who asks often.
func (n *Node) AdvertsSent() uint64 { return n.relay.Fields.AdvertsSent }

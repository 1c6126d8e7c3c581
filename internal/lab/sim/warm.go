package sim

import (
	"harborline.example/voltmesh/internal/lab/prefetch"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/node"
)

const (
	// Fewer nodes than this stay in the processor's cache by themselves.
	coldFrom = 64
	// A shorter packet only acknowledges, so nothing of it goes on by another link.
	leastParcel = 40
)

// What nearly every event uses of a node, and what one that wakes its mail does. These lists affect only speed.
var (
	meshPlan = prefetch.For[node.Node](`*relay.Relay *directory.Directory *post.Service *mailbox.Box *bulletin.Board *link.Set *field.Table
		[]relay.port []field.port []link.alarm []*link.Link *link.Link *link.session cipher.AEAD []link.flight []*link.carried *link.carried`)
	mailPlan = prefetch.For[node.Node](`*mailbox.Box *maillog.Log *keeper.Keeper *outbox.Outbox *inbox.Inbox *witness.Clocks *courier.Service
		*annex.Annex *past.Term *local.Disk *copies.Friends *copies.Copier *copies.Guard *copies.roster []*copies.friend *copies.friend`)
)

// warm fetches the memory that an event is about to use.
func (s *station) warm(e *event) {
	prefetch.Object(s)
	prefetch.Slice(e.packet)
	if s.node == nil || e.kind == alarmRings && (s.shard.now != s.alarmAt || s.wake > s.alarmAt) {
		return
	}
	prefetch.Object(s.node)
	prefetch.Slice(s.friendsAt)
	prefetch.Slice(s.ports)
	links := s.allLinks()
	if e.kind == packetArrives && e.port != noPort && (len(e.packet) < leastParcel || link.IsControl(e.packet)) {
		links.From, links.To = int(e.port), int(e.port)+1
	}
	for _, p := range s.ports[links.From:links.To] {
		prefetch.Object(p)
	}
	meshPlan.Walk(s.node, links)
	if e.kind == syncEnds || e.kind == clientActs {
		s.warmMail()
	}
}

func (s *station) warmMail() {
	if s.shard.cold {
		mailPlan.Walk(s.node, s.allLinks())
	}
}

func (s *station) allLinks() prefetch.Choice {
	return prefetch.Choice{Of: len(s.ports), To: len(s.ports)}
}

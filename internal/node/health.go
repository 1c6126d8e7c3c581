package node

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/health"
)

// A HealthTeller is a host that knows the node's version and warnings. Without one, an office is told of none.
type HealthTeller interface {
	// HealthAsked says that an office waits for [Node.TellHealth].
	HealthAsked()
}

func (n *Node) startHealth(seed identity.Seed, host LinkHost) {
	asked := func(now time.Duration) { n.TellHealth(now, health.Report{}) }
	if teller, ok := host.(HealthTeller); ok {
		asked = func(time.Duration) { teller.HealthAsked() }
	}
	n.health = health.NewService(&n.self, seed, n.relay, n.directory, asked)
}

// TellHealth adds the node's counts to what its driver knows, and answers the offices that wait.
func (n *Node) TellHealth(now time.Duration, r health.Report) {
	for l := range n.relay.Links.All() {
		if r.Friends++; l.State().InCircuit() {
			r.FriendsUp++
		}
		if n.relay.Full(l.Slot) {
			r.FullLinks++
		}
	}
	n.health.Answer(now, r)
}

// Health asks other nodes how they are. A call to it is an event.
func (n *Node) Health() *health.Service { return n.health }

// CheckReach keeps the status's Reach up to date. A driver that shows that calls this every few seconds.
func (n *Node) CheckReach(now time.Duration) { n.directory.CheckReach(now) }

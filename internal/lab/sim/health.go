package sim

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/health"
	"harborline.example/voltmesh/internal/node"
)

// HealthRight returns the decree that lets a node's present keys ask how others are. Nobody has it yet.
func (n *Network) HealthRight(name identity.Name) identity.Decree {
	key := n.station(name).self.Certificate.Keys.Exchange
	return n.Decree(identity.HealthDecree, string(name), 1, string(key[:]))
}

// BeginSweep has a running node ask how some names are, for at most so long.
func (n *Network) BeginSweep(office identity.Name, names []identity.Name, most time.Duration) (err error) {
	n.Do(office, func(at *node.Node, now time.Duration) { err = at.Health().Begin(now, now+most, names) })
	return err
}

// Sweep returns how far that has come.
func (n *Network) Sweep(office identity.Name, withNodes bool) (p health.Progress) {
	n.Do(office, func(at *node.Node, now time.Duration) { p = at.Health().Progress(now, withNodes) })
	return p
}

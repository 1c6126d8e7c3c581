package sim

import (
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/node"
)

// Names lists the nodes.
func (n *Network) Names() []identity.Name {
	names := make([]identity.Name, len(n.stations))
	for i, s := range n.stations {
		names[i] = s.name
	}
	return names
}

// Running reports whether a node is neither killed nor paused.
func (n *Network) Running(name identity.Name) bool { return n.station(name).state == running }

// Node returns a node to look at, or nil while it is killed. To give it an event, use Do.
func (n *Network) Node(name identity.Name) *node.Node {
	s := n.station(name)
	if s.state == killed {
		return nil
	}
	return s.process()
}

// Do lets a test give a running node an event, such as Trace or SetFriends, at the time on the node's own clock.
func (n *Network) Do(name identity.Name, do func(n *node.Node, now time.Duration)) {
	s := n.runningStation(name)
	do(s.process(), s.clock())
	s.advance()
}

// Friends returns the friends that a node is given when it starts.
func (n *Network) Friends(name identity.Name) []node.Friend { return n.station(name).friends() }

// Disk returns a node's disk, to look at.
func (n *Network) Disk(name identity.Name) *disk.Memory { return n.station(name).Memory }

// Writes counts the batches that a node has given its disk, over all of its boots.
func (n *Network) Writes(name identity.Name) int { return n.station(name).writes }

// Cache returns a node's cache, to look at or to spoil, and how many files it has saved there over all of its boots.
func (n *Network) Cache(name identity.Name) (files disk.MemoryCache, saves int) {
	return n.station(name).cache, n.station(name).saves
}

// Counters says what one direction of a link has carried, since Play if that was called.
func (n *Network) Counters(from, to identity.Name) radio.Counters {
	return n.port(from, to).out.Counters
}

// TotalCounters adds up Counters over both directions of all links.
func (n *Network) TotalCounters() (total radio.Counters) {
	for _, l := range n.links {
		for _, p := range l.ports {
			total.Add(p.out.Counters)
		}
	}
	return total
}

// FalseLinkDeaths counts the times that a node gave up a link that worked, since Play if that was called.
func (n *Network) FalseLinkDeaths() (count int) {
	for _, s := range n.stations {
		count += s.falseDeaths
	}
	return count
}

func (n *Network) runningStation(name identity.Name) *station {
	s := n.station(name)
	if s.state != running {
		panic(fmt.Sprintf("sim: %s is not running", name))
	}
	return s
}

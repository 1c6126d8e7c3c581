package relay

import "harborline.example/voltmesh/internal/mesh/link"

// A Step is something that happens to a packet in one node.
type Step uint8

const (
	Sent     Step = iota // by this node
	Came                 // by a link
	Left                 // a link has taken it
	Detoured             // its link has gone quiet, or it has only such a link to take
	Stranded             // it waits for a repair
	Arrived              // it is for this node
	Escorted             // like Came, once this node has synced what came with it
)

func (r *Relay) show(step Step, l *link.Link, p *Packet) {
	if r.Watch != nil {
		r.Watch(step, l, p)
	}
}

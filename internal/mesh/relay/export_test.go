package relay

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

// ShutGate has the relay believe that it is full of bodies that have come as far as any can.
func (r *Relay) ShutGate(now time.Duration) {
	r.load.bodies, r.load.byHops[HopLimit] = r.load.bodies+closeAt+urgentRoom, closeAt+urgentRoom
	r.setGate(now, HopLimit)
}

// Swallow has the relay acknowledge the bodies for others, and drop them.
func (r *Relay) Swallow(time.Duration) { r.host = swallower{r.host} }

type swallower struct{ Host }

func (s swallower) Seen(now time.Duration, from *link.Link, p *Packet) {
	if p.Kind == Body {
		p.Hops = HopLimit
	}
	s.Host.Seen(now, from, p)
}

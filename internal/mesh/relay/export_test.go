package relay

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// ShutGate has the relay believe that it is full of bodies that have come as far as any can.
func (r *Relay) ShutGate(now time.Duration) {
	r.load.bodies, r.load.byHops[HopLimit] = r.load.bodies+closeAt+urgentRoom, closeAt+urgentRoom
	r.setGate(now, HopLimit)
}

// Swallow has the relay acknowledge the bodies for others, and drop them.
func (r *Relay) Swallow(time.Duration) { r.host = swallower{r.host, false} }

// SwallowAll has it do so with packets of every kind.
func (r *Relay) SwallowAll(time.Duration) { r.host = swallower{r.host, true} }

type swallower struct {
	Host
	all bool
}

func (s swallower) Seen(now time.Duration, from *link.Link, p *Packet) {
	if p.Kind == Body || s.all {
		p.Hops = HopLimit
	}
	s.Host.Seen(now, from, p)
}

// SwallowFor has it do so with all packets for these nodes.
func (r *Relay) SwallowFor(ids ...wire.ID) { r.host = picker{r.host, ids} }

type picker struct {
	Host
	ids []wire.ID
}

func (s picker) Seen(now time.Duration, from *link.Link, p *Packet) {
	if slices.Contains(s.ids, p.To.ID) {
		p.Hops = HopLimit
	}
	s.Host.Seen(now, from, p)
}

// Sift has a landmark ignore the packets for it that keep turns down. Those for its node still arrive.
func (r *Relay) Sift(keep func(time.Duration, *Packet) bool) { r.host = sifter{r.host, keep} }

type sifter struct {
	Host
	keep func(time.Duration, *Packet) bool
}

func (s sifter) Arrived(now time.Duration, p *Packet) {
	if !p.To.ID.Landmark() || s.keep(now, p) {
		s.Host.Arrived(now, p)
	}
}

// CallUnrationed floods a beacon, however many this node has sent.
func (r *Relay) CallUnrationed(now time.Duration, id wire.ID) { r.sendBeacon(now, new(Bucket), id) }

// Alter has the relay change the packets that it gets from its friends.
func (r *Relay) Alter(change func(*Packet)) { r.host = forger{r.host, change} }

type forger struct {
	Host
	change func(*Packet)
}

func (f forger) Seen(now time.Duration, from *link.Link, p *Packet) {
	f.change(p)
	f.Host.Seen(now, from, p)
}

package relay

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// An order stops or frees one destination.
type order struct {
	to   wire.ID
	stop bool
}

// A gate lets in only bodies that have at least that many hops behind them.
type gate struct {
	hops  int
	toAll bool // urgent ones too
}

// pressure is what one friend must be told, and what that friend has asked for.
// Its parcel is the gate, then any number of orders.
type pressure struct {
	orders          []order
	toldGate        gate
	theirGate       gate
	theirGateSeq    uint32
	stops           map[wire.ID]time.Duration // when each lapses
	firstLapse      time.Duration
	somethingOpened bool
}

// next returns a parcel if the friend has not been told that gate, or has orders waiting.
func (p *pressure) next(gate gate) []byte {
	if gate == p.toldGate && len(p.orders) == 0 {
		return nil
	}
	b := wire.AppendBool(binary.AppendUvarint([]byte{parcelPressure}, uint64(gate.hops)), gate.toAll)
	n := min(len(p.orders), (link.MaxParcel-len(b))/(wire.IDSize+1))
	for _, o := range p.orders[:n] {
		b = wire.AppendBool(wire.AppendID(b, o.to), o.stop)
	}
	p.toldGate, p.orders = gate, p.orders[n:]
	return b
}

func (r *Relay) hearPressure(now time.Duration, slot int, seq uint32, in *wire.Reader) error {
	p := &r.ports[slot].pressure
	if gate := (gate{in.Int(HopLimit), in.Bool()}); in.Err() == nil && seq > p.theirGateSeq {
		p.somethingOpened = p.somethingOpened || gate.hops < p.theirGate.hops || p.theirGate.toAll && !gate.toAll
		p.theirGate, p.theirGateSeq = gate, seq
	}
	for in.Len() > 0 {
		switch to, stop := in.ID(), in.Bool(); {
		case in.Err() != nil:
		case !stop:
			delete(p.stops, to)
			p.somethingOpened = true
		case len(p.stops) < mostStops:
			if len(p.stops) == 0 {
				p.stops, p.firstLapse = map[wire.ID]time.Duration{}, now+stopLapse
			}
			p.stops[to] = now + stopLapse
		}
	}
	return in.Err()
}

func (p *pressure) blocks(packet *Packet) bool {
	gated := packet.Hops < p.theirGate.hops
	if packet.Urgent {
		return gated && p.theirGate.toAll
	}
	_, stopped := p.stops[packet.To.ID]
	return gated || stopped
}

// holdsBack reports whether the friend in a slot has asked not to be sent that packet.
func (r *Relay) holdsBack(slot int, p *Packet) bool {
	return p.Kind == Body && p.To.ID != r.Links.At(slot).ID && r.ports[slot].blocks(p)
}

// unstopped leaves out the links that would park a body, unless all would. Such a link has no queue, and looks idle.
func (r *Relay) unstopped(p *Packet, currents []field.Current) []field.Current {
	stopped := func(c field.Current) bool { return r.holdsBack(c.Slot, p) }
	if !slices.ContainsFunc(currents, func(c field.Current) bool { return !stopped(c) }) {
		return currents
	}
	return slices.DeleteFunc(currents, stopped)
}

func (p *pressure) nextRelease() time.Duration {
	if len(p.stops) == 0 {
		return wire.Never
	}
	return p.firstLapse
}

// release drops the stops that have lapsed, and reports whether a parked body may now be free to go.
func (p *pressure) release(now time.Duration) (opened bool) {
	if p.nextRelease() <= now {
		p.firstLapse = wire.Never
		for to, lapse := range p.stops {
			if lapse <= now {
				delete(p.stops, to)
				p.somethingOpened = true
			} else {
				p.firstLapse = min(p.firstLapse, lapse)
			}
		}
	}
	opened, p.somethingOpened = p.somethingOpened, false
	return opened
}

package relay

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/link"
	"harborline.example/voltmesh/internal/wire"
)

// An order stops or frees one destination.
type order struct {
	to   wire.ID
	stop bool
}

// pressure is what one friend must be told, and what that friend has asked for.
// Its parcel is the gate, then any number of orders.
type pressure struct {
	orders          []order
	toldGate        int
	theirGate       int
	theirGateSeq    uint32
	stops           map[wire.ID]time.Duration // when each lapses
	firstLapse      time.Duration
	somethingOpened bool
}

// next returns a parcel if the friend has not been told that gate, or has orders waiting.
func (p *pressure) next(gate int) []byte {
	if gate == p.toldGate && len(p.orders) == 0 {
		return nil
	}
	b := binary.AppendUvarint([]byte{parcelPressure}, uint64(gate))
	n := min(len(p.orders), (link.MaxParcel-len(b))/(wire.IDSize+1))
	for _, o := range p.orders[:n] {
		b = wire.AppendBool(wire.AppendID(b, o.to), o.stop)
	}
	p.toldGate, p.orders = gate, p.orders[n:]
	return b
}

func (r *Relay) hearPressure(now time.Duration, slot int, seq uint32, in *wire.Reader) error {
	p := &r.ports[slot].pressure
	if gate := in.Int(HopLimit); in.Err() == nil && seq > p.theirGateSeq {
		p.somethingOpened = p.somethingOpened || gate < p.theirGate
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
	_, stopped := p.stops[packet.To.ID]
	return stopped || packet.Hops < p.theirGate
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

package sim

import (
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// noPort is that of a frame from a node which is no friend on that medium.
const noPort = math.MaxUint8

// A kissRadio gives its node what a real one does. It is the address of every friend on its medium and the source of every
// frame, so the lab cannot tell whom a frame is for either.
type kissRadio struct {
	address node.Endpoint
	first   *port         // of the station's links on the medium; it is charged for all that the radio sends
	stray   radio.Channel // the way to radios that are not its friends', which is like that link
	idle    time.Duration // when it would have sent all that it was given, if it had the channel to itself
}

func (e *ether) tuneRadios() {
	address := radio.Address(&e.Medium.Medium, e.Label)
	e.serial = address.Transport()
	for _, a := range e.aerials {
		s := a.station
		first := s.ports[slices.IndexFunc(s.ports, func(p *port) bool { return p.aerial == a })]
		a.kiss = &kissRadio{address: address, first: first, stray: radio.New(first.out.Conditions, wire.Mix(s.net.options.Seed)+uint64(s.index))}
	}
}

// broadcast gives a frame to every other radio, unless the link to that is cut or loses it.
func (a *aerial) broadcast(now time.Duration, packet []byte) {
	for _, hearer := range a.aerials {
		if hearer == a {
			continue
		}
		way, back := &a.kiss.stray, uint8(noPort)
		if p := a.station.portTo(hearer.station.name); p != nil && p.aerial == a {
			way, back = &p.out, p.back
		}
		arrivals, copies := way.Carry(now, packet)
		a.station.post(packet, arrivals[:copies], hearer.station, a.station.shard, back, hearer.kiss.address)
	}
}

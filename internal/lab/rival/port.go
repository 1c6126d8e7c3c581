package rival

import (
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/wire"
)

// resendSlack is how long past a round trip a lost packet waits. It is the least that Voltmesh allows.
const resendSlack = 8 * time.Millisecond

// A packet is a piece of a message, or a receipt.
type packet struct {
	row          int
	from, at, to int // nodes
	size         int // as a UDP payload
	lane         lane
	path         []int32 // the arcs still ahead
	hops         int
	left         time.Duration // when it set out
	delay        time.Duration // of the links so far
	next         *packet       // in a lane
}

// A lane is served only when those before it are empty. As with Voltmesh's fair queues, receipts go first and
// a long message holds up no short one.
type lane uint8

const (
	receipts lane = iota
	firstPieces
	laterPieces
	lanes
)

// A port sends on one arc. Like Voltmesh it keeps the queue out of the radio, and drops nothing.
type port struct {
	out        radio.Channel
	medium     *scenario.Medium // or nil
	free       *time.Duration   // when the radio has sent all that it was given; the ports on a medium share it
	awake      bool             // an event will serve the lanes
	head, tail [lanes]*packet
	toll       toll
}

// An event is a packet's arrival over an arc, or its timeout there, or with no packet the arc's falling idle.
type event struct {
	arc    int32
	lost   bool
	packet *packet
}

func (r *run) makePorts(seed uint64) {
	r.ports = make([]port, len(r.arcs))
	free, shared := make([]time.Duration, len(r.arcs)), make([]time.Duration, len(r.s.Media))
	for i, a := range r.arcs {
		l := r.s.Links[a.link]
		r.ports[i].out = radio.New(radio.Conditions{Delay: l.Delay, KbitPerS: float64(l.KbitPerS), Loss: l.Loss}, wire.Mix(seed)+uint64(i))
		r.ports[i].free = &free[i]
		if m := r.s.MediumOf(&l, l.Other(int(a.to))); m != nil {
			r.ports[i].medium, r.ports[i].free, r.ports[i].out.KbitPerS = m, &shared[l.Medium-1], m.KbitPerS
		}
	}
}

// route finds a packet a new path from where it is. One that is cut off from its destination starts again, which
// stands for a resend with no timeout. With no path from its origin either, it waits there for the next fault.
func (r *run) route(p *packet) {
	if r.island(p.at) != r.island(p.to) {
		p.at, p.hops, p.delay = p.from, 0, 0
	}
	if p.path = nil; r.island(p.at) == r.island(p.to) {
		p.path = r.router.path(p.at, p.to)
	}
	if len(p.path) == 0 {
		r.waiting = append(r.waiting, p)
		return
	}
	if p.hops == 0 {
		p.left = r.now
	}
	r.enqueue(p, p.lane)
}

// reroute finds new paths for all that waits for an arc.
func (r *run) reroute(arc int32) {
	port := &r.ports[arc]
	heads := port.head
	port.head, port.toll.queued = [lanes]*packet{}, 0
	for _, p := range heads {
		for p != nil {
			next := p.next
			r.route(p)
			p = next
		}
	}
}

func (r *run) enqueue(p *packet, in lane) {
	port := &r.ports[p.path[0]]
	if p.next = nil; port.head[in] == nil {
		port.head[in] = p
	} else {
		port.tail[in].next = p
	}
	port.tail[in], port.toll.queued = p, port.toll.queued+p.wireSize()
	r.serve(p.path[0])
}

// serve sends the next packet if the radio is idle, and otherwise comes back when it is.
func (r *run) serve(arc int32) {
	port := &r.ports[arc]
	for in := range port.head {
		for port.head[in] != nil {
			if *port.free > r.now {
				if !port.awake {
					port.awake = true
					r.events.push(*port.free, event{arc: arc})
				}
				return
			}
			p := port.head[in]
			port.head[in] = p.next
			port.toll.sent, port.toll.queued = port.toll.sent+p.wireSize(), port.toll.queued-p.wireSize()
			at, arrives := port.transmit(r.now, p.size)
			if !arrives {
				at = *port.free + 2*port.out.Delay + port.out.Airtime(ackSize) + resendSlack
			}
			r.events.push(at, event{arc, !arrives, p})
		}
	}
}

// blank stands for a packet's bytes, of which the radio needs only the number.
var blank [radio.MTU]byte

func (p *port) transmit(now time.Duration, size int) (at time.Duration, arrives bool) {
	if m := p.medium; m != nil { // a rival pays for key-ups, but neither collides nor waits for a slot
		*p.free = max(now, *p.free) + m.LeastTime(size+radio.Headers)
		p.out.Count(blank[:size], size+m.Overhead())
		arrivals, copies := p.out.Carry(*p.free, blank[:size])
		return arrivals[0], copies > 0
	}
	*p.free = max(now, *p.free) + p.out.Airtime(size)
	arrivals, copies := p.out.Send(now, blank[:size])
	return arrivals[0], copies > 0
}

func (r *run) happen(e event) {
	a, p := &r.arcs[e.arc], e.packet
	switch {
	case p == nil:
		r.ports[e.arc].awake = false
		r.serve(e.arc)
	case !a.up:
		r.route(p)
	case e.lost:
		r.enqueue(p, receipts) // a resend goes first
	default:
		// An acknowledgement takes airtime, but its loss costs nothing: on a busy link the next one would cover it.
		r.ports[a.back].transmit(r.now, ackSize)
		p.at, p.path, p.hops, p.delay = int(a.to), p.path[1:], p.hops+1, p.delay+r.ports[e.arc].out.Delay
		switch {
		case p.at == p.to:
			r.arrive(p)
		case len(p.path) == 0 || !r.arcs[p.path[0]].up:
			r.route(p)
		default:
			r.enqueue(p, p.lane)
		}
	}
}

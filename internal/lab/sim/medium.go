package sim

import (
	"bytes"
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/node"
)

// A Medium carries all that its nodes send, before their links do. With one node it is a home's uplink, and with several
// a radio channel on which they take turns of one packet, without collisions. No node is told of it, unless it has frames.
type Medium struct {
	Nodes    []identity.Name
	KbitPerS float64
	Queue    int           // the packets that each node's radio holds
	Frame    int           // if not 0, the radios are serial ones with frames of this length, and links between them know the rate
	Airtime  int           // if not 0, the percentage of any hour in which each of those may send
	KeyUp    time.Duration // how long each packet holds the medium besides, of which no node is told

	OnlyBetween bool // their links to other nodes are wires that do not use it
}

// serialOverhead is what such a radio adds to a frame.
const serialOverhead = 12

// aired is an address that a serial radio reaches.
type aired struct {
	node.Endpoint
	ether *ether
}

func (a aired) Transport() link.Transport { return a.ether.serial }

// aired returns an address of either end of a link, as the other sees it.
func (s *station) aired(p *port, address node.Endpoint) node.Endpoint {
	if a := s.aerial; a != nil && a.serial.MTU > 0 && a.reaches(p.peer) {
		return aired{address, a.ether}
	}
	return address
}

// An ether is a Medium in use. Its stations share a shard.
type ether struct {
	radio.Conditions
	serial link.Transport // or zero
	keyUp  time.Duration
	inner  bool       // see Medium.OnlyBetween
	turns  []*station // those with packets; the first is sending
}

func (e *ether) reaches(s *station) bool { return s.aerial != nil && s.aerial.ether == e }

// An aerial is one station's queue for a medium. It outlives the node's process, as a kernel's or a modem's does.
type aerial struct {
	*ether
	room      int
	queue     []queued
	allowance link.Allowance
}

type queued struct {
	port   *port
	packet []byte
	spent  report.Bytes
}

func (n *Network) share(m Medium) error {
	e := &ether{Conditions: radio.Conditions{KbitPerS: m.KbitPerS}, keyUp: m.KeyUp, inner: m.OnlyBetween}
	if m.Frame > 0 {
		e.serial = link.Transport{MTU: m.Frame, Overhead: serialOverhead, BitPerS: int(1000 * m.KbitPerS), Airtime: m.Airtime}
	}
	for _, name := range m.Nodes {
		s := n.byName[name]
		if s == nil || s.aerial != nil || !(m.KbitPerS > 0) || m.Queue < 1 {
			return fmt.Errorf("the medium of %s needs a rate, a queue, and nodes that exist and are on no other", name)
		}
		s.aerial = &aerial{ether: e, room: m.Queue}
	}
	return nil
}

// awaitAir queues a packet for the station's medium, or drops it.
func (s *station) awaitAir(p *port, packet []byte, spent report.Bytes) {
	a := s.aerial
	if len(a.queue) == a.room || !a.allowance.Take(s.shard.now, a.serial, len(packet)) {
		p.out.Counters.Overflow++
		return
	}
	if a.queue = append(a.queue, queued{p, bytes.Clone(packet), spent}); len(a.queue) > 1 {
		return
	}
	if a.turns = append(a.turns, s); len(a.turns) == 1 {
		s.takeAir()
	}
}

// AirtimeOwed is part of [node.Radios].
func (s *station) AirtimeOwed(node.Endpoint) time.Duration {
	return s.aerial.allowance.Owed(s.shard.now)
}

func (s *station) takeAir() {
	size := len(s.aerial.queue[0].packet)
	if s.aerial.serial.MTU > 0 {
		size += serialOverhead - radio.Headers
	}
	s.schedule(s.shard.now+s.aerial.keyUp+s.aerial.Airtime(size), &event{kind: airClears})
}

// leaveAir ends the station's turn.
func (s *station) leaveAir() {
	a := s.aerial
	sent := a.queue[0]
	s.launch(s.shard.now, sent.port, sent.packet, sent.spent)
	if a.queue, a.turns = a.queue[1:], a.turns[1:]; len(a.queue) > 0 {
		a.turns = append(a.turns, s)
	}
	if len(a.turns) > 0 {
		a.turns[0].takeAir()
	}
}

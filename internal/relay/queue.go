package relay

import (
	"container/heap"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// bulkWeight is the number of senders that all Bulk packets count as.
const bulkWeight = 4

// A queue holds the packets that wait for one link. Signals go first. The rest take turns by sender, in bytes
// (start-time fair queueing), so a light sender waits for one packet of each heavy one and no more.
type queue struct {
	ready  byTurn
	parked []*Packet          // bodies that the friend has no room for yet
	clock  uint64             // the turn last served
	turns  map[wire.ID]uint64 // each backlogged sender's next turn
}

type byTurn []*Packet

func (q byTurn) Len() int      { return len(q) }
func (q byTurn) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q byTurn) Less(i, j int) bool {
	return q[i].turn < q[j].turn || q[i].turn == q[j].turn && q[i].order < q[j].order
}
func (q *byTurn) Push(p any) { *q = append(*q, p.(*Packet)) }
func (q *byTurn) Pop() any {
	last := len(*q) - 1
	p := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return p
}

func (q *queue) len() int { return len(q.ready) + len(q.parked) }

func (q *queue) push(p *Packet) {
	p.turn = 0
	if p.Kind == Body || p.Kind == Keeping || p.Kind == Bulk {
		sender, cost := p.From|wire.ID(bit(p.Kind == Keeping, 1)), uint64(maxEnvelope+len(p.Payload))
		if p.Kind == Bulk {
			sender, cost = 0, cost/bulkWeight
		}
		p.turn = max(q.clock+1, q.turns[sender])
		if q.len() > 0 {
			if q.turns == nil {
				q.turns = map[wire.ID]uint64{}
			}
			q.turns[sender] = p.turn + cost
		}
	}
	heap.Push(&q.ready, p)
}

// served forgets the senders who are no longer ahead of the clock, once they outnumber the packets.
func (q *queue) served(p *Packet) {
	q.clock = max(q.clock, p.turn)
	switch {
	case q.len() == 0:
		q.turns = nil
	case len(q.turns) > 64+2*q.len():
		for sender, turn := range q.turns {
			if turn <= q.clock+maxEnvelope+MaxPayload {
				delete(q.turns, sender)
			}
		}
	}
}

// unpark puts the parked packets back in their old turns.
func (q *queue) unpark() {
	for _, p := range q.parked {
		heap.Push(&q.ready, p)
	}
	q.parked = nil
}

// drain empties the queue, in turn order.
func (q *queue) drain() (packets []*Packet) {
	for q.unpark(); len(q.ready) > 0; {
		packets = append(packets, heap.Pop(&q.ready).(*Packet))
	}
	q.turns = nil
	return packets
}

func (r *Relay) enqueue(slot int, p *Packet) {
	r.order++
	p.order = r.order
	r.ports[slot].push(p)
	r.noteQueued(p, 1)
	r.Links.Wake(slot)
}

// reroute routes all that waits for a link afresh.
func (r *Relay) reroute(now time.Duration, slot int) {
	for _, p := range r.ports[slot].drain() {
		r.noteQueued(p, -1)
		r.route(now, p)
	}
}

func (r *Relay) dequeue(now time.Duration, slot int) *Packet {
	port := &r.ports[slot]
	if port.pressure.release(now) {
		port.unpark()
	}
	for len(port.ready) > 0 {
		p := heap.Pop(&port.ready).(*Packet)
		if p.Kind == Body && p.To.ID != r.Links.At(slot).ID && port.pressure.blocks(p) {
			port.parked = append(port.parked, p)
			continue
		}
		port.served(p)
		r.noteQueued(p, -1)
		return p
	}
	return nil
}

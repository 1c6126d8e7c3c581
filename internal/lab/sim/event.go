package sim

import (
	"sync"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/node"
)

type eventKind uint8

const (
	packetArrives eventKind = iota
	alarmRings
	syncEnds
	clientActs
	turnComes
	airChanges
	diskMoves
)

// An event is something that will happen to one station.
type event struct {
	due
	next *event // in a shard's mailbox
	to   *station
	kind eventKind

	port   uint8         // packetArrives: which of the station's links it comes by
	from   node.Endpoint // packetArrives
	packet []byte        // packetArrives
	boot   uint32        // syncEnds: the boot that began the sync
	log    string        // syncEnds
	first  bool          // syncEnds: the write has another sync to come
	act    func()        // clientActs, airChanges and diskMoves
}

// due places an event in the one order that all events have. The rank is made of the index of the station that
// caused the event and a count that this station keeps, so the order owes nothing to shards or threads.
type due struct {
	at   time.Duration
	rank uint64
}

const rankCountBits = 40

func (d due) before(other due) bool {
	return d.at < other.at || d.at == other.at && d.rank < other.rank
}

// Most packets are acknowledgements and heartbeats, so small buffers have a pool of their own.
const smallPacket = 128

var smallPackets, largePackets sync.Pool

func poolFor(size int) (pool *sync.Pool, capacity int) {
	if size <= smallPacket {
		return &smallPackets, smallPacket
	}
	return &largePackets, radio.MTU
}

// newPacketEvent returns an event that holds a copy of the packet.
func newPacketEvent(packet []byte) *event {
	pool, capacity := poolFor(len(packet))
	e, ok := pool.Get().(*event)
	if !ok {
		e = &event{kind: packetArrives, packet: make([]byte, 0, capacity)}
	}
	e.packet = append(e.packet[:0], packet...)
	return e
}

func releasePacketEvent(e *event) {
	e.to, e.next = nil, nil
	pool, _ := poolFor(cap(e.packet))
	pool.Put(e)
}

// An agenda is a heap of events with four children to a parent. It keeps the keys beside the pointers, so that
// ordering touches no event. This is the engine's inner loop, where container/heap's indirect calls cost too much.
type agenda []entry

type entry struct {
	due
	event *event
}

func (a *agenda) push(when due, e *event) {
	h := append(*a, entry{})
	i := len(h) - 1
	for i > 0 && when.before(h[(i-1)/4].due) {
		h[i] = h[(i-1)/4]
		i = (i - 1) / 4
	}
	h[i] = entry{when, e}
	*a = h
}

func (a *agenda) pop() entry {
	h, size := *a, len(*a)-1
	first, last := h[0], h[size]
	i := 0
	for 4*i+1 < size {
		least := 4*i + 1
		for child := least + 1; child < min(4*i+5, size); child++ {
			if h[child].before(h[least].due) {
				least = child
			}
		}
		if !h[least].before(last.due) {
			break
		}
		h[i], i = h[least], least
	}
	h[i] = last
	h[size] = entry{}
	*a = h[:size]
	return first
}

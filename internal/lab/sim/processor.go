package sim

import "time"

// What work costs a real process in a crowded lab. A packet's cost includes the lab's own relaying of it.
const (
	turnCost    = 60 * time.Microsecond
	receiveCost = 10 * time.Microsecond
	sendCost    = 40 * time.Microsecond
	advertCost  = 500 * time.Nanosecond
	commitCost  = 300 * time.Microsecond
	bootCost    = 15 * time.Millisecond
)

// A processor is one core that several stations share, and so they share a shard too. They take turns, first come
// first served. In its turn a station takes all that has come for it, and the core is then busy for what that cost.
// Only clients' calls do not wait for a turn.
type processor struct {
	waiting []*station
	freeAt  time.Duration
	called  bool // the next turn is on the agenda
}

// shareProcessors puts that many stations on each core, in order, as the lab deals nodes to machines.
func shareProcessors(stations []*station, perCore int) {
	for i, s := range stations {
		if s.processor = stations[i-i%perCore].processor; s.processor == nil {
			s.processor = &processor{}
		}
	}
}

// spend keeps the station's core busy, if it has one.
func (s *station) spend(cost time.Duration) {
	if p := s.processor; p != nil {
		p.freeAt = max(p.freeAt, s.shard.now) + cost
	}
}

func (s *station) awaitTurn() {
	if !s.awaitsTurn {
		s.awaitsTurn, s.processor.waiting = true, append(s.processor.waiting, s)
		s.processor.callNext()
	}
}

func (p *processor) callNext() {
	if !p.called && len(p.waiting) > 0 {
		s := p.waiting[0]
		p.called, s.turn = true, event{kind: turnComes}
		s.schedule(max(p.freeAt, s.shard.now), &s.turn)
	}
}

func (s *station) takeTurn() {
	p := s.processor
	p.waiting, p.called, s.awaitsTurn = p.waiting[1:], false, false
	defer p.callNext()
	if s.state != running {
		return
	}
	adverts := s.process().AdvertsSent()
	s.spend(turnCost)
	for _, e := range s.held {
		s.take(e)
	}
	s.held, s.heldBytes = s.held[:0], 0
	s.advance()
	s.spend(time.Duration(s.node.AdvertsSent()-adverts) * advertCost)
}

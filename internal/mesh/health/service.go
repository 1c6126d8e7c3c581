package health

import (
	"encoding/binary"
	"errors"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// Anyone can make questions up. Those beyond this pace are dropped.
const answerBurst, answerGap = 4, 250 * time.Millisecond

// ErrNotAllowed refuses a sweep.
var ErrNotAllowed = errors.New(`this node may not ask how others are: announce what "voltmesh network allow NAME --health" prints at the authority`)

// A Service answers questions, and asks them if its node has the right.
type Service struct {
	self      *identity.Self
	relay     *relay.Relay
	directory *directory.Directory
	seed      identity.Seed
	asked     func(now time.Duration)

	pace    relay.Bucket
	waiting []question // for Answer
	sweep   *sweep     // the latest, or nil
}

type question struct {
	from      relay.Address
	challenge challenge
	congested bool
}

// NewService takes a seed that is new at every boot. It calls asked when a question waits for Answer.
func NewService(self *identity.Self, seed identity.Seed, r *relay.Relay, d *directory.Directory, asked func(now time.Duration)) *Service {
	return &Service{self: self, seed: seed, relay: r, directory: d, asked: asked}
}

func (s *Service) random() identity.Seed {
	s.seed = s.seed.Derive("next")
	return s.seed.Derive("drawn")
}

// Receive takes a packet for which IsHealth is true.
func (s *Service) Receive(now time.Duration, p *relay.Packet) {
	switch in := wire.NewReader(p.Payload[1:]); {
	case p.Payload[0] == relay.HealthQuestion:
		s.hearQuestion(now, p, in)
	case s.sweep == nil:
	case p.Payload[0] == relay.HealthAnswer:
		s.sweep.hearAnswer(now, p, in)
	default:
		if turn := relay.ReadTurn(in); in.Err() == nil {
			s.sweep.hearTurn(now, turn)
		}
	}
}

// hearQuestion takes the decree that a repeat brings, since nodes of v0.6 on the way pass none on.
func (s *Service) hearQuestion(now time.Duration, p *relay.Packet, in *wire.Reader) {
	q := question{from: relay.Address{ID: p.From, Anchors: p.FromAnchors}, congested: p.Congested}
	if copy(q.challenge[:], in.Take(len(q.challenge))); in.Err() != nil || len(s.waiting) >= answerBurst || s.pace.Take(now, 1, answerBurst, answerGap) > 0 {
		return
	}
	if d := identity.ReadDecree(in); in.Err() == nil {
		s.relay.Proclaim(d) // one that is forged gives no right
	}
	if _, allowed := keyWithRight(s.self.Notices, p.From); allowed {
		s.waiting = append(s.waiting, q)
		s.asked(now)
	}
}

// Answer gives the report to all who wait for it.
func (s *Service) Answer(now time.Duration, r Report) {
	for _, q := range s.waiting {
		key, allowed := keyWithRight(s.self.Notices, q.from.ID)
		aead, err := cipherOf(s.self, key, s.self.Certificate.Name)
		if !allowed || err != nil {
			continue
		}
		salt := s.random()
		front := append([]byte{relay.HealthAnswer}, salt[:saltSize]...)
		sealed := aead.Seal(front, append(q.challenge[:], salt[:saltSize]...), r.append(nil), nil)
		s.relay.Send(now, &relay.Packet{Kind: relay.Bulk, Upkeep: true, Congested: q.congested, To: q.from, Payload: sealed})
	}
	s.waiting = nil
}

// Begin starts to ask each of the names, until a time at the latest. It ends the sweep before.
func (s *Service) Begin(now, until time.Duration, names []identity.Name) error {
	if !s.MayAsk() {
		return ErrNotAllowed
	}
	s.sweep = newSweep(s, now, until, names)
	s.directory.Glancer = s.sweep
	return nil
}

// MayAsk reports whether this node has the right.
func (s *Service) MayAsk() bool {
	key, allowed := keyWithRight(s.self.Notices, s.relay.ID())
	return allowed && key == s.self.Certificate.Keys.Exchange
}

// Progress is how far a sweep has come.
type Progress struct {
	Number uint32 // random, and never 0
	Counts [states]int
	Over   bool // no name waits, or the time is up
	Took   time.Duration
	Nodes  []Node // in the order that they were given, if they were asked for
}

// Progress describes the latest sweep. It is the zero value if there is none, or that was forgotten after its end.
func (s *Service) Progress(now time.Duration, withNodes bool) (p Progress) {
	w := s.sweep
	if w == nil {
		return p
	}
	p = Progress{Number: binary.BigEndian.Uint32(w.challenge[:]) | 1, Counts: w.counts, Over: now >= w.until, Took: min(now, w.until) - w.began}
	for i := 0; withNodes && i < len(w.all); i++ {
		p.Nodes = append(p.Nodes, w.all[i].Node)
	}
	return p
}

// Advance does what is due, and returns when it next has work.
func (s *Service) Advance(now time.Duration) time.Duration {
	const keptFor = 10 * time.Minute
	w := s.sweep
	if w == nil {
		return wire.Never
	}
	if next := w.advance(now); now < w.until {
		return min(next, w.until)
	} else if now < w.until+keptFor {
		return w.until + keptFor
	}
	s.sweep, s.directory.Glancer = nil, nil
	return wire.Never
}

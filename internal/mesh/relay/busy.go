package relay

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A node looks at one body in every few kB. A name is busy there if it has half of the last samples.
const (
	sampleEvery = 3000 // bytes
	sampleLife  = 3 * time.Second
	keptSamples = 8
)

type samples struct {
	bytes int                 // since the last
	last  [keptSamples]sample // the newest first
}

type sample struct {
	to wire.ID
	at time.Duration
}

func (s *samples) busy(now time.Duration, id wire.ID) bool {
	n := 0
	for _, sample := range s.last {
		if sample.to == id && id != 0 && now-sample.at < sampleLife {
			n++
		}
	}
	return n >= keptSamples/2
}

func (s *samples) anyBusy(now time.Duration) bool {
	return s.busy(now, s.last[0].to) || s.busy(now, s.last[1].to)
}

// Busy reports whether a name has much of the mail that this node passes on or takes, and several kB a second or a backlog.
func (r *Relay) Busy(now time.Duration, id wire.ID) bool { return r.samples.busy(now, id) }

// sample counts a packet that is leaving or has arrived.
func (r *Relay) sample(now time.Duration, p *Packet) {
	s := &r.samples
	if p.Kind != Body {
		return
	}
	if p.Old { // a backlog needs every way, however slowly it moves
		s.bytes += min(p.Behind, sampleEvery)
	}
	if s.bytes += p.wireSize(); s.bytes < sampleEvery {
		return
	}
	copy(s.last[1:], s.last[:])
	if s.bytes, s.last[0] = 0, (sample{p.To.ID, now}); !s.busy(now, p.To.ID) {
		return
	}
	if r.Fields.Busy(now, p.To.ID); !p.near {
		for _, anchor := range p.To.Anchors.List() {
			r.Fields.Busy(now, anchor)
		}
	}
}

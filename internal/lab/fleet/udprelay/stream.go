//go:build linux

package udprelay

import (
	"context"
	"slices"
	"time"
)

const (
	// streamHeaders is what TCP with timestamps and a masked frame take beyond UDP's header.
	streamHeaders = 32 + 8 - 8
	streamWindow  = 64 // segments on their way, or held behind a lost one

	// These are Linux's timeouts: for a SYN, and the least beyond a round trip for any other segment.
	synTimeout   = time.Second
	leastTimeout = 200 * time.Millisecond
)

// A stream models one direction of a TCP connection. A segment that the link drops, by chance, in a cut or for lack of
// room, holds up all behind it. It is sent again when a later one's acknowledgement would show the gap, or else after
// a timeout that doubles. There is no congestion control, and acknowledgements are free and never lost.
type stream struct {
	way      *direction
	segments []*segment // in order
}

type segment struct {
	packet  []byte // nil for the end of the stream
	lost    bool
	due     time.Duration // when it arrives, or is sent again if it is lost
	timeout time.Duration
}

func (d *direction) now() time.Duration { return time.Since(d.shard.relay.began) }

func (d *direction) firstTimeout() time.Duration { return 2*d.channel.Delay + leastTimeout }

// transmit gives a segment to the link once.
func (d *direction) transmit(s *segment) {
	d.shard.mu.Lock()
	defer d.shard.mu.Unlock()
	if arrivals, copies := d.channel.Send(d.now(), slices.Concat(s.packet, make([]byte, streamHeaders))); copies > 0 {
		s.lost, s.due = false, arrivals[0]
	} else {
		s.lose(d.now())
	}
}

func (s *segment) lose(now time.Duration) {
	s.lost, s.due, s.timeout = true, now+s.timeout, 2*s.timeout
}

// cross waits until an empty segment has got through, and reports whether that was before ctx ended.
func (d *direction) cross(ctx context.Context, timeout time.Duration) bool {
	for s := (segment{lost: true, timeout: timeout}); s.lost; {
		d.transmit(&s)
		select {
		case <-time.After(s.due - d.now()):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// run delivers packets in order, until their end has crossed the link or ctx ends.
func (s *stream) run(ctx context.Context, packets <-chan []byte, deliver func([]byte)) {
	for {
		now, next := s.way.now(), time.Hour
		for len(s.segments) > 0 && s.arrive(now) {
			if s.segments[0].packet == nil {
				return
			}
			deliver(s.segments[0].packet)
			s.segments = s.segments[1:]
		}
		for _, g := range s.segments {
			if g.lost && g.due <= now {
				s.send(g)
			}
		}
		for i, g := range s.segments {
			if g.lost || i == 0 {
				next = min(next, g.due-s.way.now())
			}
		}
		offered := packets
		if len(s.segments) == streamWindow {
			offered = nil
		}
		select {
		case packet, open := <-offered:
			if !open {
				packets = nil
			}
			g := &segment{packet: packet, timeout: s.way.firstTimeout()}
			s.segments = append(s.segments, g)
			s.send(g)
		case <-time.After(next):
		case <-ctx.Done():
			return
		}
	}
}

func (s *stream) send(g *segment) {
	if s.way.transmit(g); g.lost {
		return
	}
	for _, other := range s.segments {
		if other.lost {
			other.due = min(other.due, g.due+s.way.channel.Delay)
		}
	}
}

// arrive reports whether the first segment is at the far end. A cut takes one that was on its way.
func (s *stream) arrive(now time.Duration) bool {
	first := s.segments[0]
	if first.lost || first.due > now {
		return false
	}
	s.way.shard.mu.Lock()
	defer s.way.shard.mu.Unlock()
	if s.way.channel.Cut {
		first.lose(now)
		return false
	}
	s.way.shard.health.passed(now-first.due, nil)
	if len(s.segments) > 1 { // its wait for the first is not the relay's lateness
		s.segments[1].due = max(s.segments[1].due, first.due)
	}
	return true
}

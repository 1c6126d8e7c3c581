package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

const (
	tracePatience = 10 * time.Second
	traceRetry    = time.Second
	tracePoll     = 50 * time.Millisecond // while the name is being looked up
	mostTraces    = 64
)

// ErrNoAnswer ends a trace to a name that could not be reached.
var ErrNoAnswer = errors.New("no answer")

// A probe is the payload of a trace and of its answer. Relays add to it, so it is not sealed and proves nothing.
type probe struct {
	sentAt  time.Duration // by the asker's clock
	hops    int           // set in the answer
	anchors relay.Anchors // the asker's
	path    []identity.Name
}

func (p probe) encode() []byte {
	b := p.anchors.Append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, uint64(p.sentAt)), uint16(p.hops)))
	for _, name := range p.path {
		b = wire.AppendBytes(b, name)
	}
	return b
}

func parseProbe(payload []byte) (probe, error) {
	in := wire.NewReader(payload)
	p := probe{sentAt: time.Duration(in.Uint64()), hops: int(in.Uint16()), anchors: relay.ReadAnchors(in)}
	for in.Len() > 0 {
		p.path = append(p.path, identity.ReadName(in))
	}
	return p, in.Err()
}

type trace struct {
	to                identity.Name
	startedAt, sendAt time.Duration
	done              func(Route, error)
}

type traces struct {
	open []trace
	bad  uint64
}

// Trace finds the way that the strongest current takes to a name. It calls done exactly once, within 10 s.
func (n *Node) Trace(now time.Duration, to identity.Name, done func(Route, error)) {
	if len(n.traces.open) >= mostTraces {
		done(Route{}, fmt.Errorf("%d traces are already under way", mostTraces))
		return
	}
	n.traces.open = append(n.traces.open, trace{to: to, startedAt: now, sendAt: now, done: done})
}

func (n *Node) chaseTraces(now time.Duration) time.Duration {
	next := wire.Never
	for i := 0; i < len(n.traces.open); i++ {
		t := &n.traces.open[i]
		if err := n.traceFailure(now, t); err != nil {
			t.done(Route{}, err)
			n.traces.open = slices.Delete(n.traces.open, i, i+1)
			i--
			continue
		}
		if t.sendAt <= now {
			t.sendAt = now + tracePoll
			if address, ok := n.post.Address(now, t.to); ok {
				t.sendAt = now + traceRetry
				payload := probe{sentAt: now, anchors: n.directory.Anchors()}.encode()
				n.relay.Send(now, &relay.Packet{Kind: relay.Trace, To: address, Payload: payload})
			}
		}
		next = min(next, t.sendAt, t.startedAt+tracePatience)
	}
	return next
}

func (n *Node) traceFailure(now time.Duration, t *trace) error {
	if bar := n.Barred(t.to); bar != "" {
		return BarredError{t.to, bar}
	}
	if role, is := n.Role(t.to); is {
		return fmt.Errorf("%w from %s: it is a role, so trace one of its members, %s", ErrNoAnswer, t.to, role.Members)
	}
	if now >= t.startedAt+tracePatience {
		return fmt.Errorf("%w from %s within %s: the name is unknown, switched off or cut off", ErrNoAnswer, t.to, tracePatience)
	}
	return nil
}

// signTrace adds this node's name. Once there may be no room for one, none is added, so the path has no holes.
func (n *Node) signTrace(p *relay.Packet) {
	if len(p.Payload)+1+identity.MaxName <= relay.MaxPayload {
		p.Payload = wire.AppendBytes(p.Payload, n.self.Certificate.Name)
	}
}

func (n *Node) receiveTrace(now time.Duration, packet *relay.Packet) {
	p, err := parseProbe(packet.Payload)
	switch {
	case err != nil:
		n.traces.bad++
	case packet.Kind == relay.Trace:
		p.hops = packet.Hops
		n.relay.Send(now, &relay.Packet{Kind: relay.TraceAnswer, To: relay.Address{ID: packet.From, Anchors: p.anchors}, Payload: p.encode()})
	default:
		n.traces.open = slices.DeleteFunc(n.traces.open, func(t trace) bool {
			answered := t.to.ID() == packet.From && t.startedAt <= p.sentAt && p.sentAt <= now
			if answered {
				t.done(Route{Path: p.path, Hops: p.hops, RoundTrip: now - p.sentAt}, nil)
			}
			return answered
		})
	}
}

package relay

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// The packets of package health are Bulk, so they give way to mail also at relays of v0.6. Their first bytes are no verbs
// of the directory, so such a destination ignores them.
const (
	HealthQuestion = 0x70 + iota
	HealthAnswer
	HealthTurn // see [Turn]
)

// An office cannot see a slow radio beyond a name's anchors. So the node before it rations the questions, and tells the office
// when to ask again. It holds none, and a question that crosses has paid for all that it causes.
const (
	healthShare = 20
	// These are what an answer takes with both acknowledgements, and what a repeat adds by the probe that may follow it.
	healthAnswerBytes, healthProbeBytes = 340, 500
	// No turn is promised further ahead, or those of an office that has stopped asking would hold up its next questions.
	furthestTurn = time.Minute
	// A slow link with this much waiting takes no question, and a fast one tells the office to slow down.
	slowLinkBusy, fastLinkBusy = time.Second, 30 * time.Millisecond
	// mostHealth of them wait for one link. The rest of a relay's room is for look-ups.
	mostHealth = 1024
)

// IsHealth reports whether a packet is for package health.
func (p *Packet) IsHealth() bool {
	return p.Kind == Bulk && len(p.Payload) > 0 && HealthQuestion <= p.Payload[0] && p.Payload[0] <= HealthTurn
}

// A Turn tells an office that its question for a node has met a slow link. It is not signed.
type Turn struct {
	To      wire.ID
	Crossed bool
	Wait    time.Duration // for the answer if it has crossed, or else until it is to be asked again
}

func (t Turn) encode() []byte {
	return wire.AppendMillis(wire.AppendBool(wire.AppendID([]byte{HealthTurn}, t.To), t.Crossed), t.Wait)
}

// ReadTurn decodes what follows the first byte.
func ReadTurn(in *wire.Reader) Turn {
	return Turn{To: in.ID(), Crossed: in.Bool(), Wait: min(wire.Millis(in), 2*furthestTurn)}
}

// healthRation is a slow link's.
type healthRation struct{ freeAt, promisedUntil time.Duration }

// overHealthRation counts a packet of package health for a link, unless it is to be dropped.
func (r *Relay) overHealthRation(now time.Duration, slot int, p *Packet) bool {
	l, port := r.Links.At(slot), &r.ports[slot]
	switch {
	case !p.IsHealth():
		return false
	case len(port.lanes[bulkLane].packets) >= mostHealth:
		return true
	case l.KbitPerS() >= ThinKbitPerS:
		p.Congested = p.Congested || r.wait(slot) > fastLinkBusy
		return false
	case p.Payload[0] != HealthQuestion:
		return false
	}
	bytes := p.wireSize() + healthAnswerBytes + int(wire.Bit(p.Repeat, 1))*healthProbeBytes
	earned, _ := l.AirCost(bytes)
	takes := l.Airtime(bytes) * time.Duration(l.Sharers())
	cost, ration := healthShare*max(takes, earned), &port.health
	turn := Turn{To: p.To.ID, Crossed: now >= ration.freeAt && r.wait(slot) < slowLinkBusy}
	if turn.Crossed {
		ration.freeAt, turn.Wait = now+cost, 4*(answerAcross+takes)
	} else {
		at := min(max(ration.promisedUntil, ration.freeAt, now+slowLinkBusy), now+furthestTurn)
		ration.promisedUntil, turn.Wait = at+cost+cost/8, at-now
	}
	if !turn.Crossed || !p.Patient { // after the first slow link, the office knows that much
		r.Send(now, &Packet{Kind: Bulk, Upkeep: true, To: p.source(), Payload: turn.encode()})
	}
	p.Patient = true
	return !turn.Crossed
}

// Full reports whether more mail is bound for the link in a slot than it can carry at once.
func (r *Relay) Full(slot int) bool {
	return r.ports[slot].limit.Load > 0 || r.wait(slot) >= slowLinkBusy
}

package relay

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

// Two friends that have a slow radio channel to themselves take turns on it, so their two queues are really one. A body
// that has left may still wait long for its answer, and its sender's repeat would only make both queues longer. So each
// parcel says how long answers are waiting at its own end, and the friend passes that on to senders.
//
// journal/a-half-duplex-hamlet.md has the measurements.
const (
	// A frame is worth keeping the turn for if it is this full.
	fullTenths = 8
	// A body and its answer that wait less than this in all are well within their sender's timeout.
	unremarkedWait = 2 * time.Second
)

// onAir reports whether a link is such a one.
func onAir(l *link.Link) bool { return thin(l) && l.HalfDuplex() && !l.Shared() }

// parcelKind stands for parcelPackets, and has the whole seconds for which the oldest answer has waited.
func (q *queue) parcelKind(now time.Duration) byte {
	var wait time.Duration
	for _, lane := range [...]int{briefLane, signalLane, receiptLane} {
		for _, p := range q.lanes[lane].packets {
			wait = max(wait, now-p.since)
		}
	}
	return parcelOnAir + byte(min(wait/time.Second, lastParcelOnAir-parcelOnAir))
}

func waitIn(kind byte) time.Duration {
	return time.Duration(max(kind, parcelOnAir)-parcelOnAir) * time.Second
}

// fills reports whether what waits for a link would take so many bytes of parcels.
func (p *port) fills(bytes int) bool {
	for i := range p.lanes {
		for _, packet := range p.lanes[i].packets {
			if bytes -= p.phrases.size(packet); bytes <= 0 {
				return true
			}
		}
	}
	return false
}

// foretellAnswer tells the sender of a body that is leaving how long its answer may take.
func (r *Relay) foretellAnswer(now time.Duration, slot int, p *Packet) {
	port, f := &r.ports[slot], r.load.flows[flowOf(p)]
	next := min(unremarkedWait+2*port.friendsWait, 2*longestQuiet)
	if !p.onAir && !r.Fields.Parts(slot) || now-p.since+port.friendsWait < unremarkedWait || now+next < f.noticeAt+shortestQuiet {
		return
	}
	f.noticeAt = now + next
	r.load.flows[flowOf(p)] = f
	r.Send(now, &Packet{Kind: Notice, To: p.source(), Payload: Delay{To: p.To.ID, Next: next}.encode()})
	if c, crossing := port.crossers[flowOf(p)]; crossing {
		c.answerBy = max(c.answerBy, f.noticeAt)
		port.crossers[flowOf(p)] = c
	}
}

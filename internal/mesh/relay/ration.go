package relay

import (
	"maps"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// Senders ask again every few seconds, and a radio whose airtime is nearly used up may need minutes for one packet. Their
// questions, and the answers to each, would take all that both ends get back. So such a link takes questions of one
// shape only so often that they use one part in rationShare of it.
const (
	rationShare = 16
	// A signal that is no longer than this is a receipt.
	longestReceipt = 100
)

// A shape stands for a packet and its repeats, which are sealed anew.
type shape struct {
	from, to   wire.ID
	kind       Kind
	lane, size int
}

// rations have when each may next pass.
type rations map[shape]time.Duration

// asksAgain reports whether a packet's sender repeats it until it has an answer.
func (p *Packet) asksAgain() bool {
	switch p.Kind {
	case Body:
		return p.Repeat
	case Signal:
		return len(p.Payload) > longestReceipt
	case Keeping:
		return !p.Reply && p.lane() != copyLane
	}
	return true
}

// overRation counts a packet for a link, unless it is to be dropped.
func (r *Relay) overRation(now time.Duration, slot int, p *Packet) bool {
	cost, port := r.Links.At(slot).Scarcity(p.wireSize()), &r.ports[slot]
	if cost == 0 || !p.asksAgain() {
		return false
	}
	maps.DeleteFunc(port.rations, func(_ shape, at time.Duration) bool { return at <= now })
	s := shape{p.From, p.To.ID, p.Kind, p.lane(), len(p.Payload)}
	if port.rations[s] != 0 || len(port.rations) >= mostOthers {
		return true
	}
	if port.rations == nil {
		port.rations = rations{}
	}
	port.rations[s] = now + rationShare*cost
	return false
}

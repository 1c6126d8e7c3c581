package relay

import (
	"maps"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// Senders ask again every few seconds, and a radio whose airtime is nearly used up may need minutes for one packet. Their
// questions, and the answers to each, would take all that both ends get back. So such a link takes questions of one
// shape only so often that they use one part in rationShare of it. So does one whose friend has stopped sending packets:
// that friend may be short, and would spend all that it gets back on acknowledgements.
const (
	rationShare = 16
	// So many questions of one shape pass before the friend counts as silent.
	freeTries = 2
	// A signal that is no longer than this is a receipt.
	longestReceipt = 100
)

// A shape stands for a packet and its repeats, which are sealed anew.
type shape struct {
	from, to   wire.ID
	kind       Kind
	lane, size int
}

type rations map[shape]ration

type ration struct {
	until  time.Duration
	scarce bool // airtime was, when the last one passed
	tries  int  // since the friend's last packet
}

func (rs rations) friendHeard() {
	for s, r := range rs {
		rs[s] = ration{until: r.until, scarce: r.scarce}
	}
}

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
	port := &r.ports[slot]
	cost, scarce := r.Links.At(slot).AirCost(p.wireSize())
	ownStream := p.Kind == Keeping && p.From == r.id && p.To.ID == r.Links.At(slot).ID // its timers know of the shortage, and a gap would stop it
	if cost == 0 || ownStream || !p.asksAgain() {
		return false
	}
	maps.DeleteFunc(port.rations, func(_ shape, r ration) bool { return r.until <= now })
	s := shape{p.From, p.To.ID, p.Kind, p.lane(), len(p.Payload)}
	last := port.rations[s]
	if last.scarce && scarce || last.tries >= freeTries || len(port.rations) >= mostOthers {
		return true
	}
	if port.rations == nil {
		port.rations = rations{}
	}
	port.rations[s] = ration{now + rationShare*cost, scarce, last.tries + 1}
	return false
}

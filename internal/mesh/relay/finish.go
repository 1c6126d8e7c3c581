package relay

import "time"

// A letter is of no use until it is whole, so large ones that shared a loaded link equally would all end late.
// Instead they pool their turns in a lane, and each goes to the letter that has been under way longest for each piece
// that it has left. Every piece that crosses strengthens that claim, so a letter that leads goes on to its end. One that
// waits gains by waiting. Other mail keeps its turns.
//
// A claim is only its sender's word, and a letter may never end. So some of the turns go by what this node has seen.
const seniorEvery = 16 // turns, of which one is for the piece that came here first

// Progress is how far the letter has come that a body is a piece of. It is zero for a letter of one piece.
type Progress struct {
	Left     int           // pieces, with this one
	UnderWay time.Duration // since its first piece left
}

func (p *Packet) claim(now time.Duration) time.Duration {
	return (p.Progress.UnderWay + now - p.since) / time.Duration(p.Progress.Left)
}

// farFromItsEnd reports whether a piece may be passed over for long.
func (p *Packet) farFromItsEnd() bool {
	return p.Progress.Left*maxWireSize > 2*Light && (p.lane() == backlogLane || p.lane() == throngLane)
}

// promote lets the piece with the best claim change places with one that is next in the lane, unless that letter is nearly through.
func (l *lane) promote(now time.Duration) {
	if len(l.packets) < 2 || !l.packets[0].farFromItsEnd() {
		return
	}
	best, senior := 0, l.pieces%seniorEvery == seniorEvery-1
	for i, p := range l.packets {
		if b := l.packets[best]; p.Progress.Left > 0 && (senior && p.came < b.came || !senior && p.claim(now) > b.claim(now)) {
			best = i
		}
	}
	for i, p := range l.packets { // the pieces of a flow stay in order
		b := l.packets[best]
		if (p.Progress.Left > 0 || !b.farFromItsEnd()) && flowOf(p) == flowOf(b) && p.came < b.came {
			best = i
		}
	}
	next, b := l.packets[0], l.packets[best]
	l.packets.Swap(0, best)
	next.turn, next.order, b.turn, b.order = b.turn, b.order, next.turn, next.order
	if l.turns != nil {
		l.turns[next.sender()], l.turns[b.sender()] = l.turns[b.sender()], l.turns[next.sender()]
	}
}

package field

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A landmark's withdrawal is hurried only to find another way to it. Where there is one, the field is back within moments.
// Where there is none, the haste buys nothing, and in a blackout it would be most of all packets. So a node that has lost
// several landmarks in vain takes them to be dead, and the next ones too.
const (
	severalLost = 3
	lostInVain  = 500 * time.Millisecond
	// The head of a wave outruns that time at every node. So it is also in vain once it has come this far with no other way found.
	farHops  = 6
	dyingFor = 3 * time.Second // after the last loss
	// slowEchoTime is the echoTime while they are dying. Friends then take up to a second and a half to pass a withdrawal on.
	slowEchoTime = 2 * time.Second
)

// losses are the first few landmarks of a spell that have gone, and have not come back.
type losses struct {
	first          []wire.ID
	fullAt, lastAt time.Duration
	hops           uint8 // the furthest that their withdrawals have come, up to farHops
}

func (l *losses) lost(now time.Duration, id wire.ID) {
	if now > l.lastAt+dyingFor {
		l.first, l.hops = l.first[:0], 0
	}
	if l.lastAt = now; len(l.first) < severalLost {
		l.first, l.fullAt = append(l.first, id), now
	}
}

func (l *losses) came(hops uint8) { l.hops = max(l.hops, min(hops+1, farHops)) }

func (l *losses) found(id wire.ID) {
	if i := slices.Index(l.first, id); i >= 0 {
		l.first = slices.Delete(l.first, i, i+1)
	}
}

// Dying reports whether landmarks are going for good, so that Quick news can wait.
func (t *Table) Dying(now time.Duration) bool {
	l := &t.losses
	return len(l.first) == severalLost && (now > l.fullAt+lostInVain || l.hops == farHops) && now <= l.lastAt+dyingFor
}

func (t *Table) doomed(now time.Duration, id wire.ID) bool { return id.Landmark() && t.Dying(now) }

// A landmark that retires has no other way to be found, and its withdrawal says so. That waits for no last way up, so it
// crosses the network once, by the strongest ways. givenUp then stands for the best level, which no echo comes up to.
const givenUp = 2 * Top

// endsField reports whether a final withdrawal is to be believed. A friend can end a field only for those whose mail it carries anyway.
func (t *Table) endsField(r uint16, slot int, epoch uint32) bool {
	w := &t.rows[r]
	return w.id.Landmark() && !w.is(sink) && !newer(w.epoch, epoch) && (w.said == None || int(t.bestOffer(r)) == slot)
}

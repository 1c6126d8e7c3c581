package courier

import (
	"maps"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// A courier brings a pouch that has crossed ever more seldom, but repeats an offer that was declined every 20 s. So a porch
// declines a pouch that it had no room for, until it has. It still lets that in now and then, as letters run out or are passed.

// mostCramped is how many such pouches are remembered.
const mostCramped = 1024

// A delivery is the mail of one sender, as one courier brings it.
type delivery struct{ from, courier identity.Name }

type cramped struct {
	pouch   uint64
	hasRoom func() bool
	until   time.Duration
	visits  int
}

func (p *porch) lacksRoom(now time.Duration, in *parcel) bool {
	c, found := p.cramped[delivery{in.from, in.peer}]
	return found && c.pouch == in.pouch && now < c.until && !c.hasRoom()
}

// noteRoom is for a visit that ends.
func (p *porch) noteRoom(now time.Duration, v *visit, done bool) {
	key, hasRoom := delivery{v.From, v.courier}, p.hatch.AwaitedRoom(v.From)
	visits := p.cramped[key].visits
	if delete(p.cramped, key); done || hasRoom == nil {
		return
	}
	maps.DeleteFunc(p.cramped, func(_ delivery, c cramped) bool { return now >= c.until+longestRest })
	if len(p.cramped) < mostCramped { // for longer than the courier rests
		p.cramped[key] = cramped{v.label.pouch, hasRoom, v.cameAt + backoff(2*firstRest, longestRest, visits), visits + 1}
	}
}

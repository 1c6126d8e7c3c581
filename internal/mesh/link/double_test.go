package link

import (
	"testing"
	"time"
)

func TestNoParcelGoesThreeTimes(t *testing.T) {
	for _, asked := range []bool{false, true} {
		p := newPair(1)
		p.delay = 150 * ms
		p.run(time.Minute)
		e := p.ends[0]
		p.loss = 1
		e.send(1)
		p.run(10 * ms)
		p.loss = 0
		p.run(time.Second)
		before := e.packets
		e.twice = asked
		e.send(1)
		if p.run(ms); e.packets-before != 2 {
			t.Errorf("asked %v: after a loss on a long link, a parcel went %d times", asked, e.packets-before)
		}
	}
}

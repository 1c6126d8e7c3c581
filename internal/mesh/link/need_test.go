package link

import (
	"testing"
	"time"
)

func TestASoundLinkThatAPacketNeedsIsGivenUpSooner(t *testing.T) {
	for needed, want := range map[bool]State{false: Doubtful, true: Out} {
		p := newPair(1)
		p.delay = 2 * ms
		p.run(5 * time.Minute)
		p.loss = 1
		p.ends[0].send(1)
		l := p.ends[0].At(0)
		if p.run(100 * ms); needed {
			l.Need(p.now)
		}
		if p.run(200 * ms); l.State() != want {
			t.Errorf("needed %v: state %d after 300 ms", needed, l.State())
		}
	}
}

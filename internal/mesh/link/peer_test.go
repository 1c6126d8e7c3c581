package link

import (
	"testing"
	"time"
)

func TestEachEndKnowsWhatTheOtherIsInThisRun(t *testing.T) {
	for _, behind := range []bool{false, true} { // so that repeated dials are signed
		p := newPair(1)
		for _, peer := range []Peer{Storeless, Released, Whole} {
			for i := range p.ends {
				p.boot(i)
				p.ends[i].Self, p.ends[i].Behind = peer, func() bool { return behind }
				p.loss = 1
				p.run(20 * time.Second)
				p.loss = 0
				p.run(20 * time.Second)
				if l := p.ends[1-i].At(0); l.State() != Up || l.Peer() != peer || l.Current() != (peer != Released) {
					t.Errorf("end %d is %d, and its friend, whose link is %v, takes it for %d", i, peer, l.State(), l.Peer())
				}
			}
		}
	}
}

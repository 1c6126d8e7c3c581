package link

import (
	"strings"
	"testing"
	"time"
)

func TestASecondCopyOfAFriendIsReported(t *testing.T) {
	p := newPair(1)
	p.run(10 * time.Second)
	other := 1
	if !p.ends[0].At(0).leads() {
		other = 0
	}
	leader, reports := p.ends[1-other], 0
	leader.Troubled = func(*Link) { reports++ }

	// The copy hears nothing, since the leader's pings are answered and it never dials.
	far := newPair(2)
	far.loss, far.now = 1, p.now
	for range 300 {
		far.overheard = nil
		far.run(100 * ms)
		for _, f := range far.overheard {
			if f.to == leader.address {
				leader.Receive(p.now, 0, place{port: 99}, f.packet)
			}
		}
		p.run(100 * ms)
	}
	p.expect(t, true)
	if trouble := leader.At(0).Trouble(); reports != 1 || !strings.Contains(trouble, "[::1]:99") {
		t.Fatalf("%d reports of %q", reports, trouble)
	}
	p.run(twinMemory + 2*heartbeat)
	if trouble := leader.At(0).Trouble(); trouble != "" {
		t.Errorf("%q outlived its cause", trouble)
	}
}

func TestAFriendThatRestartsOnALossyLinkIsNotTakenForTwo(t *testing.T) {
	for seed := range uint64(8) {
		p := newPair(seed)
		p.loss, p.duplicate, p.jitter = 0.5, 0.1, 500*ms
		for range 100 {
			for range 30 {
				p.run(time.Second)
				if trouble := p.ends[0].At(0).Trouble() + p.ends[1].At(0).Trouble(); strings.Contains(trouble, "cloned") {
					t.Fatalf("seed %d: %s", seed, trouble)
				}
			}
			if p.dice.IntN(4) == 0 {
				p.boot(p.dice.IntN(2))
			}
		}
	}
}

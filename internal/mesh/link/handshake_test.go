package link

import (
	"slices"
	"testing"
	"time"
)

// leader is the index of the end that dials.
func (p *pair) leader() int {
	return slices.IndexFunc(p.ends[:], func(e *end) bool { return e.At(0).leads() })
}

// take removes the packets of that kind from the air, and returns them.
func (p *pair) take(kind byte) (taken []inFlight) {
	p.air = slices.DeleteFunc(p.air, func(f inFlight) bool {
		if f.packet[0]&kindMask == kind {
			taken = append(taken, f)
		}
		return f.packet[0]&kindMask == kind
	})
	return taken
}

// await runs until packets of that kind are in the air, and takes them.
func (p *pair) await(kind byte) (taken []inFlight) {
	for ; taken == nil; taken = p.take(kind) {
		p.run(ms)
	}
	return taken
}

func TestALatePacketOfADeadRunDoesNotWedgeTheNextRunsHandshake(t *testing.T) {
	for seed := range uint64(5) {
		p := newPair(seed)
		late := p.await(kindSealed)
		p.air = nil
		p.boot(p.leader())
		p.await(kindAnswer)
		p.hand(late[0])
		p.run(2 * time.Second)
		p.expect(t, true)
	}
}

// An end of the last release is left in that state by such a packet.
func TestADialThatIsNeverAnsweredIsMadeAnew(t *testing.T) {
	p := newPair(1)
	p.await(kindAnswer)
	for _, c := range p.ends[1-p.leader()].At(0).callers.runs {
		c.answer, c.offered = nil, nil
	}
	p.run(time.Minute)
	p.expect(t, false)
	p.run(2 * longestRoundTrip)
	p.expect(t, true)
}

func TestEndsLinkAgainWhateverComesLateAroundRestarts(t *testing.T) {
	for seed := range uint64(300) {
		p := newPair(seed)
		p.loss, p.duplicate, p.jitter = 0.2, 0.1, time.Duration(1+p.dice.IntN(3000))*ms
		for range 6 {
			p.run(time.Duration(p.dice.Int64N(int64(2 * p.jitter))))
			p.boot(p.dice.IntN(2))
		}
		p.run(p.jitter)
		p.loss, p.jitter = 0, 0
		p.run(20 * time.Second)
		if a, b := p.ends[0].At(0).State(), p.ends[1].At(0).State(); a != Up || b != Up {
			t.Errorf("seed %d: the ends are in states %d and %d", seed, a, b)
		}
	}
}

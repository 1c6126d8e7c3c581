package link

import (
	"bytes"
	crand "crypto/rand"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/long"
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
	long.Test(t)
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

// Two pairs with one seed stand for a boot, and for somebody who has read that boot's seed.
func TestEphemeralKeysComeFromTheHostAndNotFromTheSeed(t *testing.T) {
	const keySize = 32
	ephemerals := func(fresh bool) (dial, answer []byte) {
		p := newPair(1)
		if fresh {
			p.ends[0].Entropy, p.ends[1].Entropy = crand.Reader, crand.Reader
		}
		p.run(time.Second)
		p.expect(t, true)
		for _, f := range p.overheard {
			if kind := f.packet[0] & kindMask; kind == kindDial && len(f.packet) > knockSize {
				dial = f.packet[knockSize-stampSize:][:keySize]
			} else if kind == kindAnswer {
				answer = f.packet[3:][:keySize]
			}
		}
		return dial, answer
	}
	seededDial, seededAnswer := ephemerals(false)
	for _, fresh := range []bool{false, true} {
		if dial, answer := ephemerals(fresh); bytes.Equal(dial, seededDial) == fresh || bytes.Equal(answer, seededAnswer) == fresh {
			t.Errorf("fresh entropy: %t, but the keys are %x and %x", fresh, dial, answer)
		}
	}
}

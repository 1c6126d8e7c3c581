package link

import (
	"testing"
	"time"
)

// settledPair has been up for a while on a link of that delay and nominal rate.
func settledPair(seed uint64, delay time.Duration, kbitPerS int) *pair {
	p := newPair(seed)
	p.delay = delay
	for i, e := range p.ends {
		e.At(0).Configure(0, p.ends[1-i].address, kbitPerS)
	}
	p.run(10 * time.Second)
	return p
}

// trickle sends ten parcels a second from the left, and returns for how long that end was in the circuit.
func (p *pair) trickle(d time.Duration) (in time.Duration) {
	for range d / (100 * ms) {
		p.ends[0].send(1)
		if p.run(100 * ms); p.ends[0].At(0).State().InCircuit() {
			in += 100 * ms
		}
		p.overheard = nil
	}
	return in
}

func TestARuinedLinkLeavesTheCircuitAndStaysOutUntilItIsGood(t *testing.T) {
	for seed := range uint64(20) {
		p := settledPair(seed, 30*ms, 250)
		p.loss = 0.85
		var in time.Duration // silence may take it out first, and then the grade has few packets to go by
		for p.ends[0].At(0).meter.grade != ruined {
			if in += p.trickle(100 * ms); in > 15*time.Second || p.now > 5*time.Minute {
				t.Fatalf("seed %d: it has no grade at %s, after %s in the circuit", seed, p.now, in)
			}
		}
		if in := p.trickle(time.Minute); in > 0 {
			t.Errorf("seed %d: it came back for %s", seed, in)
		}
		p.loss = 0
		p.run(15 * time.Second)
		p.expect(t, true)
	}
}

func TestALinkThatLosesHalfIsNeverRuined(t *testing.T) {
	for _, delay := range []time.Duration{ms, 30 * ms, 250 * ms} {
		p := settledPair(1, delay, 250)
		p.loss, p.jitter = 0.5, delay
		for range 600 {
			if p.trickle(time.Second); p.ends[0].At(0).meter.grade == ruined {
				t.Fatalf("a link of %s was graded as ruined at %s", delay, p.now)
			}
		}
	}
}

func TestALongFastLinkCarriesThroughHeavyLoss(t *testing.T) {
	for seed := range uint64(20) {
		p := settledPair(seed, 235*ms, 100_000)
		p.loss = 0.8
		p.trickle(40 * time.Second)
		if got := len(p.ends[1].got); got < 350 {
			t.Errorf("seed %d: %d of 400 parcels arrived", seed, got)
		}
	}
}

func TestALongerDelayIsNotTakenForAQueue(t *testing.T) {
	for _, busy := range []int{0, 100} {
		p := settledPair(1, 116*ms, 0)
		left := p.ends[0]
		left.padding = 900
		left.send(busy)
		p.run(500 * ms)
		p.delay, p.jitter = 350*ms, 25*ms
		left.send(300)
		if p.run(30 * time.Second); left.acked < left.toSend {
			t.Errorf("%d of %d parcels crossed in 30 s", left.acked, left.toSend)
		}
	}
}

func TestOneLuckyAnswerSeldomBringsBackALinkThatLosesMostPackets(t *testing.T) {
	const runs = 100
	var deaths uint64
	for seed := range uint64(runs) {
		p := settledPair(seed, 400*ms, 128)
		p.loss = 0.9
		p.run(2 * time.Minute)
		deaths += p.ends[0].At(0).Deaths + p.ends[1].At(0).Deaths
	}
	if deaths > 2*runs*9/5 { // each leaves once, and most do not come back
		t.Errorf("%d ends left the circuit %d times", 2*runs, deaths)
	}
}

func TestALinkThatIsWronglySuspectedSoonClearsItself(t *testing.T) {
	const runs = 100
	var total time.Duration
	for seed := range uint64(runs) {
		p := settledPair(seed, 250*ms, 1000)
		p.loss = 0.5
		p.run(30 * time.Second)
		l, began := p.ends[0].At(0), p.now
		l.reception.suspicion = fullSuspicion
		l.enter(p.now, Out)
		for l.wake(); !l.State().InCircuit(); {
			p.run(100 * ms)
		}
		total += p.now - began
	}
	if total/runs > 4500*ms {
		t.Errorf("it was out for %s on average", total/runs)
	}
}

func TestALinkThatCameBackByLuckSoonLeavesAgain(t *testing.T) {
	var back time.Duration
	var returns uint64
	for seed := range uint64(200) {
		p := settledPair(seed, 140*ms, 0)
		p.loss, p.delay = 0.9, 400*ms
		for range 1200 {
			p.run(100 * ms)
			for _, e := range p.ends {
				if l := e.At(0); l.Deaths > 0 && l.State().InCircuit() {
					back += 100 * ms
				}
			}
		}
		returns += p.ends[0].At(0).Deaths + p.ends[1].At(0).Deaths - 2
	}
	if mean := back / time.Duration(max(1, returns)); mean > 9*time.Second {
		t.Errorf("%d ends came back, for %s on average", returns, mean)
	}
}

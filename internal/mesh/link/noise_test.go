package link

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/long"
)

func TestALinkComesUpThroughNoise(t *testing.T) {
	elsewhere := place{port: 98}
	for name, c := range map[string]struct {
		copies int // go just ahead of each handshake packet
		damage func(f *inFlight)
	}{
		"a damaged copy":     {1, func(f *inFlight) { f.packet[len(f.packet)-1]++ }},
		"a key of low order": {1, func(f *inFlight) { clear(f.packet[max(7, len(f.packet)-handshakeMessage-stampSize):]) }},
		"a stranger's flood": {100, func(f *inFlight) { f.packet[len(f.packet)-1]++; f.from = elsewhere }},
	} {
		p := newPair(1)
		p.ahead = func(genuine inFlight) {
			if kind := genuine.packet[0] & kindMask; kind == kindDial || kind == kindAnswer {
				f := genuine
				f.packet = bytes.Clone(f.packet)
				c.damage(&f)
				for range c.copies {
					p.hand(f)
				}
			}
		}
		p.run(500 * ms)
		t.Run(name, func(t *testing.T) { p.expect(t, true) })
	}
}

// record returns the dials that each end makes in some runs, while the other is out of reach.
func (p *pair) record(runs int) (dials []inFlight) {
	p.loss, p.overheard = 1, nil
	for range runs {
		p.boot(0)
		p.boot(1)
		p.run(600 * ms)
	}
	p.loss = 0
	return p.overheard
}

// No end has a clock, and both have forgotten the recorded dials, as after a power cut.
func TestReplayedDialsDisplaceNothing(t *testing.T) {
	long.Test(t)
	for _, runs := range []int{2, 20, 100} {
		for seed := range uint64(12) {
			p := newPair(seed)
			p.delay = 100 * ms
			dials, next := p.record(runs), 0
			replay := func(d time.Duration) {
				for range d / (10 * ms) {
					for range 2 {
						f := dials[next%len(dials)]
						if next++; seed%2 == 0 { // or else it forges the friend's address
							f.from = place{port: 99}
						}
						p.hand(f)
					}
					p.run(10 * ms)
				}
			}
			p.boot(0)
			p.boot(1)
			if mute := seed % 3; mute < 2 {
				p.ends[mute].At(0).Configure(p.now, nil, 1000)
			}
			p.loss = 1
			replay(time.Second)
			p.loss = 0
			replay(8 * time.Second)
			p.expect(t, true)
			p.ends[0].send(10)
			replay(10 * time.Second)
			if a, b := p.ends[0].At(0), p.ends[1].At(0); a.Deaths+b.Deaths > 0 || len(p.ends[1].got) != 10 {
				t.Fatalf("%d runs, seed %d: %d deaths, and %d parcels arrived", runs, seed, a.Deaths+b.Deaths, len(p.ends[1].got))
			}
		}
	}
}

func TestADialIsAnsweredOnce(t *testing.T) {
	p := newPair(1)
	dials := p.record(20)
	p.boot(0)
	p.boot(1)
	spent := func() (sum int64) {
		for _, e := range p.ends {
			sum += int64(e.packets)
		}
		return sum
	}
	for round := range 3 {
		before := spent()
		for _, f := range dials {
			p.hand(f)
		}
		if heeded := spent() != before; heeded != (round == 0) {
			t.Errorf("in round %d, heeded is %t", round, heeded)
		}
	}
}

func TestAFriendCannotOverfillTheRuns(t *testing.T) {
	p := newPair(1)
	p.loss = 1
	l := p.ends[0].At(0)
	for run := range uint32(2 * mostRuns) {
		l.run, p.overheard = run, nil
		l.sendDial(0, p.ends[1].address, kindDial, p.ends[0].Transmit)
		p.hand(p.overheard[0])
	}
	if runs := len(p.ends[1].At(0).callers.runs); runs != mostRuns {
		t.Errorf("%d runs are held", runs)
	}
}

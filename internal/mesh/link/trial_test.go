package link

import (
	"testing"
	"time"
)

func TestALinkKeepsToTheWayThatWorksInBothDirections(t *testing.T) {
	for name, c := range map[string]struct{ oneWayLoss, spareLoss float64 }{
		"the quick way barely works": {0.93, 0}, "it is cut one way, and the spare is lossy": {1, 0.4},
	} {
		for seed := range uint64(24) {
			p, delay := newPair(seed), 300*ms
			p.delay = 10 * ms
			for i, e := range p.ends {
				e.handler = secondWay{e, &delay, &c.spareLoss}
				e.At(0).SetSpares(0, []Endpoint{place{uint16(2 - i), true}})
			}
			p.run(time.Minute)
			p.ahead = func(f inFlight) {
				if f.from == p.ends[seed%2].address && p.dice.Float64() < c.oneWayLoss {
					p.air[0].to = nil
				}
			}
			p.trickle(30 * time.Second)
			wrong := 0
			for range 120 {
				p.trickle(time.Second)
				for _, e := range p.ends {
					if l := e.At(0); !l.Address().(place).ipv4 || !l.State().InCircuit() {
						wrong++
					}
				}
			}
			if wrong > 12 {
				t.Errorf("%s, seed %d: %d of 240 looks found it down or on the wrong way", name, seed, wrong)
			}
		}
	}
}

// While the ends move, a packet can go by one way and its answer by the other.
func TestALinkThatMovesToALongerWayForgetsTheRoundTripOfTheOld(t *testing.T) {
	for seed := range uint64(48) {
		p, delay, loss := newPair(seed), 300*ms, 0.4
		p.delay = 10 * ms
		for i, e := range p.ends {
			e.handler = secondWay{e, &delay, &loss}
			e.At(0).Configure(0, e.At(0).configured, 0)
			e.At(0).SetSpares(0, []Endpoint{place{uint16(2 - i), true}})
		}
		p.run(time.Minute)
		p.ahead = func(f inFlight) {
			if f.from == p.ends[seed%2].address {
				p.air[0].to = nil
			}
		}
		for range 15 {
			p.ends[1].send(1)
			p.trickle(time.Second)
		}
		for i, e := range p.ends {
			if l := e.At(0); l.Delay() < delay {
				t.Errorf("seed %d: end %d is at %s, with a delay of %s", seed, i, l.address, l.Delay())
			}
		}
	}
}

func TestALinkHasARadiosRateOnlyWhileItUsesTheRadio(t *testing.T) {
	p := newPair(1)
	for _, e := range p.ends {
		e.handler = radioWay{e}
	}
	l := p.ends[0].At(0)
	l.Configure(0, quickRadio{place{port: 2}}, 1000)
	for _, c := range []struct {
		loss     float64
		kbitPerS int
	}{{0, 1000}, {1, 64}, {0, 1000}} {
		p.loss = c.loss
		if p.run(2 * time.Minute); l.KbitPerS() != c.kbitPerS {
			t.Errorf("at %#v it has %d kbit/s", l.Address(), l.KbitPerS())
		}
	}
}

func TestEveryCutMovesALinkToItsSpareAtOnce(t *testing.T) {
	for seed := range uint64(16) {
		p, delay, loss := newPair(seed), 80*ms, 0.0
		if p.delay = 20 * ms; seed%4 == 3 {
			p.delay = 400 * ms
		}
		for i, e := range p.ends {
			var spare Endpoint = place{uint16(2 - i), true}
			if e.handler = (secondWay{e, &delay, &loss}); seed%2 == 1 {
				e.handler, spare = radioWay{e}, quickRadio{place{port: uint16(2 - i)}}
			}
			e.At(0).SetSpares(0, []Endpoint{spare})
		}
		for cut := range 3 {
			p.loss = 0
			p.run(5 * time.Minute)
			l := p.ends[0].At(0)
			address, session := l.address, l.session
			p.loss = 1
			if p.trickle(time.Second + 25*p.delay); l.address == address || l.session != session || !l.state.InCircuit() {
				t.Errorf("seed %d, cut %d: the link is at %#v, in state %d", seed, cut, l.address, l.state)
			}
		}
	}
}

func TestALinkKeepsItsSessionAsItMovesToAFarSpare(t *testing.T) {
	for _, delay := range []time.Duration{600 * ms, 1200 * ms, 2000 * ms} {
		for seed := range uint64(8) {
			p, loss := newPair(seed), 0.0
			p.delay = 50 * ms
			for i, e := range p.ends {
				e.handler = secondWay{e, &delay, &loss}
				e.At(0).Configure(0, e.At(0).configured, 0)
				if i == 0 || seed%2 == 0 {
					e.At(0).SetSpares(0, []Endpoint{place{uint16(2 - i), true}})
				}
			}
			p.run(time.Minute + time.Duration(seed)*500*ms)
			l := p.ends[0].At(0)
			session := l.session
			p.loss = 1
			p.ends[0].send(1)
			if p.run(3*time.Second + 5*delay); l.session != session || l.state != Up || l.Delay() < delay/2 {
				t.Errorf("%s, seed %d: the link is at %s, in state %d, with a delay of %s", delay, seed, l.address, l.state, l.Delay())
			}
		}
	}
}

func TestAPingThatMetAQueueDoesNotPassForASlowKeyUp(t *testing.T) {
	m := newMedium(slowRadio{})
	m.timeAnswer(0, 2500*ms, &flight{stood: 1}, &frame{}, barePacket)
	m.timeAnswer(0, 600*ms, &flight{size: 20, stood: 1}, &frame{}, barePacket)
	if keyUp := m.timing().KeyUp; keyUp != 0 {
		t.Errorf("it allows for %s", keyUp)
	}
}

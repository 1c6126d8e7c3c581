package link

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// secondWay gives a pair a way over IPv4, with its own delay and loss.
type secondWay struct {
	*end
	delay *time.Duration
	loss  *float64
}

func (w secondWay) Transmit(to Endpoint, packet []byte) {
	p := w.pair
	if !to.(place).ipv4 {
		w.end.Transmit(to, packet)
		return
	}
	delay, loss, address := p.delay, p.loss, w.address
	p.delay, p.loss, w.address = *w.delay, *w.loss, place{address.(place).port, true}
	w.end.Transmit(place{port: to.(place).port}, packet)
	p.delay, p.loss, w.address = delay, loss, address
}

func TestALinkMovesOnlyToAWayThatIsQuickerAndSound(t *testing.T) {
	for name, c := range map[string]struct {
		delay time.Duration
		loss  float64
		moves bool
	}{
		"far quicker": {2 * ms, 0, true}, "quicker": {60 * ms, 0, true},
		"much the same": {90 * ms, 0, false}, "slower": {400 * ms, 0, false}, "quick and lossy": {2 * ms, 0.5, false}, "cut": {2 * ms, 1, false},
	} {
		for seed := range uint64(16) {
			p, loss := newPair(seed), 1.0
			p.delay = 100 * ms
			busy, knowing, added := seed%2 == 0, 1+seed/2%2, seed/4%2 == 0
			tell := func() {
				for i := range knowing {
					p.ends[i].At(0).SetSpares(p.now, []Endpoint{place{uint16(2 - i), true}})
				}
			}
			for _, e := range p.ends {
				e.handler = secondWay{e, &c.delay, &loss}
			}
			if !added {
				tell()
			}
			p.run(time.Duration(20+seed) * time.Second)
			loss = c.loss
			tell()
			wrong := 0
			for second := range 300 {
				if busy {
					p.trickle(time.Second)
				} else {
					p.run(time.Second)
				}
				for _, e := range p.ends {
					if second >= 30 && e.At(0).Address().(place).ipv4 != c.moves {
						wrong++
					}
				}
			}
			p.run(2 * time.Second)
			if deaths := p.ends[0].At(0).Deaths + p.ends[1].At(0).Deaths; wrong > 0 || deaths > 0 || len(p.ends[1].got) != p.ends[0].sent {
				t.Errorf("%s, seed %d: %d looks found it on the wrong way, and it died %d times", name, seed, wrong, deaths)
			}
		}
	}
}

func TestASoundingIsEchoedOnceAndMovesNothing(t *testing.T) {
	p := settledPair(1, 50*ms, 0)
	p.ends[0].At(0).soundRival(p.now, place{port: 77})
	sounding, friend := p.overheard[len(p.overheard)-1].packet, p.ends[1]
	answers := func(e *end, packet []byte) int {
		before := e.packets
		e.Receive(p.now, 0, place{port: 99}, bytes.Clone(packet))
		return e.packets - before
	}
	for i := range sounding {
		altered := bytes.Clone(sounding)
		if altered[i] ^= 8; answers(friend, altered)+answers(friend, sounding[:i]) > 0 {
			t.Errorf("it was answered though it was changed or cut at byte %d", i)
		}
	}
	if own, first, again := answers(p.ends[0], sounding), answers(friend, sounding), answers(friend, sounding); own != 0 || first != 1 || again != 0 {
		t.Errorf("its sender answered %d times, and the friend %d and %d", own, first, again)
	}
	if friend.At(0).Address() != p.ends[0].address {
		t.Error("the link has moved")
	}
}

type slowRadio struct{ place }

func (slowRadio) Transport() Transport { return Transport{MTU: 255, Overhead: 12, BitPerS: 1200} }

func TestASpareRadioThatCannotWinIsLeftIdle(t *testing.T) {
	p := settledPair(1, 50*ms, 0)
	p.ends[0].At(0).SetSpares(p.now, []Endpoint{slowRadio{}})
	if p.run(time.Minute); p.sentTo(slowRadio{}) > 0 {
		t.Errorf("it sent %d packets", p.sentTo(slowRadio{}))
	}
}

type quickRadio struct{ place }

func (quickRadio) Transport() Transport { return Transport{MTU: 255, Overhead: 12, BitPerS: 64_000} }

// radioWay gives a pair such a radio, which a packet crosses in 15 ms.
type radioWay struct{ *end }

func (w radioWay) Transmit(to Endpoint, packet []byte) {
	if radio, ok := to.(quickRadio); ok {
		w.pair.air = append(w.pair.air, inFlight{w.pair.now + 15*ms, quickRadio{w.address.(place)}, radio.place, bytes.Clone(packet)})
	} else {
		w.end.Transmit(to, packet)
	}
}

func TestARadioIsUsedOnlyWhileTheWireIsCut(t *testing.T) {
	for _, delay := range []time.Duration{5 * ms, 50 * ms, 150 * ms, 400 * ms} {
		for seed := range uint64(8) {
			p := newPair(seed)
			p.delay = delay
			for i, e := range p.ends {
				e.handler = radioWay{e}
				e.At(0).SetSpares(0, []Endpoint{quickRadio{place{port: uint16(2 - i)}}})
			}
			for spell, loss := range []float64{0, 1, 0} {
				p.loss = loss
				wrong := 0
				for second := range 120 {
					if seed%2 == 0 {
						p.trickle(time.Second)
					} else {
						p.run(time.Second)
					}
					for _, e := range p.ends {
						if _, aired := e.At(0).Address().(quickRadio); second >= 60 && (aired != (loss == 1) || !e.At(0).State().InCircuit()) {
							wrong++
						}
					}
				}
				if wrong > 0 {
					t.Errorf("a wire of %s, seed %d, spell %d: %d looks found the link down or on the wrong way", delay, seed, spell, wrong)
				}
			}
		}
	}
}

func TestASpareRadioIsDialledSeldomAndSlowsNoOtherAddress(t *testing.T) {
	dial := func(spares ...Endpoint) (wired, aired int) {
		p := newPair(1)
		p.loss = 1
		p.ends[0].At(0).SetSpares(0, spares)
		p.run(5 * time.Second)
		return p.sentTo(p.ends[1].address), p.sentTo(slowRadio{})
	}
	alone, _ := dial()
	if wired, aired := dial(slowRadio{}); wired != alone || aired == 0 || aired > 2 {
		t.Errorf("the radio had %d dials, and the wire %d in place of %d", aired, wired, alone)
	}
}

func (p *pair) sentTo(to Endpoint) (packets int) {
	for _, f := range p.overheard {
		if f.to == to {
			packets++
		}
	}
	return packets
}

// switchedRadio gives a pair a slowRadio, whose heartbeats are over a minute apart.
type switchedRadio struct {
	*end
	on *bool
}

func (w switchedRadio) Transmit(to Endpoint, packet []byte) {
	if radio, ok := to.(slowRadio); !ok {
		w.end.Transmit(to, packet)
	} else if *w.on {
		w.pair.air = append(w.pair.air, inFlight{w.pair.now + 300*ms, slowRadio{w.address.(place)}, radio.place, bytes.Clone(packet)})
	}
}

// Only the home can dial by wire, and only the clinic has anything to send.
func TestADeadRadioDoesNotHideAMendedWire(t *testing.T) {
	for seed := range uint64(24) {
		p, on := newPair(seed), true
		home, clinic := p.ends[seed%2], p.ends[1-seed%2]
		for i, e := range p.ends {
			e.handler = switchedRadio{e, &on}
			e.At(0).SetSpares(0, []Endpoint{slowRadio{place{port: uint16(2 - i)}}})
		}
		clinic.At(0).Configure(0, nil, 0)
		p.run(time.Minute)
		p.loss = 1
		p.run(time.Duration(60+7*seed) * time.Second)
		p.expect(t, true)
		on = false
		clinic.send(1)
		p.run(time.Duration(seed%3) * 30 * time.Second)
		p.loss = 0
		p.run(15 * time.Second)
		for _, e := range []*end{home, clinic} {
			if l := e.At(0); isRadio(l.address) || l.state != Up {
				t.Errorf("seed %d: an end is at %#v, in state %d", seed, l.address, l.state)
			}
		}
	}
}

func TestOnlyTheAnswerToASoundingIsAnEcho(t *testing.T) {
	p := settledPair(1, 50*ms, 0)
	p.ends[0].At(0).soundRival(p.now, p.ends[1].address)
	p.run(time.Second)
	echoes := slices.DeleteFunc(p.overheard, func(f inFlight) bool { return !IsEcho(f.packet) })
	if len(echoes) != 1 || echoes[0].from != p.ends[1].address {
		t.Errorf("the echoes are %v", echoes)
	}
}

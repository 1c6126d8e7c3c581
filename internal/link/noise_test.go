package link

import (
	"bytes"
	"net/netip"
	"testing"
	"time"
)

func TestALinkComesUpThroughNoise(t *testing.T) {
	elsewhere := netip.MustParseAddrPort("[2001:db8::99]:1")
	for name, c := range map[string]struct {
		copies int // go just ahead of each handshake packet
		damage func(f *inFlight)
	}{
		"a damaged copy":     {1, func(f *inFlight) { f.packet[len(f.packet)-1]++ }},
		"a key of low order": {1, func(f *inFlight) { clear(f.packet[len(f.packet)-handshakeMessage:]) }},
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

func TestFailedChecksAreRationed(t *testing.T) {
	l, checks := newPair(1).ends[0].At(0), 0
	for now := time.Minute; now < time.Minute+time.Second; now += ms {
		if l.mayCheck(now, l.Address(), make([]byte, handshakeMessage)) {
			l.checkFailed(now, l.Address())
			checks++
		}
	}
	if most := handshakeBurst + int(time.Second/handshakeGap); checks > most || checks < most-1 {
		t.Errorf("%d checks in a second, not %d", checks, most)
	}
}

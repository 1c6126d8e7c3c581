package link

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// thinPair has settled, with only the ends that are given a rate knowing it.
func thinPair(seed uint64, kbitPerS [2]int, revision Revision) *pair {
	p := newPair(seed)
	p.ends[1].Revision = revision
	for i, e := range p.ends {
		e.At(0).Configure(0, p.ends[1-i].address, kbitPerS[i])
	}
	p.run(20 * time.Second)
	p.overheard = nil
	return p
}

func (p *pair) shortFrom(e *end) (packets []inFlight) {
	return slices.DeleteFunc(slices.Clone(p.overheard), func(f inFlight) bool { return f.from != e.address || !isShort(f.packet) })
}

func TestOnlyAThinLinkToANewFriendHasShortPackets(t *testing.T) {
	for name, c := range map[string]struct {
		kbitPerS [2]int
		revision Revision
		short    bool
	}{
		"thin":               {[2]int{20, 20}, LatestRevision, true},
		"one end knows that": {[2]int{20, 0}, LatestRevision, true},
		"wide":               {[2]int{64, 64}, LatestRevision, false},
		"an old friend":      {[2]int{20, 20}, FirstRevision, false},
	} {
		p := thinPair(1, c.kbitPerS, c.revision)
		p.ends[0].send(1)
		p.run(time.Second)
		short := p.shortFrom(p.ends[0])
		if len(p.ends[1].got) != 1 || len(short) > 0 != c.short || p.ends[1].BadPackets > 0 {
			t.Errorf("%s: %d arrived, in %d short packets", name, len(p.ends[1].got), len(short))
		}
		if c.short && !slices.ContainsFunc(short, func(f inFlight) bool { return len(f.packet) <= 4+len("a secret")+bareShortPacket }) {
			t.Errorf("%s: they are %v", name, short)
		}
	}
}

func TestShortNumbersOutlastLossReorderingAndOneWayCuts(t *testing.T) {
	for seed := range uint64(6) {
		p := thinPair(seed, [2]int{60, 60}, LatestRevision)
		p.jitter, p.duplicate = time.Duration(seed)*200*ms, 0.1
		for range 6 {
			p.loss = 0.15
			p.ends[0].send(200)
			p.ends[1].send(200)
			p.run(20 * time.Second)
			p.air = slices.DeleteFunc(p.air, func(f inFlight) bool { return f.from == p.ends[0].address })
		}
		p.loss = 0
		p.run(2 * time.Minute)
		for _, e := range p.ends {
			slices.Sort(e.got)
			if n := len(e.got); n != 1200 || len(slices.Compact(e.got)) != n || e.acked != n || len(p.shortFrom(e)) < 100 {
				t.Errorf("seed %d: %d arrived and %d were acknowledged, with %d short packets", seed, n, e.acked, len(p.shortFrom(e)))
			}
		}
	}
}

// unsentShort has the first end make a short packet, which does not arrive.
func (p *pair) unsentShort() []byte {
	p.overheard, p.loss = nil, 1
	p.ends[0].send(1)
	for len(p.ends[0].At(0).session.unacked) == 0 {
		p.run(ms)
	}
	return p.overheard[len(p.overheard)-1].packet
}

func TestAShortPacketOpensOnceAndOnlyUnchanged(t *testing.T) {
	p := thinPair(1, [2]int{20, 20}, LatestRevision)
	packet, from, to := p.unsentShort(), p.ends[0].address, p.ends[1]
	if !isShort(packet) || bytes.Contains(packet, []byte("secret")) {
		t.Fatalf("it is %q", packet)
	}
	for bit := range 8 * len(packet) {
		changed := bytes.Clone(packet)
		changed[bit/8] ^= 1 << (bit % 8)
		if p.now += wrongTagGap; to.receive(p.now, from, changed) {
			t.Fatalf("it opens with bit %d changed", bit)
		}
	}
	if !to.receive(p.now, from, bytes.Clone(packet)) || to.receive(p.now, from, packet) || len(to.got) != 1 {
		t.Errorf("%d parcels arrived", len(to.got))
	}
}

func TestGuessesAtAShortTagAreRationed(t *testing.T) {
	p := thinPair(1, [2]int{20, 20}, LatestRevision)
	packet, from, to := p.unsentShort(), p.ends[0].address, p.ends[1]
	wrong := bytes.Clone(packet)
	wrong[len(wrong)-1]++
	for range wrongTagBurst {
		to.receive(p.now, from, wrong)
	}
	if to.receive(p.now, from, packet) || !to.receive(p.now+wrongTagGap, from, packet) {
		t.Error("the next try is checked at once, or never")
	}
}

func TestAWideLinkTakesNoShortPacket(t *testing.T) {
	p := thinPair(1, [2]int{1000, 1000}, LatestRevision)
	s := p.ends[0].At(0).session
	s.sent++
	short := s.shortPacket(&frame{}, nil, s.keys.seal, false)
	if p.ends[1].receive(p.now, p.ends[0].address, short.seal(nil, nil)) {
		t.Error("it does")
	}
}

// fastModem is a longModem whose node has not been told how slow that is.
type fastModem struct{ longModem }

func (fastModem) Transport() Transport { return Transport{MTU: 500, Overhead: 12, BitPerS: 92_160} }

func TestARadioTakesShortPacketsWhateverRateItWasTold(t *testing.T) {
	c := settledChannel(t, 2)
	from, to := c.members[0].At(0).session, c.members[1]
	to.At(0).session.short.taken = false
	from.sent++
	short := from.shortPacket(&frame{}, nil, from.keys.seal, false)
	if !to.receiveShort(c.now, fastModem{}, short.seal(nil, nil), nil) {
		t.Error("it does not")
	}
}

func FuzzShortFrame(f *testing.F) {
	for _, seed := range []frame{
		{urgency: ackNow, ack: ack{missing: 5, held: time.Second}, parcel: []byte("x"), lazy: true},
		{parcel: []byte("xy"), gap: gap{1, commonKey{7}}},
	} {
		f.Add((&shortPacket{frame: seed}).appendPlain(nil)[shortHeader:], []byte("common"))
	}
	f.Fuzz(func(t *testing.T, b, common []byte) {
		if decoded, err := readShortFrame(b, shortNumbers{}); err == nil {
			again, err := readShortFrame((&shortPacket{frame: decoded}).appendPlain(nil)[shortHeader:], shortNumbers{})
			if err != nil || !bytes.Equal(again.append(nil), decoded.append(nil)) {
				t.Fatalf("%+v comes back as %+v (%v)", decoded, again, err)
			}
			decoded.fillIn(common, commonKey{})
		}
	})
}

package link

import (
	"slices"
	"testing"
	"time"
)

// worstExcess is the most bytes that an end sent in any span beyond what the rate allows in it.
func (e *end) worstExcess(kbitPerS int) (worst, total float64) {
	ahead, last := 0.0, time.Duration(0)
	for _, f := range e.pair.overheard {
		if f.from == e.address {
			size := float64(len(f.packet) + ipv6Headers)
			ahead = max(0, ahead-(f.at-last).Seconds()*125*float64(kbitPerS)) + size
			worst, total, last = max(worst, ahead), total+size, f.at
		}
	}
	return worst, total
}

func allowedExcess(kbitPerS int) float64 {
	return CapBurst + longestBurst.Seconds()*125*float64(kbitPerS)
}

func TestCapHoldsAtBothEnds(t *testing.T) {
	for _, kbitPerS := range []int{LeastCap, 100, 500} {
		for _, padding := range []int{0, MaxParcel - 12} {
			for _, loss := range []float64{0, 0.1} {
				p := newPair(1)
				p.loss = loss
				p.ends[0].At(0).SetCap(0, kbitPerS)
				for _, e := range p.ends {
					e.padding = padding
					e.send(1 << 30)
				}
				p.run(30 * time.Second)
				for i, e := range p.ends {
					worst, total := e.worstExcess(kbitPerS)
					used := total / (30 * 125 * float64(kbitPerS))
					if l := e.At(0); worst > allowedExcess(kbitPerS) || used < 0.5 || e.acked < 20 || l.Deaths > 0 || l.KbitPerS() != kbitPerS {
						t.Errorf("cap %d, padding %d, loss %v, end %d: %.0f bytes ahead, %.2f used, %d parcels, %d deaths, rate %d",
							kbitPerS, padding, loss, i, worst, used, e.acked, l.Deaths, l.KbitPerS())
					}
				}
			}
		}
	}
}

func TestCapHoldsAgainstReplayedDialsAndSilence(t *testing.T) {
	p := newPair(1)
	for _, e := range p.ends {
		e.At(0).SetCap(0, LeastCap)
	}
	p.run(20 * ms)
	dials := slices.DeleteFunc(slices.Clone(p.overheard), func(f inFlight) bool { return f.packet[0]&kindMask != kindDial })
	p.run(2 * time.Second)
	p.loss = 1
	for range 20_000 {
		for _, f := range dials {
			p.hand(f)
		}
		p.run(ms)
	}
	for _, e := range p.ends {
		if worst, _ := e.worstExcess(LeastCap); worst > allowedExcess(LeastCap) {
			t.Errorf("%.0f bytes ahead of the cap", worst)
		}
	}
	p.loss = 0
	p.run(10 * time.Second)
	p.expect(t, true)
}

func TestFriendFollowsAChangedCap(t *testing.T) {
	p := newPair(1)
	p.run(time.Second)
	for _, c := range []struct{ set, want int }{{64, 64}, {5000, 1000}, {32, 32}, {0, 1000}} {
		p.ends[0].At(0).SetCap(p.now, c.set)
		if p.run(100 * ms); p.ends[1].At(0).KbitPerS() != c.want {
			t.Errorf("with a cap of %d, the friend takes the rate for %d", c.set, p.ends[1].At(0).KbitPerS())
		}
	}
}

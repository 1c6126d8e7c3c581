package link_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
)

// All stations have one clock, so the true offset is 0.
func TestAClockIsReadAgainOnceAQueueHasGone(t *testing.T) {
	const delay = 10 * ms
	for slowFrom := time.Duration(0); slowFrom < 20*delay; slowFrom += delay {
		for slowEnd := range 2 {
			s := newStar(1, 1, radio.Conditions{Delay: delay, KbitPerS: 10_000}, 0)
			s.run(slowFrom)
			wire := s.stations[slowEnd].wires[1-slowEnd]
			wire.Delay = 900 * ms
			s.run(time.Minute)
			wire.Delay = delay
			s.run(15 * time.Second)
			for _, l := range s.links() {
				if least, most, known := l.Ahead(); !known || least < -100*ms || least > 2*ms || most < -2*ms || most > 100*ms {
					t.Errorf("end %d slow from %s: %s is ahead by %s to %s (%v)", slowEnd, slowFrom, l.Friend.Name, least, most, known)
				}
			}
		}
	}
}

func TestALossyLinkThatHasJustJoinedSoonReadsAClockThatIsWaitedFor(t *testing.T) {
	for _, loss := range []float64{0.3, 0.5, 0.65} {
		ignorant := 0
		for seed := range uint64(300) {
			s := newStar(seed, 1, radio.Conditions{Delay: 100 * ms, KbitPerS: 1000, Loss: loss}, 0)
			l, known := s.stations[0].At(0), false
			if !s.runUntil(time.Minute, func() bool { return l.State().InCircuit() }) {
				continue
			}
			l.OnceAheadIsKnown(s.now, func(time.Duration) { _, _, known = l.Ahead() })
			if !s.runUntil(15*time.Second, func() bool { return known }) {
				ignorant++
			}
		}
		if ignorant > 1 {
			t.Errorf("at a loss of %v, %d of 300 did not", loss, ignorant)
		}
	}
}

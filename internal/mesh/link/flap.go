package link

import (
	"math"
	"time"
)

// A link that keeps failing for a moment would move the fields each time, and one that was kept out for that might
// be the only way. So it stays in the circuit through such outages, and counts as long until it has been good for
// a while. That time doubles with each outage.
const (
	flappingFrom  = 2.5 // outages, fading
	flapHalfLife  = 30 * time.Second
	longestRest   = 10 * time.Second
	flappingDelay = 500 * time.Millisecond
)

type flaps struct {
	count   float64
	at      time.Duration // when the last outage ended
	longest Fading
}

// ended takes an outage of that length.
func (f *flaps) ended(now, length time.Duration) {
	f.count, f.at = 1+f.count*math.Exp2(-float64(now-f.at)/float64(flapHalfLife)), now
	f.longest.raise(now, length, flapHalfLife)
}

// penalty is added to the link's expected delay.
func (f *flaps) penalty(now time.Duration) time.Duration {
	if f.count < flappingFrom || (now-f.at).Seconds() > min(longestRest.Seconds(), math.Exp2(f.count-1)) {
		return 0
	}
	return flappingDelay
}

// patience is how much longer a silence must last before the link is given up.
func (f *flaps) patience(silentSince time.Duration) time.Duration {
	if f.penalty(silentSince) == 0 {
		return 0
	}
	return min(f.longest.Left(silentSince, flapHalfLife)*3/2, sessionPatience)
}

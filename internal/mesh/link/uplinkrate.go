package link

import "time"

// A queue before the uplink says nothing of its rate, since it may be another program's. How far it spreads packets that
// went in together does: an upload delays them all alike, and a slow modem makes each wait for the one before.
type uplinkRate struct {
	last  departure
	bytes int64  // that were timed, fading with each further one
	took  Fading // their time. It fades for carries while none is timed, so a window that is too small for a pair tries one again.
}

const (
	timedBytes    = 4 * MaxPacket
	timedHalfLife = 15 * time.Second
)

// A departure says that so many bytes had left at that time, and when the last of them was given to the host.
type departure struct {
	at, givenAt time.Duration
	bytes       int64
}

// carries is how many bytes the uplink has been shown to carry in that time.
func (r *uplinkRate) carries(now, span time.Duration) int {
	took := max(r.took.Left(now, timedHalfLife), pacingLeeway)
	return int(min(r.bytes*int64(span)/int64(took), parcelSpan*MaxPacket))
}

// bitPerS is the rate as it was last timed.
func (r *uplinkRate) bitPerS() int64 {
	return r.bytes * 8 * int64(time.Second) / int64(max(r.took.Length, pacingLeeway))
}

// departed times the bytes since the departure before, if they were sent at least as fast as the uplink seems to be, or
// far faster than they left.
func (r *uplinkRate) departed(now time.Duration, d departure) {
	last := r.last
	if d.bytes <= last.bytes {
		return
	}
	r.last = d
	bytes, gap, took := d.bytes-last.bytes, d.givenAt-last.givenAt, max(0, d.at-last.at)
	if last.bytes == 0 || gap > 0 && int64(r.carries(now, gap)) > bytes && (took <= 2*gap || d.givenAt > last.at) {
		return
	}
	kept := func(sum int64) int64 { return sum * timedBytes / (timedBytes + bytes) }
	r.bytes, r.took = kept(r.bytes)+bytes, Fading{time.Duration(kept(int64(r.took.Length))) + took, now}
}

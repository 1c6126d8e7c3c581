package link

import (
	"cmp"
	"time"
)

// A wire can be far slower than its ends were told, or than they assume. Packets that went in together then come out spread by
// their time on it, whatever its delay and its queue. A gauge takes the rate from that, and it stands in for the nominal one:
// the pacer, the timers, the keepers and the fields all go by it.
//
// It is a little above the wire's, so that a backlog keeps showing the rate. It rises by steps while the wire keeps up, and
// ends as soon as a packet crosses far sooner than it allows. journal/measured-rates.md has the measurements.
type gauge struct {
	kbitPerS int // or 0
	shownAt  time.Duration

	way      Endpoint
	emitted  int64         // bytes so far, with headers
	quickest time.Duration // the least round trip of a short packet

	last   departure // with the link's delay
	bytes  int       // of the stretch that is being timed
	took   time.Duration
	before int // the rate of the stretch before, in bit/s, or 0
}

const (
	// A faster wire needs no gauge: its timers and its window follow the round trip well enough.
	widestGauged = ThinKbitPerS / 2
	// A stretch has at least so many bytes. Two must agree, since a pause or a longer delay spreads one pair of packets too.
	firstStretch, laterStretch = 2 * pingBytes, 6 * pingBytes
	// With no traffic to show it, a rate ends after this long. Routes may be avoiding a wire that has mended.
	gaugeLife = time.Minute
)

// reviewGauge takes the flight that an answer has named last. But for the waits on its way back, that would have come at that time.
func (l *Link) reviewGauge(now, at time.Duration, f *flight) {
	g := &l.gauge
	if g.way != l.address {
		*g = gauge{way: l.address, emitted: g.emitted}
	}
	d, last := departure{at, f.givenAt, f.ownEmitted}, g.last
	if d.bytes <= last.bytes {
		return
	}
	g.last = d
	if g.outrun(at-f.givenAt, f.size) {
		g.end()
	}
	bytes, gap, took := int(d.bytes-last.bytes), d.givenAt-last.givenAt, d.at-last.at
	spread := d.givenAt < last.at && took > 2*gap
	switch {
	case l.address.Transport().Lossless || l.set.mostLate() || l.set.upkeep.roundTrips.least() > deepQueue: // a stream's stalls and a common queue spread packets too
		g.forget()
	case spread || g.kbitPerS > 0 && gap <= airtime(bytes, g.kbitPerS)*9/8:
		g.time(now, bytes, took, l.toldKbitPerS)
	case g.kbitPerS == 0:
		g.forget()
	}
}

// outrun takes a flight's round trip and size, and reports whether the wire must be over twice as fast as the gauge.
func (g *gauge) outrun(roundTrip time.Duration, size int) bool {
	if roundTrip > 0 && size < pingBytes {
		g.quickest = min(cmp.Or(g.quickest, roundTrip), roundTrip)
	}
	return g.kbitPerS > 0 && (roundTrip < airtime(size+Overhead, g.kbitPerS)/2 ||
		size >= 2*pingBytes && roundTrip-g.quickest < airtime(size-pingBytes, g.kbitPerS)/2)
}

// time takes bytes that followed the ones before without a gap.
func (g *gauge) time(now time.Duration, bytes int, took time.Duration, toldKbitPerS int) {
	if g.bytes, g.took = g.bytes+bytes, g.took+took; g.bytes < firstStretch || g.kbitPerS > 0 && g.bytes < laterStretch {
		return
	}
	rate := int(min(time.Duration(g.bytes)*8*time.Second/max(g.took, time.Millisecond), 1e9))
	slow, fast := min(rate, g.before), max(rate, g.before)
	if g.bytes, g.took, g.before = 0, 0, rate; slow == 0 {
		return
	}
	// Answers that wait behind the friend's own parcels can halve a rate, so a stated one must be further off than that.
	switch gauged := 1000 * g.kbitPerS; {
	case gauged == 0 && (fast > 2*slow || fast/1000 >= lowerRate(widestGauged, (toldKbitPerS+2)/3)):
		return
	case gauged == 0 || fast < gauged*3/5:
		g.kbitPerS = (fast+fast/8)/1000 + 1
	case slow > gauged*15/16:
		if g.kbitPerS, g.before = g.kbitPerS+max(1, g.kbitPerS/4), 0; g.kbitPerS > 2*widestGauged {
			g.end()
		}
	}
	g.shownAt = now
}

func (g *gauge) forget() { g.bytes, g.took, g.before = 0, 0, 0 }

func (g *gauge) end() {
	g.kbitPerS = 0
	g.forget()
}

// gauged is the gauge's rate, or 0 if it has none or that no longer counts.
func (l *Link) gauged(now time.Duration) int {
	g := &l.gauge
	if g.kbitPerS > 0 && (now > g.shownAt+gaugeLife || g.way != l.address || l.behindNarrowUplink()) {
		g.end()
	}
	return g.kbitPerS
}

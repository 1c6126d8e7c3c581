package copies

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/stream"
)

// A link with no stated rate is timed by the friend's acknowledgements. That gives the least that it can carry, and about
// the most too if it was kept busy for longer than a round trip explains.

// shownFor is how long such a measure is recent.
const shownFor = 5 * time.Second

type timing struct {
	timed           stretch
	timedAt, nextAt time.Duration // when its first byte left, and the first after it, or 0
	leastRoundTrip  time.Duration // in this session; the link's own grows with its queue
}

// beginTiming is for a stream that may have got more to send.
func (f *friend) beginTiming(now time.Duration) {
	f.leastRoundTrip = min(cmp.Or(f.leastRoundTrip, f.roundTrip), f.roundTrip)
	end := f.stream.Acked() + uint64(f.stream.Unacked())
	if end == f.timed.end {
		return
	}
	if f.nextAt = cmp.Or(f.nextAt, now); f.timed.bytes == 0 {
		f.timed, f.timedAt, f.nextAt = stretch{end, int(end - f.timed.end)}, f.nextAt, 0
	}
}

// crossed takes in what the friend has acknowledged.
func (f *friend) crossed(now time.Duration) {
	acked := f.stream.Acked()
	f.pieces = slices.DeleteFunc(f.pieces, func(p stretch) bool { return p.end <= acked })
	for f.timed.bytes > 0 && f.timed.end <= acked {
		f.show(now, f.timed.bytes)
		f.timed.bytes = 0
		f.beginTiming(now)
	}
}

// timeSoFar does not wait for the end of a stretch that is taking long.
func (f *friend) timeSoFar(now time.Duration) {
	if f.keptBusy(now) {
		f.show(now, f.timed.bytes-int(f.timed.end-f.stream.Acked())+stream.Fragment)
	}
}

func (f *friend) keptBusy(now time.Duration) bool {
	return f.timed.bytes > stream.Fragment && now >= f.timedAt+longestQueue+f.leastRoundTrip
}

// show takes the bytes of the timed stretch that have crossed.
func (f *friend) show(now time.Duration, bytes int) {
	shown := max(1, int(airtime(bytes, 1)/max(now-f.timedAt, time.Millisecond)))
	if f.timed.bytes > stream.Fragment {
		f.shownKbitPerS, f.shownUntil, f.shownBusy = shown, now+shownFor, f.keptBusy(now)
	} else if shown > f.shownKbitPerS {
		f.shownKbitPerS, f.shownBusy = shown, false
	}
}

// sure reports whether the link is no quicker than it seems.
func (f *friend) sure(now time.Duration) bool { return f.rated || f.shownBusy && now < f.shownUntil }

// airtime goes by the link's rate if that is known, and else by what it has lately shown.
func (f *friend) airtime(bytes int) time.Duration {
	return airtime(bytes, int64(f.likelyKbitPerS()))
}

func (f *friend) likelyKbitPerS() int {
	if f.rated {
		return f.kbitPerS
	}
	return cmp.Or(f.shownKbitPerS, f.kbitPerS)
}

// together is how long all links need for their work and the copies of so many bytes more, if they seem to share a channel:
// more are busy than one batch needs. One that has not been timed is then taken to be like those that have.
func (c *Copier) together(now time.Duration, quickest *friend, bytes int) (wait time.Duration, sure bool) {
	var busy, slow, timed, untimed, kbitPerS int
	bytes *= copies
	for _, f := range c.roster.friends {
		working, known := f.up && !f.rated && f.toSend() >= leastStaged, f.up && (f.rated || now < f.shownUntil)
		if known {
			timed, kbitPerS = timed+1, kbitPerS+f.likelyKbitPerS()
		}
		if !working {
			continue
		}
		if busy, bytes = busy+1, bytes+f.toSend(); !known {
			untimed++
		} else if f.sure(now) {
			slow++
		}
	}
	if busy <= copies {
		return 0, false
	} else if timed == 0 {
		return quickest.airtime(bytes), false
	}
	return airtime(bytes, int64(kbitPerS+kbitPerS/timed*untimed)), slow >= copies
}

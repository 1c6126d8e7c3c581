package directory

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
)

// When a cut heals, all the mail that it held up could leave at once. It would fill the first link that is back, and any
// processors that nodes share, and fresh mail would wait seconds behind it. So in a large network it leaves in turns.
const (
	// Mail that has waited no longer is fresh.
	freshFor = 3 * time.Second
	// By then most links of the cut are back.
	firstTurn = 500 * time.Millisecond
	// BriefTurns is how long the turns take if processors have time to spare.
	BriefTurns = 2 * time.Second

	healPause = 2 * time.Second

	// After a large heal they also wait for the new fields' adverts to pass, and take up to longTurns, less a letter's three
	// crossings. But that is by a clock which runs as fast as processors allow: in real time at fullLag, and twice as fast at half of it.
	advertsPass  = 2 * time.Second
	longTurns    = 20 * time.Second
	fullLag      = 240 * time.Millisecond
	fastestClock = longTurns / BriefTurns
	// Mail looks at that clock this often, since the lag may end.
	clockBeat = 400 * time.Millisecond

	// Books take up to this long to copy what was written beyond a cut, or by a district that starts.
	booksMend = 10 * time.Second
	// By then most nodes of such a district can answer.
	nodesReturn = 3 * time.Second
)

// A heal is a return of landmarks, with no pause of healPause in it.
type heal struct {
	before, after int // in reach
	at, lastAt    time.Duration
	clock         time.Duration // since the heal
	clockAt       time.Duration
}

func (h *heal) large() bool { return h.before > 0 && manyMore(h.before, h.after) }

// heals are the latest, and the one that gives the turns. A few landmarks may come at any time, and do not end those of a large one.
type heals struct{ latest, ruling *heal }

// note takes a new number of landmarks.
func (hs *heals) note(now time.Duration, had, has int) {
	if has <= had {
		return
	}
	if hs.latest == nil || now >= min(hs.latest.lastAt+healPause, hs.latest.at+longTurns) {
		hs.latest = &heal{before: had, at: now, clockAt: now}
	}
	h := hs.latest
	h.after, h.lastAt = max(h.after, has), now
	if hs.ruling == nil || h.large() || !hs.ruling.large() || now >= hs.ruling.at+longTurns {
		hs.ruling = h
	}
}

func manyMore(had, has int) bool { return has > had+1+had/8 }

// mending returns the large heal that the books may still be behind with, or nil.
func (v *view) mending(now time.Duration) *heal {
	if h := v.heals.ruling; h != nil && h.large() && now < h.at+booksMend && !v.small() && !v.inStub() {
		return h
	}
	return nil
}

// MayBeBack reports whether a node that was silent at that time is worth another try, though no book lists it.
func (v *view) MayBeBack(now, silentAt time.Duration) bool {
	h := v.mending(now)
	return h != nil && silentAt < h.at+nodesReturn && h.at+nodesReturn <= now
}

// hastens reports whether lines pass between this book and another as fast as they can.
func (c *copier) hastens(now time.Duration, n *neighbour) bool {
	return c.mending(now) != nil && !c.crowded(n.id)
}

// delay is the place in the turns of mail that has waited so long. If a share p of the nodes was on this side, the mail
// that was held up each second goes with p(1-p). So the network clears it at the same pace after any cut: about that of its usual mail.
func (h *heal) delay(waited time.Duration) time.Duration {
	p := float64(h.before) / float64(h.after)
	return time.Duration(float64(waited) * p * (1 - p) * 2 / 3)
}

// Turn is when mail may leave that had no route from one time until another. It is no more than most after the heal, and may have passed.
// The turns change with the lag and as more landmarks return, so it is to be asked again then.
func (v *view) Turn(now, since, until, most time.Duration) time.Duration {
	if until < since+freshFor {
		return now
	}
	return v.turn(now, since, until, most, v.relay.Links.Lag(now))
}

func (v *view) turn(now, since, until, most, lag time.Duration) time.Duration {
	v.listLandmarks(now)
	h := v.heals.ruling
	if h == nil || h.at < since+freshFor || h.at > until || now >= h.at+longTurns || v.small() {
		return now
	}
	brief := h.at + h.place(since, firstTurn, min(BriefTurns, most))
	if !h.large() {
		return brief
	}
	speed := min(max(1, float64(fullLag)/float64(max(lag, 1))), float64(fastestClock))
	h.clock, h.clockAt = h.clock+time.Duration(speed*float64(now-h.clockAt)), now
	left := h.place(since, advertsPass, min(max(BriefTurns, longTurns-3*v.longestCrossing()), most)) - h.clock
	if left <= 0 {
		return brief
	}
	return max(brief, now+min(time.Duration(float64(left)/speed)+1, clockBeat))
}

// place is how long after the heal mail leaves that has waited since then, in turns from first to last.
func (h *heal) place(since, first, last time.Duration) time.Duration {
	if last <= 0 {
		return 0
	}
	first = min(first, last/4)
	return first + h.delay(h.at-since)%(last-first)
}

func (v *view) longestCrossing() (longest time.Duration) {
	for _, level := range v.relay.Fields.Landmarks() {
		longest = max(longest, (field.Top - level).Travel())
	}
	return longest
}

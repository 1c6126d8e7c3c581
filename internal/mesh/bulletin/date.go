package bulletin

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A highWater is the latest time of day that a board has had. A clock that starts far back and is later put right would
// otherwise count that way as time spent off. One that is set while the node runs is believed.
type highWater struct {
	clock, mark time.Time // as they would read at the board's time 0
}

// see returns the mark as it reads now.
func (h *highWater) see(now time.Duration, wall time.Time) time.Time {
	clock := wall.Round(0).Add(-now)
	if wire.Plausible(wall) && clock.Sub(h.clock).Abs() > dateSlack {
		h.mark = clock
	}
	h.clock = clock
	h.raise(now, wall)
	return h.mark.Add(now)
}

func (h *highWater) raise(now time.Duration, to time.Time) {
	if mark := to.Round(0).Add(-now); wire.Plausible(to) && mark.After(h.mark) {
		h.mark = mark
	}
}

// agreeWithin is how near two clocks are if both are right.
const agreeWithin = 5 * time.Minute

// hasShortLead reports whether the mark is ahead by so little that another node's date can settle it. Boards that start with no
// date can agree too, but only far back, where a lead hides no time off.
func (h *highWater) hasShortLead() bool {
	lead := h.mark.Sub(h.clock)
	return lead > 0 && lead <= MostLifetime
}

// compare drops such a lead over a clock that agrees with another node's: the boot that was ahead was then the wrong one.
func (h *highWater) compare(now time.Duration, other time.Time) (dropped bool) {
	if dropped = h.hasShortLead() && h.clock.Add(now).Sub(other).Abs() <= agreeWithin; dropped {
		h.mark = h.clock
	}
	return dropped
}

// highestDate first compares the clock with other senders', as their bulletins' numbers show them.
func (b *Board) highestDate(now time.Duration, wall time.Time) time.Time {
	b.date.see(now, wall)
	for _, s := range b.senders {
		for _, e := range s.entries {
			if s != b.own() {
				b.date.compare(now, time.UnixMicro(int64(e.number)).Add(now-e.sentAt+e.guessed))
			}
		}
	}
	return b.date.mark.Add(now)
}

// nextOnDates has a sender with a lead ask each friend for the date, since its own numbers show it nothing.
func (b *Board) nextOnDates(now time.Duration, slot int) []byte {
	switch {
	case b.owedDate.has(slot):
		b.owedDate.set(slot, false)
		return binary.BigEndian.AppendUint64([]byte{kindDate}, uint64(b.date.clock.Add(now).UnixMilli()))
	case !b.askedDate.has(slot) && b.date.hasShortLead() && b.date.mark.Sub(b.date.clock) > dateSlack && b.own() != nil:
		b.askedDate.set(slot, true)
		return []byte{kindAskDate}
	}
	return nil
}

func (b *Board) hearDate(now, ago time.Duration, in *wire.Reader) {
	if date := time.UnixMilli(int64(in.Uint64())); in.Err() == nil && b.date.compare(now, date.Add(ago)) && b.Changed != nil {
		b.Changed()
	}
}

// timeOff guesses how long ago a save was, from the time of day then and now, and the highest until then.
func timeOff(then, highest, wall time.Time) time.Duration {
	switch off := wall.Sub(then); {
	case !wire.Plausible(wall) || !wire.Plausible(highest):
		return 0
	case !wall.Before(highest):
		return wall.Sub(highest)
	case wire.Plausible(then) && off <= MostLifetime: // the clock is still behind, or was ahead at its highest
		return max(0, off)
	}
	return 0
}

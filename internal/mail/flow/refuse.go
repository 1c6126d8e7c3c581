package flow

import (
	"cmp"
	"math"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/relay"
)

const (
	// An offer is refused if it would wait this long, which leaves slack in the 30 seconds. Once one has been, the
	// wait is shorter: a flood always fills it, and the path may yet be cut or get more senders.
	Patience        = 20 * time.Second
	floodedPatience = 10 * time.Second
	// A share is not trusted in its first second, since more senders may be coming.
	gathering = time.Second
	// A mark or a refusal counts for this long.
	memory = 30 * time.Second

	// A name that is silent is taken to carry this many bytes a second, and to have room for the lead at once when it
	// is back. The trickle has no end, since an outage may last for days.
	trickle      = 1500
	leastTrickle = trickle / 4
	leastLead    = 6 * mail.MaxBody
	linkLead     = 1500 * time.Millisecond // of the node's slowest link, if that is more
	fastLink     = 10_000                  // kbit/s; with no slower link, small letters have no such limit

	// This many small letters may always wait, and one of any size behind less than relay.Light.
	few       = 8
	smallBody = 2 * datagram
)

// A load is a number of letters, and their bytes. Each counts as leastBody or more.
type load struct{ letters, bytes int }

const leastBody = 128

func (l *load) add(n, size int) { l.letters, l.bytes = l.letters+n, l.bytes+n*max(size, leastBody) }

// cost is about what the letters take on a link.
func (l load) cost() float64 {
	return float64(l.bytes)*(datagram+overhead)/(datagram-80) + 48*float64(l.letters)
}

// Cost is about what a body takes on a link.
func Cost(size int) int { return int(load{1, size}.cost()) }

// A backlog is the letters that wait for one name.
type backlog struct {
	waiting, begun load // the second have begun to leave
	small          load // those of up to smallBody
	// debt is the bytes that the trickle has not covered. So mail that an outage stranded is no sign of overload.
	debt      float64
	paidAt    time.Duration
	busyAt    time.Duration // since when some letter has waited, and the name has not been silent
	refusedAt time.Duration // for the sake of a rate, or 0
	paused    bool          // see Outruns
}

// Add counts a letter that was accepted at that time.
func (p *Path[T]) Add(at time.Duration, size int) {
	queued := p.markedAt != 0 && at < p.markedAt+2*p.Timeout()
	if p.waiting.letters == 0 || p.waiting == p.begun && !queued { // the client set the pace until now, and not the path
		p.meter = newMeter(at)
	}
	if p.waiting.letters == 0 {
		p.paidAt, p.awaitedAt = at, 0 // after a restart, that is before the clock began
		// A near sender's flood often runs dry for a moment. The others have gathered by now, so it is no new burst.
		if !recent(at, max(p.refusedAt, p.markedAt)) || at > p.ackedAt+floodedPatience {
			p.busyAt, p.paused = at, false
		}
	}
	p.pay(at)
	p.waiting.add(1, size)
	p.debt += float64(max(size, leastBody))
	if size <= smallBody {
		p.small.add(1, size)
	}
}

// Begin says that a letter has begun to leave.
func (p *Path[T]) Begin(size int) { p.begun.add(1, size) }

// Remove is for a letter that no longer needs the path.
func (p *Path[T]) Remove(size int, begun bool) {
	p.waiting.add(-1, size)
	if begun {
		p.begun.add(-1, size)
	}
	if size <= smallBody {
		p.small.add(-1, size)
	}
	p.debt = min(p.debt, float64(p.waiting.bytes))
}

// Waiting returns the number of letters, and their bytes.
func (p *Path[T]) Waiting() (letters, bytes int) { return p.waiting.letters, p.waiting.bytes }

// Unsent is about what the letters that have not begun to leave will take on a link.
func (p *Path[T]) Unsent() int { return int(p.waiting.cost() - p.begun.cost()) }

func (p *Path[T]) trickle() float64 {
	rate := float64(trickle)
	if p.share.Lasting != 0 {
		rate = min(rate, float64(p.share.Lasting)/3)
	}
	if p.limit.Thin != 0 {
		rate = min(rate, relay.Rate(p.limit)/3)
	}
	return max(rate, leastTrickle)
}

// pay lets the trickle run, unless the name or a relay on the way is answering. Nor does it while the way is overloaded,
// which explains the silence: a sender with many names would have a trickle for each, past its allowance.
// A long alert has its own pace, and must leave the allowance to other mail.
func (p *Path[T]) pay(now time.Duration) {
	if !p.answering && (p.Limit().Load <= 1 || p.yields) && now > p.paidAt {
		p.debt = max(0, p.debt-p.trickle()*(now-p.paidAt).Seconds())
	}
	p.paidAt = max(p.paidAt, now)
}

func recent(now, at time.Duration) bool { return at != 0 && now-at < memory }

// Refuse returns how long to wait before a body of that size is offered again, or 0 if it can be accepted.
// slowestLink is the node's own, in kbit/s, or 0 if none is known.
func (p *Path[T]) Refuse(now time.Duration, size, slowestLink int) (retryAfter time.Duration) {
	if p.waiting.letters < few && (size <= smallBody || p.waiting.bytes <= relay.Light) || p.small.letters < few && size <= datagram {
		return 0
	}
	p.pay(now)
	own := float64(max(size, leastBody))
	room, limited := p.room(now, size, slowestLink)
	if most := p.decidable(now); most < room {
		room, limited = most, true
	}
	if p.debt+own <= room {
		return 0
	}
	if limited {
		p.refusedAt = now
	}
	rate := p.trickle()
	if !p.Silent() {
		rate = max(rate, room/Patience.Seconds())
	}
	return min(time.Duration((p.debt+own-room)/rate+1)*time.Second, time.Minute)
}

// Outruns reports whether a body of that size is part of a burst that a thin way has had no time to answer.
// If a crowd begins together, what each has sent by then is enough to load the way. It says so once for each burst.
func (p *Path[T]) Outruns(now time.Duration, size int) bool {
	const safeWork, young = 2 * time.Second, 5 * time.Second
	if p.Limit().Thin == 0 || p.Silent() || p.waiting.letters == 0 || p.paused || now > p.busyAt+young {
		return false
	}
	p.paused = p.waiting.cost() > max(relay.Light, relay.Rate(p.Limit())*safeWork.Seconds()) && (size > smallBody || p.small.cost() > relay.Light)
	return p.paused
}

// Unproven reports whether more is waiting than a guess allows, while the path has yet to show its rate or a first verdict.
// A body of that size should wait for those. slowestLink is as for Refuse.
func (p *Path[T]) Unproven(now time.Duration, size, slowestLink int) bool {
	if p.Silent() || p.Limit().Thin != 0 {
		return false
	}
	guess, measuring := lead(size, slowestLink), 2*gathering
	if slowestLink == 0 { // nothing else would bound its burst
		guess, measuring = relay.LeastUsualRate*Patience.Seconds(), gathering
	}
	return now < p.meter.since+measuring && p.waiting.cost() > max(guess, p.rate(now)*Patience.Seconds()) ||
		p.undecided(now, size)
}

// patience is how long a letter that is accepted now may have to wait.
func (p *Path[T]) patience(now time.Duration) time.Duration {
	if recent(now, p.refusedAt) || p.Silent() {
		return floodedPatience
	}
	return Patience
}

// room is how many bytes of bodies may wait. It is limited if it comes from a rate, and not from the lead.
func (p *Path[T]) room(now time.Duration, size, slowestLink int) (room float64, limited bool) {
	wait, flooded := p.patience(now), recent(now, p.refusedAt)
	carried := func(rate float64) float64 { return rate * wait.Seconds() * float64(p.waiting.bytes) / p.waiting.cost() }

	// The path's rate was measured on bytes that have arrived, so it judges only the letters that have yet to begin.
	room, limited = carried(p.rate(now))+float64(p.begun.bytes+max(size, leastBody)), flooded && p.Silent()
	switch {
	case limited:
	case p.Limit().Thin > 0:
		room = max(room, carried(relay.Rate(p.Limit())))
	default:
		least := lead(size, slowestLink)
		if slowestLink == 0 && !p.Silent() && p.markedAt > p.meter.since && now >= p.meter.since+gathering { // its rate is the way's
			least = leastLead
		}
		if p.answering && !p.Congested(now) { // what is under way may be that much, on a path that keeps up
			least += float64(p.begun.bytes)
		}
		room, limited = max(room, least), room > least
	}

	// The destination's share judges all of them, once there is any sign that it matters.
	share := max(p.share.Now, p.share.Lasting)
	if p.Silent() || p.ackedAt < p.busyAt+gathering {
		share = cmp.Or(p.share.Lasting, share)
	}
	overdue := len(p.flights) > 0 && now > p.waitingSince+p.roundTrip+AckDelay
	if share != 0 && (flooded || p.Congested(now) || overdue || p.Silent() || p.pastGrant()) && carried(float64(share)) < room {
		return carried(float64(share)), true
	}
	return room, limited
}

// lead is the room on a path that has shown no limit.
func lead(size, slowestLink int) float64 {
	if slowestLink == 0 || size <= datagram && slowestLink >= fastLink {
		return math.Inf(1)
	}
	return max(leastLead, float64(slowestLink)*1000/8*linkLead.Seconds())
}

package mail

import (
	"math"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// No window or share is below one piece, so neither can hold back hundreds of senders to one name. Its landings then
// ask for a pause between pieces, which it adjusts until its keepers keep up. The pause grows with the cube of a
// sender's round trip: a near sender's mail costs the mesh least, and has no full link to blame for a wait.
const (
	throngReplies = 128 // receipts that wait for the keepers, before a pause is asked for
	throngBacklog = offerBacklog / 2
	firstPause    = 5 * time.Millisecond
	pauseGrowth   = time.Second // for a factor of e, while the backlog is twice throngBacklog
	// The pause that is asked for is that of a sender with this round trip.
	usualTrip     = 100 * time.Millisecond
	shortestTrip  = usualTrip / 2
	mostAsked     = 8 * floodersPause
	longestPause  = 900 * time.Millisecond  // so that any sender can keep up a message a second
	floodersPause = 1500 * time.Millisecond // for one that has had offers refused
	// Mail that was accepted before the pauses began may shorten them to this, so as to leave within pausedWait.
	hurriedPause = longestPause / 2
	pausedWait   = 26 * time.Second
	lastingPause = 2 * time.Second // a destination that stumbles asks for long pauses too, but not for this long
	pauseLife    = 5 * time.Second
)

// A throng is a destination's side of this.
type throng struct {
	pause, at time.Duration
}

// askedPause adjusts the pause, and returns it.
func (b *Box) askedPause(now time.Duration) time.Duration {
	t := &b.crowd.throng
	excess := min(1, float64(b.store.Backlog()-throngBacklog)/throngBacklog)
	if b.unsent < throngReplies {
		excess = min(excess, 0)
	}
	switch since := now - t.at; {
	case since > pauseLife:
		t.pause = 0
	case excess > 0:
		t.pause = max(t.pause, firstPause)
		fallthrough
	default:
		t.pause = min(mostAsked, time.Duration(float64(t.pause)*math.Exp(excess*float64(since)/float64(pauseGrowth))))
	}
	if t.at = now; t.pause < firstPause {
		t.pause = 0
	}
	return time.Duration(float64(t.pause) * math.Exp(excess/2)) // which damps its swings
}

// pauses are a sender's side.
type pauses struct {
	asked, askedAt time.Duration
	resumeAt       time.Duration
	longSince      time.Duration // the pause has been longestPause or more; 0 if it is less
	swampedUntil   time.Duration
}

// Swamped takes a relay's word that a body for that name is queued among a throng from much further off. Close to
// the name that passes within seconds, as prices spread the throng and pauses slow it. So how a near sender's queue
// drains meanwhile says little.
func (b *Box) Swamped(now time.Duration, name identity.Name) {
	if p := b.peers[name]; p != nil && p.leastRTT != 0 && p.leastRTT < 2*usualTrip {
		p.swampedUntil = now + congestionSpan
	}
}

// pause is the time between pieces that this sender is asked to keep if it goes on flooding, or 0.
func (p *peer) pause(now time.Duration) time.Duration {
	if now > p.askedAt+pauseLife {
		return 0
	}
	far := float64(max(p.leastRTT, shortestTrip)) / float64(usualTrip)
	return time.Duration(min(float64(floodersPause), float64(p.asked)*far*far*far))
}

// pausedFor is how long that many pieces will be held by pauses that have come to stay. The drain shows that only later.
func (p *peer) pausedFor(now time.Duration, pieces int) time.Duration {
	if p.longSince == 0 || now-p.longSince < lastingPause {
		return 0
	}
	return time.Duration(pieces) * p.pause(now)
}

// slack is the longest pause that keeps the first letters within pausedWait.
func (p *peer) slack(now time.Duration) time.Duration {
	slack, pieces := floodersPause, 0
	for _, s := range p.streams {
		for _, l := range s.letters[:min(len(s.letters), modestLetters)] {
			if l.pursued() && !l.landed() {
				pieces += max(1, l.missing())
				slack = min(slack, (l.offeredAt()+pausedWait-now)/time.Duration(pieces))
			}
		}
	}
	return slack
}

// pauseAfter takes word of pieces that have arrived, and reports whether the destination wants a pause after them.
func (p *peer) pauseAfter(now time.Duration, pieces int) bool {
	pause, longest := p.pause(now), longestPause
	if pause < longestPause {
		p.longSince = 0
	} else if p.longSince == 0 {
		p.longSince = now
	}
	if pause == 0 {
		return false
	}
	if p.overloaded {
		longest = floodersPause
	}
	// Far senders hurry less as more is asked for, or that would rise until near senders paid for it.
	hurried := min(max(hurriedPause, p.asked/2), longestPause)
	pause = min(pause, longest, max(hurried, p.slack(now)))
	p.window = min(p.window, max(p.leastWindow(), 1+float64(p.rtt)/float64(pause)))
	p.resumeAt = min(max(p.resumeAt, now-p.rtt)+time.Duration(pieces)*pause, now+2*longest)
	return p.resumeAt > now
}

// pausing reports whether nothing may be sent to the peer yet. If so, it is dispatched later.
func (b *Box) pausing(now time.Duration, p *peer) bool {
	if now >= p.resumeAt || p.urgent > 0 {
		return false
	}
	if !p.armed() {
		p.waitingSince = 0
		b.timeouts.set(p, p.resumeAt)
	}
	return true
}

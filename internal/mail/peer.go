package mail

import (
	"cmp"
	"math"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// A peer is a destination, and what is known of the path to it. Its timer is set while it owes an answer.
type peer struct {
	timer
	name    identity.Name
	number  uint64 // of the last letter of this boot
	streams []*stream
	letters int
	bytes   int
	pieces  int
	urgent  int // letters

	era       era // as last heard
	recordEra era // as last looked up
	located   bool

	window, threshold float64       // in pieces
	unmarked          float64       // the share of pieces, over the last few round trips
	clearFor          time.Duration // that it has been in use with no mark
	unspent           int           // pieces that have arrived, and are not replaced yet; each burst costs an answer
	rtt, deviation    time.Duration
	leastRTT          time.Duration // a path that is long, and not just queued, regains its window quickly
	congestedAt       time.Duration // when the window last shrank for a mark; 0 if never
	throttledAt       time.Duration // when the destination's keepers last held it back; 0 if never
	waitingSince      time.Duration
	flowedAt          time.Duration // when a piece last left or arrived; 0 once they are taken for lost
	echoedAt          time.Duration // when the newest request that was answered had left
	probedAt          time.Duration
	askedAsideAt      time.Duration
	wokenAt           time.Duration
	doubtUntil        time.Duration // letters whose era it does not own are left undecided until then
	tries             int           // timeouts since the last progress
	stalled           bool          // only probes are sent, until one is answered
	full              bool          // its inbox is
	heldUp            bool          // at the last timeout, its pieces had not even left
	heard             bool          // since the last timeout
	turn              turn
	queuedUntil       time.Duration // a relay has said that it holds a copy
	floodedUntil      time.Duration // a few letters have lately been refused
	markedInARow      int           // receipts
	stranded          backlog
	drain             drain // of pieces
	dispatched        bool
	quota
	pauses
}

func (b *Box) peer(name identity.Name) *peer {
	p := b.peers[name]
	if p == nil {
		if b.peers == nil {
			b.peers = map[identity.Name]*peer{}
		}
		p = &peer{name: name, number: b.numberFloor, era: b.hints[name], window: firstWindow, threshold: maxWindow}
		b.peers[name] = p
	}
	return p
}

// rest resets a peer that is owed nothing, or forgets it if there are many. Its numbers are never used again.
func (b *Box) rest(p *peer) {
	b.timeouts.stop(p)
	b.leaveCrowd(p)
	if len(b.peers) > maxIdlePeers {
		b.numberFloor = max(b.numberFloor, p.number)
		delete(b.peers, p.name)
	}
	p.streams, p.tries, p.stalled, p.full, p.probedAt = nil, 0, false, false, 0
	p.window, p.unspent, p.unmarked, p.clearFor = min(p.window, firstWindow), 0, 0, 0
	p.queuedUntil, p.floodedUntil, p.stranded = 0, 0, backlog{}
}

// dispatch has the next Advance send what the peer's window allows.
func (b *Box) dispatch(p *peer) {
	if !p.dispatched {
		p.dispatched, b.dispatched = true, append(b.dispatched, p)
	}
}

func (b *Box) locate(now time.Duration, p *peer) bool {
	if p.name == b.name {
		p.era, p.located = b.plain, true
		return true
	}
	var recorded uint64
	recorded, p.located = b.office.Locate(now, p.name)
	if e := era(recorded); p.located && e != 0 && e != p.recordEra {
		if p.era == 0 || p.recordEra != 0 {
			p.era = e
		}
		p.recordEra = e
	}
	return p.located
}

// heardFrom notes a sign of life that is not a receipt, so that a reply needs no look-up.
func (b *Box) heardFrom(now time.Duration, name identity.Name, e era) {
	if p := b.peers[name]; p != nil {
		if p.era = cmp.Or(e, p.era); !p.full && (p.stalled || !p.located) {
			b.wake(now, p)
		}
		return
	}
	if b.hints == nil || len(b.hints) >= maxHints {
		b.hints = map[identity.Name]era{}
	}
	b.hints[name] = e
}

// wake sends again at once, if the peer is waiting for a way or has been silent.
func (b *Box) wake(now time.Duration, p *peer) {
	if !p.armed() || p.located && (p.tries == 0 || p.full || now < p.wokenAt+wakeInterval) {
		return
	}
	if p.located {
		p.wokenAt = now
	} else {
		p.tries = min(p.tries, 1)
	}
	p.stalled, p.probedAt = false, 0
	p.rewind()
	b.timeouts.stop(p)
	b.dispatch(p)
}

// rewind forgets what is on its way, so that it is sent again.
func (p *peer) rewind() {
	for _, s := range p.streams {
		for _, l := range s.letters {
			if l.pursued() && l.sent == 0 && !l.landed() {
				break
			}
			l.sent = 0
		}
	}
}

// timeout is how long to wait for the next receipt.
func (p *peer) timeout() time.Duration {
	wait := firstTimeout
	if p.rtt != 0 {
		wait = min(max(p.rtt+4*p.deviation, minTimeout), maxTimeout)
	}
	switch {
	case p.tries >= slowProbeAfter:
		return slowProbe
	case p.tries > dataResends:
		return probeInterval
	case p.tries > 1:
		return min(wait<<(p.tries-1), max(wait, probeInterval))
	}
	return wait
}

// expect starts the wait for a receipt.
func (b *Box) expect(now time.Duration, p *peer) {
	p.waitingSince = now
	if p.tries > dataResends {
		b.timeouts.set(p, now+p.timeout())
	} else {
		b.timeouts.set(p, now+min(p.timeout(), probeInterval))
	}
}

func (b *Box) onTimeout(now time.Duration, p *peer) {
	if p.waitingSince == 0 { // nothing has been sent yet
		b.dispatch(p)
		return
	}
	if b.awaitVerdicts(now, p) {
		return
	}
	if p.heldUp = b.office.Queued(p.name) > 0; p.heldUp {
		b.expect(now, p) // the last copy has not even left
		return
	}
	if b.onlyQueued(now, p) {
		b.timeouts.set(p, now+minTimeout)
		return
	}
	if at, head := p.waitingSince+p.timeout(), p.head(); now < at && head != nil {
		// The path seems very slow. A probe shows whether it still is, and a look-up whether the address is stale.
		if p.located && !p.heard {
			b.office.Unanswered(now, p.name)
		}
		b.sendProbe(now, head)
		b.timeouts.set(p, min(at, now+probeInterval))
		return
	}
	if p.located && !p.heard {
		b.office.Unanswered(now, p.name)
	}
	if p.tries++; p.tries == 1 && p.located && p.window > firstWindow {
		p.threshold = p.window / 2
	}
	if p.located && p.flowedAt != 0 { // else no piece was lost
		p.window = min(p.window, max(resendWindow, p.leastWindow()))
	}
	p.unspent, p.clearFor = 0, 0
	p.noteStranded(now)
	b.endTurn(now, p)
	p.heard, p.probedAt = false, 0
	p.stalled = p.full || p.located && p.tries > dataResends
	p.rewind()
	b.dispatch(p)
}

// measure takes a round trip. A relay that was paused releases very old datagrams, so the estimate rises by steps,
// and falls at once when it proves far too high.
func (p *peer) measure(rtt time.Duration) {
	if p.leastRTT == 0 || rtt < p.leastRTT {
		p.leastRTT = max(rtt, stampStep)
		p.window = max(p.window, p.leastWindow()) // a notice may have cut it before the path's length was known
	}
	step := min(2*p.rtt+2*time.Second, maxTimeout)
	if rtt = min(max(rtt, stampStep), step); rtt == step || p.rtt == 0 || p.rtt+4*p.deviation > max(8*rtt, 2*time.Second) {
		p.rtt, p.deviation = rtt, rtt/2
		return
	}
	p.deviation += ((p.rtt - rtt).Abs() - p.deviation) / 4
	p.rtt += (rtt - p.rtt) / 8
}

func (p *peer) congested(now time.Duration) bool { return p.congestedWithin(now, congestionSpan) }

func (p *peer) congestedWithin(now, span time.Duration) bool {
	return p.congestedAt != 0 && now < p.congestedAt+span+p.rtt
}

// limitedWithin is like congestedWithin, and counts the destination's keepers too.
func (p *peer) limitedWithin(now, span time.Duration) bool {
	return p.congestedWithin(now, span) || p.throttledAt != 0 && now < p.throttledAt+span+p.rtt
}

// room is how many pieces may be on their way now.
func (p *peer) room(now time.Duration) int {
	if p.urgent > 0 {
		return p.capacity(now)
	}
	return int(math.Ceil(float64(max(1, p.capacity(now)-p.unspent)) * p.throttle()))
}

// capacity is how many pieces the path may hold. A long path that answers and is not congested gets a trickle at
// least, because its window would take minutes to grow.
func (p *peer) capacity(now time.Duration) int {
	if p.urgent > 0 && p.markedInARow == 0 && p.tries == 0 { // the window is that of another lane
		return max(int(p.window), urgentWindow)
	}
	if p.tries > 0 || p.congested(now) {
		return int(p.window)
	}
	return max(int(p.window), int(p.rtt/trickle))
}

// leastWindow is one piece, unless the path is so long that one piece in a round trip would be next to nothing.
func (p *peer) leastWindow() float64 { return min(firstWindow, max(1, float64(p.leastRTT/trickle/2))) }

// steer takes word of pieces that have arrived. A mark shrinks the window once a round trip: by half if all pieces
// are marked, and by little if few are, since pieces take many ways and one of them often has a queue. The longer
// there is none, the faster the window grows, and by as much in a second on a long path as on a short one.
func (p *peer) steer(now time.Duration, pieces int, congested bool) {
	if p.drain.add(now, pieces); pieces > 0 {
		p.pace = p.drain.pace()
	}
	if p.unspent += pieces; float64(p.unspent*burstsPerWindow) >= p.window {
		p.unspent = 0
	}
	rounds := min(1, float64(pieces)/p.window)
	weight := max(rounds, 1/p.window) / markMemory
	if p.unmarked -= p.unmarked * weight; !congested {
		p.unmarked += weight
	}
	throttled := p.pauseAfter(now, pieces) || p.throttle() < 1
	if throttled {
		p.throttledAt = now
	}
	if p.clearFor += time.Duration(rounds * float64(p.rtt)); congested || throttled {
		p.clearFor = 0
	}
	switch marked := 1 - p.unmarked; {
	case congested && (p.congestedAt == 0 || now >= p.congestedAt+p.rtt):
		if p.window < p.threshold { // it has doubled since the marked piece left
			marked = 1
		}
		p.window = max(p.leastWindow(), p.window*(1-max(leastCut, marked*marked/2)))
		p.threshold, p.congestedAt = max(p.window, min(2*firstWindow, float64(p.leastRTT/trickle))), now
	case congested, throttled:
	case p.window < p.threshold:
		p.window = min(p.window+float64(pieces), p.threshold)
	default:
		step := max(1, min(float64(p.clearFor)/float64(growthStep), p.window/4))
		p.window = min(p.window+step*rounds, maxWindow)
	}
}

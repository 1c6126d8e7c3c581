package link

import (
	"math"
	"time"
)

// Some providers drop what exceeds a rate, and queue nothing, so no delay warns of it. A busy link that keeps losing
// more than usual therefore slows to the rate that was delivered. If that stops the loss, it stays near that rate and
// keeps trying for more. If not, the loss is the wire's own: it becomes the usual one, and the link speeds up again.
const (
	// A round is lossy if it loses this share more than usual, and chanceLosses packets beyond that.
	excessLoss   = 0.15
	chanceLosses = 3
	// A lossy round ends once this many packets have arrived, which gives a rate. Another needs cleanRound.
	lossyRound = 6
	cleanRound = 24
	// A trial needs more, or one in a hundred would pass by chance at a loss of 0.3.
	trialRound   = 2 * cleanRound
	longestTrial = 3 * time.Second
	// A ruined link that usually loses this much tries no limit. No round could show it to be a wrong one.
	mostUsualLoss = 0.5
	// A limit grows by this share after a clean round, and by twice as much after each further one.
	firstGrowth, fastestGrowth = 1.0 / 32, 0.5
	// The usual loss is forgotten by halves, so that it is tested again.
	usualHalfLife = time.Minute
)

// A policer is what a link has found of such a provider. It outlives sessions.
type policer struct {
	kbitPerS  int           // the limit, or 0 for none
	free      time.Duration // when it allows the next packet
	usualLoss float64
	usualAt   time.Duration
	growth    float64

	round        round
	warned       bool          // the last round was lossy. An outage, or a burst that was let through, may be in it.
	trial        bool          // the limit has just been lowered, from before
	suspectUntil time.Duration // a limit has stopped the loss once
	before       int
}

// A round is a run of packets that were sent under one limit, while the link had enough to send.
type round struct {
	after         uint32        // the last packet before them
	beganAt       time.Duration // or 0, until its first is sent
	arrived, lost int
	answered      int64 // the session's count then
}

// count takes the fate of a parcel's flight. One that was only overtaken is counted lost, and then as arrived.
func (p *policer) count(f *flight, arrived bool) {
	r := &p.round
	if f.number <= r.after {
		return
	}
	if f.counted {
		r.lost--
	}
	if f.counted = true; arrived {
		r.arrived++
	} else {
		r.lost++
	}
}

// review ends the round if it has shown enough.
func (l *Link) review(now time.Duration) {
	p, r := &l.pacer.policer, l.pacer.policer.round
	if r.beganAt == 0 || r.arrived < lossyRound && p.kbitPerS == 0 {
		return
	}
	usual := p.usualLoss * math.Exp2(-float64(now-p.usualAt)/float64(usualHalfLife))
	total, took, roundTrip := float64(r.arrived+r.lost), now-r.beganAt, max(l.meter.base(), l.meter.clear)
	loss := float64(r.lost) / max(1, total)
	lossy := (usual < mostUsualLoss || !l.Ruined()) && float64(r.lost) >= (usual+excessLoss*(1-usual))*total+chanceLosses+math.Sqrt(total*usual*(1-usual))
	failed := p.trial && (float64(r.lost) > (usual+excessLoss/3)*total+chanceLosses && total >= cleanRound/2 ||
		took > longestTrial && loss > usual+excessLoss || l.session.misses > 2*chanceLosses)
	var enough bool // a low limit, which may be a wrong one, must not need long to be raised
	switch {
	case p.trial:
		enough = r.arrived >= trialRound || r.arrived > 0 && took > longestTrial
	case lossy:
		enough = r.arrived >= lossyRound
	default:
		enough = r.arrived >= cleanRound || r.lost == 0 && r.arrived > 1 && took > longestTrial/4
	}
	if !failed && (!enough || took <= 2*roundTrip) {
		return
	}
	delivered := float64(l.session.answered-r.answered) / 125 / max(took, time.Millisecond).Seconds()
	tried := p.trial
	if tried {
		p.usualLoss, p.usualAt = min(loss, ruinedLoss), now
	}
	switch p.trial = !failed && lossy && p.warned; {
	case failed:
		p.kbitPerS = p.before
	case p.trial:
		p.before, p.kbitPerS, p.growth = p.kbitPerS, int(min(max(LeastCap, delivered*7/8), 1e9)), firstGrowth
	case tried && p.before == 0 && now > p.suspectUntil: // the loss may have ended by chance, so see whether it comes back
		p.kbitPerS, p.suspectUntil, lossy = 0, now+usualHalfLife, true
	case lossy:
	case p.kbitPerS == 0:
	case p.growth == fastestGrowth && float64(p.kbitPerS) > 16*delivered: // something else sets the rate
		p.kbitPerS = 0
	default:
		p.kbitPerS, p.growth = p.kbitPerS+1+int(p.growth*float64(p.kbitPerS)), min(2*p.growth, fastestGrowth)
	}
	p.warned, p.round = lossy && !failed, round{after: l.session.sent, beganAt: now, answered: l.session.answered}
}

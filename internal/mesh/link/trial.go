package link

import (
	"maps"
	"slices"
	"time"
)

// A bad link that misses its answers sounds all of the friend's addresses, its own among them, and moves to one that
// gives clearly more echoes. Only an echo shows that a way works in both directions, and a sounding draws the friend nowhere.
const (
	tryGap = 250 * time.Millisecond
	// An address's score is its echoes, each of which fades by this much with every later sounding.
	echoFading = 15.0 / 16
	// A rival needs this many times the score, and more than one echo besides.
	clearlyMore = 1.25
	// Echoes count for the latest so many soundings.
	soundingsKept = 64
)

// A trial lasts no longer than its session.
type trial struct {
	ways map[Endpoint]way
	sent map[uint32]Endpoint // by number
}

// newTrial takes the echoes that the address in use has just given.
func newTrial(used Endpoint, echoes int) trial {
	return trial{map[Endpoint]way{used: {score: float64(echoes)}}, map[uint32]Endpoint{}}
}

type way struct {
	score  float64
	nextAt time.Duration
}

// tryOtherAddresses leaves radios alone while the link is in the circuit on a wire.
func (l *Link) tryOtherAddresses(now time.Duration) {
	s := l.session
	if s.misses == 0 || l.delay == 0 || l.state.InCircuit() && !l.meter.lossy() && l.meter.grade == fair {
		return
	}
	t, all := &s.trial, slices.DeleteFunc(l.addresses(), func(a Endpoint) bool { return isRadio(a) && a != l.address && l.state.InCircuit() })
	if len(all) < 2 {
		return
	}
	if t.ways == nil {
		*t = newTrial(l.address, 0)
	}
	maps.DeleteFunc(t.ways, func(a Endpoint, _ way) bool { return !slices.Contains(all, a) })
	for _, to := range all {
		if w := t.ways[to]; now >= w.nextAt {
			s.race.sent += 2
			t.ways[to] = way{w.score * echoFading, now + max(tryGap, l.likely(mtu), dialExchanges*l.timing(to).exchange())}
			maps.DeleteFunc(t.sent, func(number uint32, _ Endpoint) bool { return s.race.sent-number >= 2*soundingsKept })
			t.sent[s.race.sent] = to
			l.sendSounding(now, to, s.race.sent)
		}
	}
}

// hearTrialEcho takes the echo of the sounding with that number.
func (l *Link) hearTrialEcho(now time.Duration, number uint32) {
	t := &l.session.trial
	to := t.sent[number]
	delete(t.sent, number)
	w := t.ways[to]
	w.score++
	if t.ways[to] = w; w.score > clearlyMore*t.ways[l.address].score+1 {
		l.move(now, to, max(sessionPatience, 2*l.meter.timeout()))
	}
}

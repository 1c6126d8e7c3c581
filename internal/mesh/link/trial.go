package link

import (
	"maps"
	"slices"
	"time"
)

// A bad link that misses its answers sounds all of the friend's addresses, its own among them, and moves to one that
// gives clearly more echoes. Only an echo shows that a way works in both directions, and a sounding draws the friend nowhere.
// If the address in use is cut, one echo is enough.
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
	sent map[uint32]sounding // by number
	// The silence leads to no dial before this, since a new session would send whole tables over a spare that may be slow.
	dialAt time.Duration
	// The session's patience counts from the first sounding of a silence, and from each that shows that the friend still has it.
	hopeAt time.Duration
}

type sounding struct {
	to Endpoint
	at time.Duration
}

// newTrial takes what is known of the address in use.
func newTrial(used Endpoint, known way) trial {
	return trial{ways: map[Endpoint]way{used: known}, sent: map[uint32]sounding{}}
}

type way struct {
	score             float64
	nextAt            time.Duration
	echoAt, roundTrip time.Duration // of its latest echo
}

func (l *Link) bad() bool { return !l.state.InCircuit() || l.meter.lossy() || l.meter.grade != fair }

// tryOtherAddresses begins before a silent link is given up, since a spare may be far. It leaves radios alone until then.
func (l *Link) tryOtherAddresses(now time.Duration) {
	s := l.session
	if s.misses == 0 || l.delay == 0 || !l.bad() && (l.state != Doubtful || now-s.silentSince < leastSilence) {
		return
	}
	t, all := &s.trial, slices.DeleteFunc(l.addresses(), func(a Endpoint) bool { return isRadio(a) && a != l.address && l.state.InCircuit() })
	if len(all) < 2 {
		return
	}
	if t.ways == nil {
		*t = newTrial(l.address, way{})
	}
	maps.DeleteFunc(t.ways, func(a Endpoint, _ way) bool { return !slices.Contains(all, a) })
	first := t.dialAt <= s.silentSince && l.bad()
	for _, to := range all {
		if first {
			t.hopeAt, t.dialAt = now, max(t.dialAt, now+l.meter.timeout(), now+l.timing(to).frameTime())
		}
		if w := t.ways[to]; now >= w.nextAt && l.maySound(now, to) {
			s.race.sent += 2
			w.score, w.nextAt = w.score*echoFading, now+max(tryGap, l.likely(mtu), dialExchanges*l.timing(to).exchange())
			t.ways[to] = w
			maps.DeleteFunc(t.sent, func(number uint32, _ sounding) bool { return s.race.sent-number >= 2*soundingsKept })
			t.sent[s.race.sent] = sounding{to, now}
			l.sendSounding(now, to, s.race.sent)
		}
	}
}

// hearTrialEcho takes the echo of the sounding with that number.
func (l *Link) hearTrialEcho(now time.Duration, number uint32) {
	t := &l.session.trial
	to, sentAt := t.sent[number].to, t.sent[number].at
	delete(t.sent, number)
	w := t.ways[to]
	w.score, w.echoAt, w.roundTrip = w.score+1, now, now-sentAt
	if t.ways[to] = w; l.bad() && w.score > clearlyMore*t.ways[l.address].score+1 || to != l.address && l.wayIsCut(now) {
		if w.roundTrip > farLonger(l.meter.base()) {
			l.meter.beginAnew(now, w.roundTrip)
		}
		l.move(now, to, max(sessionPatience, 2*l.meter.timeout()))
		t.dialAt, l.handshake = l.session.race.leftUntil, handshake{openedAt: l.handshake.openedAt}
	}
}

// wayIsCut reports whether the address in use has given neither an answer nor an echo, in more time than it needs for one.
func (l *Link) wayIsCut(now time.Duration) bool {
	since, used := l.session.silentSince, l.session.trial.ways[l.address]
	return l.silent(now) && used.echoAt <= since && now-since > 2*used.roundTrip
}

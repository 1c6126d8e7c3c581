package link

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// An airClock has the timers of a medium. One starts when its frame has left, and all but stands still during every frame,
// since no answer can come then. So a busy channel causes no resends.
type airClock struct {
	keyUp    time.Duration // measured, beyond the Transport's; or unknownKeyUp
	lateness Fading        // of answers, in time for which timers ran

	stood         time.Duration // for how long timers have stood still in all
	answeredStood time.Duration // that count, when the latest frame was sent that has been answered

	busySince time.Duration // the end of the last long silence
	spell     Fading        // for how long the channel has lately had none
}

const (
	// usualKeyUp is the default of KISS. Timers allow for some of it until a frame has been answered.
	usualKeyUp   = 500 * time.Millisecond
	assumedKeyUp = usualKeyUp / 2
	longestKeyUp = 2 * usualKeyUp
	unknownKeyUp = wire.Never

	longestAckWait = 2500 * time.Millisecond

	// patientRounds is about the longest that a frame and its answer wait for a busy channel.
	patientRounds = 4
	usualHops     = 3 // on one channel
	lullTimeouts  = 4 // so that links have repeated what was lost
)

// air is how long a packet holds the channel. A modem may take far longer to key up than for the bytes, and its owner seldom says so.
func (m *medium) air(bytes int) time.Duration {
	if m.keyUp == unknownKeyUp {
		return m.OnAir(bytes)
	}
	return m.OnAir(bytes) + m.keyUp
}

// timing is the transport as timers should take it.
func (m *medium) timing() Transport {
	t := m.Transport
	if m.keyUp != unknownKeyUp {
		t.KeyUp += m.keyUp
	} else if t.KeyUp == 0 {
		t.KeyUp = max(0, assumedKeyUp-t.exchange()/2)
	}
	return t
}

func (l *Link) timing(to Endpoint) Transport {
	if m := l.set.mediumOf(to); m != nil {
		return m.timing()
	}
	return to.Transport()
}

// round is the time in which every node could send a full frame.
func (m *medium) round() time.Duration { return time.Duration(m.stations()) * m.timing().OnAir(m.MTU) }

func (m *medium) patience() time.Duration { return patientRounds * m.round() }

// silence is how long nothing may be heard in the middle of an exchange. A frame is heard only when it ends.
func (m *medium) silence() time.Duration { return m.timing().OnAir(m.MTU) + 2*m.timing().exchange() }

// ackWait is how long an answer waits for a reply to ride on.
func (m *medium) ackWait() time.Duration { return min(longestAckWait, m.timing().frameTime()) }

// timeout is how long a frame that has left waits for its answer, while timers run.
func (m *medium) timeout(now time.Duration) time.Duration {
	timeout := max(m.silence()+m.ackWait(), m.lateness.Left(max(now, m.lateness.At), crowdHalfLife)*5/4)
	return timeout + timeout*time.Duration(min(m.misses, 8))/8
}

// standStill slows the timers of all links for the time of a frame. They do not quite stop, or a channel that is never
// silent would hide a loss.
func (s *Set) standStill(m *medium, air time.Duration) {
	stood := air * 3 / 4
	m.stood += stood
	for l := range s.All() {
		if l.medium() == m {
			for i := range l.session.flights {
				l.session.flights[i].deadline += stood
			}
		}
	}
}

// timeAnswer takes the frame that first names a flight. The quickest round trip shows the key-up. A packet has bare bytes besides its parcel.
func (m *medium) timeAnswer(now, arrived time.Duration, f *flight, in *frame, bare int) {
	bytes := m.OnAir(bare+f.size) + m.OnAir(bare+len(in.parcel))
	keyUp := min((arrived-f.sentAt-in.ack.held-bytes)/2, longestKeyUp)
	if f.stood > 0 { // else it went by a wire
		m.keyUp = min(m.keyUp, max(0, keyUp))
	}
	if f.urgency != ackLater && in.ack.first {
		m.lateness.raise(now, min(arrived-f.sentAt-(m.stood-f.stood), 2*m.timeout(now)), crowdHalfLife)
	}
}

// noteSound takes the start of any frame.
func (m *medium) noteSound(began time.Duration) {
	if m.noteLull(began); began > m.quietSince()+m.longestPause(began) {
		m.busySince = began
	}
}

// heardWhenBusy is true of a channel on which a node that has a packet soon sends it. With a limit on airtime, it may have to save up first.
func (m *medium) heardWhenBusy() bool { return m.runsTrains() && m.Airtime == 0 }

// longestPause is the longest silence within a spell. On a channel, all who wait have had their turns by then.
func (m *medium) longestPause(now time.Duration) time.Duration {
	if m.heardWhenBusy() {
		return time.Duration(1+len(m.lineup.waiting)) * m.silence()
	}
	return 2 * m.timeout(now)
}

// lullAt is when a silence will have shown that no packet is on its way, however long the last spell was. It is Never if timers
// would gain little by that.
func (m *medium) lullAt() time.Duration {
	if !m.heardWhenBusy() {
		return wire.Never
	}
	if lull := lullTimeouts * (m.silence() + m.ackWait()); m.spell.Length >= lull {
		return m.quietSince() + lull
	}
	return wire.Never
}

// noteLull forgets the last spell, if that time has come.
func (m *medium) noteLull(now time.Duration) {
	if now >= m.lullAt() {
		m.spell = Fading{}
	}
}

// noteSpell takes the end of another node's. A node's own tries at a dead link make no spell.
//
// A packet waits behind the node's other links, or a few hops. It does not go by the census here: a leaf takes all of its
// mast's sessions for nodes, and its timers would then sleep for ten minutes beside a silent channel.
func (m *medium) noteSpell(now time.Duration) {
	queues := min(m.stations()-1, max(m.links, usualHops))
	m.spell.raise(now, min(now-m.busySince, time.Duration(queues)*m.patience()), m.patience())
}

// wait is how long a packet and its reply may lately have waited for the channel. None waits longer than a spell lasts.
func (m *medium) wait(now time.Duration) time.Duration {
	if now >= m.lullAt() {
		return 2 * m.timing().KeyUp
	}
	return m.spell.Left(max(now, m.spell.At), m.patience()) + 2*m.timing().KeyUp
}

// MediumWait is how long a packet and its reply may lately have waited for the link's medium or its airtime, or 0 if it has none.
// Timers above the link add it, since a repeat would only join the same queue.
func (l *Link) MediumWait(now time.Duration) time.Duration {
	m := l.queue()
	if m == nil {
		return 0
	}
	if m.Airtime == 0 {
		return m.wait(now)
	}
	// When either end runs short, each of its packets waits for others that are being saved up for.
	need := m.reserve() + m.OnAir(m.MTU)
	friends := min(4*m.saving(l.turns.friendOwes.Owed(now), need), longestGuess)
	return m.wait(now) + max(4*l.set.airWait(m.endpoint, need), friends)
}

// MediumWait is the least of its links'.
func (s *Set) MediumWait(now time.Duration) time.Duration {
	return s.leastOnAir(func(l *Link, _ *medium) time.Duration { return l.MediumWait(now) })
}

// MediumPatience is how long a few exchanges with friends may take because of media, even idle ones.
func (s *Set) MediumPatience() time.Duration {
	return s.leastOnAir(func(_ *Link, m *medium) time.Duration { return m.patience() })
}

// leastOnAir goes over the links in the circuit, or over all if there are none. It is 0 if one of those has no medium.
func (s *Set) leastOnAir(of func(*Link, *medium) time.Duration) time.Duration {
	if !s.HasMedia() {
		return 0
	}
	least, isolated := wire.Never, s.isolated()
	for l := range s.All() {
		if isolated || l.state.InCircuit() {
			m := l.queue()
			if m == nil {
				return 0
			}
			least = min(least, of(l, m))
		}
	}
	if least == wire.Never {
		return 0
	}
	return least
}

// isolated reports whether no link is in the circuit.
func (s *Set) isolated() bool {
	for l := range s.All() {
		if l.state.InCircuit() {
			return false
		}
	}
	return true
}

package link

import (
	"slices"
	"time"
)

// A new link costs a channel some kilobytes, so handshakes go one at a time. A link that mail waits for is dialled first.
// Any other waits until the channel has been silent for a time that is drawn at random, so that of all nodes one goes first.
type dialTurns struct {
	dialAt    time.Duration // no link dials before this
	dialledAt time.Duration // when one last did, or the node began to listen; 0 before that
	tried     bool          // one has dialled
	draw      float64       // the part of the longest wait that the next dial has, or 0
}

// So many dials go first for each time that a link is wanted. A friend that has missed so many is most likely off.
const wantedDials = 8

// Want says that mail waits for the friend. That matters to a link on a radio that has no session.
func (l *Link) Want() {
	if l.radio != nil && l.session == nil {
		l.turns.wantedDials = wantedDials
		l.wake()
	}
}

// firstDials are enough to reach most friends that are on, even if the channel loses some frames.
const firstDials = 3

// rollExchanges is the time for a dial and its answer, and for each modem to key up.
const rollExchanges = 3

// Untried reports whether the link is down, and shares a radio channel on which its first dials have yet to get their turns.
func (l *Link) Untried() bool {
	if l.radio == nil || l.state.InCircuit() || l.turns.dials >= firstDials {
		return false
	}
	return l.set.mediumOf(l.radio).links > 1
}

// callsRoll reports whether the node's first dials have the channel to themselves. Each then waits only for the answer to the last.
func (s *Set) callsRoll(m *medium) bool {
	if m.dialsIntoSilence() && s.isolated() {
		for l := range s.All() {
			if l.radio == m.endpoint && l.Untried() {
				return true
			}
		}
	}
	return false
}

// dialsIntoSilence reports whether no station has been heard since well before the last dial.
func (m *medium) dialsIntoSilence() bool {
	return m.stationAt == 0 || m.dialledAt > m.stationAt+m.silence()+m.ackWait()
}

// wanted reports whether somebody waits for the link's next dial.
func (l *Link) wanted() bool {
	return l.turns.wantedDials > 0 || l.session != nil && (len(l.session.unacked) > 0 || l.pressing())
}

// goesFirst is true of a wanted link, unless its friend seems to be off and others have yet to be tried.
func (l *Link) goesFirst() bool {
	if l.handshake.dials >= wantedDials || l.turns.dials >= firstDials && l.radio != nil && l.set.callsRoll(l.set.mediumOf(l.radio)) {
		for other := range l.set.All() {
			if other.radio == l.radio && other.Untried() {
				return false
			}
		}
	}
	return l.wanted()
}

// onlyByRadio reports whether the friend has no other kind of address.
func (l *Link) onlyByRadio() bool {
	return isRadio(l.Address()) && !slices.ContainsFunc(l.addresses(), func(e Endpoint) bool { return !isRadio(e) })
}

// mayDial counts a dial on a radio channel, or says when to ask again. The friend's other addresses keep their pace.
func (l *Link) mayDial(now time.Duration, to Endpoint) (again time.Duration, may bool) {
	m := l.set.mediumOf(to)
	if m == nil {
		return now, true
	}
	if m.dialledAt == 0 {
		l.set.countLinks()
		m.dialledAt = now + 1
	}
	if at := l.dialTurn(now, m); now < at {
		return at, false
	}
	if !l.affordsDial(now, to, now-l.turns.dialledAt) {
		return now + steadyRedial, false
	}
	l.turns.dials, l.turns.wantedDials = l.turns.dials+1, max(0, l.turns.wantedDials-1)
	l.turns.dialledAt, m.dialledAt, m.draw = now+1, now+1, 0
	l.spaceTries(now, m, l.handshake.dials >= wantedDials || l.handshake.dials >= eagerDials && !l.wanted())
	return now, true
}

// spaceTries follows a dial or a sounding. Tries that seem to be in vain cost the channel as much, however many nodes make them.
func (l *Link) spaceTries(now time.Duration, m *medium, inVain bool) {
	gap := dialExchanges * m.timing().exchange()
	if m.tried = true; l.set.callsRoll(m) {
		gap = rollExchanges * m.timing().exchange()
	} else if inVain {
		gap *= time.Duration(m.stations() - 1)
	}
	m.dialAt = now + gap + l.set.jitter(gap/4+1)
}

// maySound counts a sounding on a radio channel, unless the last try of any link there was too recent.
func (l *Link) maySound(now time.Duration, to Endpoint) bool {
	m := l.set.mediumOf(to)
	if m == nil || m.links <= 1 {
		return true
	}
	if now < max(m.dialAt, m.opensAt()) {
		return false
	}
	l.spaceTries(now, m, !l.wanted())
	return true
}

// dialTurn is when a link may dial on a medium, as far as can be told now.
func (l *Link) dialTurn(now time.Duration, m *medium) time.Duration {
	if h := &l.handshake; h.dials == 0 && h.knocked != nil {
		if l.turns.dialledAt == 0 {
			return m.opensAt()
		}
		return max(m.opensAt(), l.turns.dialledAt+m.timeout(now)) // the knock may have crossed that dial
	}
	at := max(m.dialAt, m.opensAt())
	if l.goesFirst() {
		return at
	}
	if m.draw == 0 {
		m.draw = 1 - l.set.random.Float64()
	}
	wait := time.Duration(m.draw * float64(2*time.Duration(m.stations()-1)*m.timing().exchange()))
	if m.stations() == 2 {
		if !l.leads() && l.turns.dialledAt == 0 { // or a knock would collide with the dial of a friend that starts with it
			at = max(at, m.dialledAt+2*m.timing().exchange()+wait)
		}
		return at
	}
	if !l.leads() {
		wait += wait / 2
	}
	latest := m.dialledAt + m.patience() // however busy the channel is
	if !l.set.isolated() {
		latest += 3 * m.patience()
	}
	calm := max(m.quietSince(), m.dialledAt) + m.timeout(now)
	if !m.tried || !l.set.callsRoll(m) {
		at = max(at, min(calm, latest)+wait)
	}
	for other := range l.set.All() {
		if other != l && other.session == nil && other.radio == m.endpoint && other.handshake.redialAt <= now+time.Second && other.dialsBefore(l) {
			return max(at, now+m.timing().exchange())
		}
	}
	return at
}

// dialsBefore takes the link that has waited longest, and first one that needs no knock.
func (l *Link) dialsBefore(other *Link) bool {
	return l.goesFirst() || l.turns.dialledAt < other.turns.dialledAt || l.turns.dialledAt == other.turns.dialledAt && l.leads() && !other.leads()
}

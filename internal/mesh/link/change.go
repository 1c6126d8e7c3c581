package link

import "time"

// A wire can become far slower or longer at a stroke. The base follows that only after a period, or minutes if there is a
// queue. Until then every timer would run out early, and the resends would make that queue. So a link that is sure of such
// a change measures its wire anew. Its length still waits for a period.

// leastChange is more than busy processors usually hide in a round trip.
const leastChange = 100 * time.Millisecond

func farLonger(rtt time.Duration) time.Duration { return 4*rtt + leastChange }

// A surprise is the first of a row of answers that came far too late.
type surprise struct{ rtt, at time.Duration }

// outlasts reports whether a later answer rules out a pause, since the packets that one has held up are answered together.
func (s surprise) outlasts(now, rtt time.Duration) bool {
	sentLater := now - rtt - (s.at - s.rtt)
	return sentLater >= 0 && now-s.at > max(sentLater/2, leastChange)
}

// reviewWire takes a round trip before the meter does.
func (l *Link) reviewWire(now time.Duration, f *flight, rtt time.Duration) {
	m, unexplained := &l.meter, rtt-l.unrated(2*mtu)
	switch first := m.surprise; {
	case m.smooth == 0 || unexplained <= farLonger(m.base()) || l.set.mostLate():
		m.surprise = surprise{}
	case first.at == 0:
		if f.missed && unexplained > 2*m.timeout() {
			m.surprise = surprise{rtt, now}
		}
	case first.outlasts(now, rtt):
		m.beginAnew(now, min(first.rtt, rtt))
		l.pacer.kbitPerS, l.slowness, l.session.pingOwed = 0, slowness{}, true
	}
}

// noteWay takes an address that the friend has been heard from, or that the link is about to use.
func (l *Link) noteWay(now time.Duration, way Endpoint) {
	if way != l.address {
		l.meter.otherWayAt = now
	}
}

// reviewWay takes a round trip before the meter does. While the ends move, a packet can go by one way and its answer by the other,
// and a base that is too short makes the new way seem slow and full. So the first round trip that is all its own counts.
func (l *Link) reviewWay(now time.Duration, f *flight, rtt time.Duration) {
	m := &l.meter
	if m.otherWayAt == 0 || f.givenAt < m.otherWayAt {
		return
	}
	if m.otherWayAt = 0; m.smooth != 0 && rtt > m.base()+m.base()/4+leastChange {
		m.beginAnew(now, rtt)
		l.slowness, l.session.pingOwed = slowness{}, true
	}
}

func (m *meter) beginAnew(now, rtt time.Duration) {
	m.begin(now, rtt)
	m.surprise, m.periodSamples, m.agreeing, m.confirmations, m.fellAt, m.risesAt = surprise{}, 0, 0, 0, now, now+basePeriod
}

// relearn forgets what was measured of the wire, if a session's first round trip shows it to be quite another.
func (l *Link) relearn(rtt time.Duration) {
	if !l.session.timed && l.meter.smooth != 0 && rtt > 2*l.meter.timeout()+leastOverdue {
		l.meter, l.slowness, l.delay, l.session.samples = meter{grade: l.meter.grade}, slowness{}, 0, 0
	}
}

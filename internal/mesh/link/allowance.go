package link

import (
	"math"
	"slices"
	"time"
)

// A radio may be allowed only a share of each hour, for all of its links together. The host keeps that account, and drops
// what would overdraw it. Links ask first, since a drop looks like loss, and tries would then take all airtime as it came back.
// Each kind of packet leaves some in hand for those that matter more:
//
//   - Pings and answers of a link that is up may use the last of it. So a link outlasts a wait.
//   - Other tries within a session leave half of the reserve, and parcels wait for all of it, unless they go with an answer.
//   - A handshake waits until the session could be paid for too.
//   - Dials that go unanswered keep their pace only while the allowance is nearly whole. After that they share three
//     quarters of what comes back, or far less if a working link runs short.
const (
	// RadioQueue is the most airtime that a host lets wait in a radio. It can move a packet into the next hour.
	RadioQueue = 20 * time.Second
	// AllowanceSpan is how long a used-up allowance takes to be whole. That is a quarter of an hour's limit, and half of the limit
	// comes evenly. The last quarter is kept back: an image of the machine that is put back renews an allowance, and nothing can tell.
	AllowanceSpan = (time.Hour + RadioQueue) / 2

	// longestGuess bounds what timers allow for a friend's saving, since it may have no limit at all.
	longestGuess = 10 * time.Second

	reserveExchanges = 4
	sessionExchanges = 12
	nearlyWhole      = AllowanceSpan / 4
	// So many dials in a row need not wait for it to be nearly whole.
	eagerDials = 4
)

// An Allowance is a radio's account, kept as the time at which it will be whole again.
type Allowance time.Duration

// Owed is how long that is from now.
func (a Allowance) Owed(now time.Duration) time.Duration { return max(0, time.Duration(a)-now) }

// Take counts a packet, unless it must be dropped.
func (a *Allowance) Take(now time.Duration, t Transport, bytes int) bool {
	if t.Airtime == 0 {
		return true
	}
	owed := a.Owed(now) + t.earning(t.OnAir(bytes))
	if owed <= AllowanceSpan {
		*a = Allowance(now + owed)
	}
	return owed <= AllowanceSpan
}

// OnAir is how long a packet takes on a radio channel.
func (t Transport) OnAir(bytes int) time.Duration {
	return t.KeyUp + time.Duration(bytes+t.Overhead)*8*time.Second/time.Duration(t.BitPerS)
}

// burst is the airtime of a whole allowance.
func (t Transport) burst() time.Duration { return time.Hour / 400 * time.Duration(t.Airtime) }

// earning is how long so much airtime takes to come back.
func (t Transport) earning(air time.Duration) time.Duration {
	return time.Duration(float64(air) * float64(AllowanceSpan) / float64(t.burst()))
}

func (t Transport) reserve() time.Duration { return min(reserveExchanges*t.exchange(), t.burst()/6) }

func (t Transport) sessionCost() time.Duration {
	return min(sessionExchanges*t.exchange(), t.burst()/2)
}

func (s *Set) owed(to Endpoint) time.Duration {
	if s.Owed == nil || to.Transport().Airtime == 0 {
		return 0
	}
	return s.Owed(to)
}

// airWait is how long until so much airtime is in hand, or all that can be.
func (s *Set) airWait(to Endpoint, air time.Duration) time.Duration {
	owed := s.owed(to)
	if owed == 0 {
		return 0
	}
	return to.Transport().saving(owed, air+s.trainAir(to))
}

// saving is airWait for an account that is so long from being whole.
func (t Transport) saving(owed, air time.Duration) time.Duration {
	return max(0, owed+min(0, t.earning(air)-AllowanceSpan))
}

// chargeFriend follows the friend's allowance, which is most likely the same as this node's. It adds a quarter for the frames that were lost.
func (l *Link) chargeFriend(now time.Duration, m *medium) {
	if m.Airtime > 0 && m.heard > 0 {
		owed := l.turns.friendOwes.Owed(now) + m.earning(m.OnAir(m.heard))*5/4
		l.turns.friendOwes, m.heard = Allowance(now+min(owed, AllowanceSpan)), 0
	}
}

// frameWait is how long until a frame may go that has so many bytes of a parcel. Mail to one friend does not keep another from linking.
func (l *Link) frameWait(now time.Duration, bytes int) time.Duration {
	t := l.address.Transport()
	if t.Airtime == 0 {
		return 0
	}
	keep := t.reserve()
	if l.AckDue(now) { // or bare answers to the friend's repeats would keep back the reply that ends them
		keep /= 4
	} else if now < l.set.shortUntil {
		keep += t.sessionCost()
	}
	return l.set.airWait(l.address, keep+t.OnAir(min(barePacket+bytes, t.MTU)))
}

// parcelWait is how long until a new parcel may be fetched. Upkeep must leave room for the mail that comes next.
func (l *Link) parcelWait(now time.Duration) time.Duration {
	if l.address.Transport().Airtime > 0 && l.pressing() {
		return l.frameWait(now, 0)
	}
	return l.frameWait(now, MaxParcel)
}

// affordsTry reports whether any packet at all may go there.
func (l *Link) affordsTry(to Endpoint) bool {
	return l.state == Up && to == l.address || l.set.airWait(to, to.Transport().reserve()/2) == 0
}

// affordsSession is asked before a dial or an answer. If a friend that is heard must wait, parcels save up for it.
func (l *Link) affordsSession(now time.Duration, to Endpoint, besides time.Duration) bool {
	t := to.Transport()
	wait := l.set.airWait(to, t.sessionCost()+besides)
	if wait > 0 && l.budget.heardAt != 0 {
		l.set.shortUntil = max(l.set.shortUntil, l.budget.heardAt+wait+2*t.slowDialGap())
	}
	return wait == 0
}

func (t Transport) slowDialGap() time.Duration { return 2 * t.rationedGap() }

// dialGap is the time between a link's unanswered dials, unless the allowance is nearly whole.
func (s *Set) dialGap(to Endpoint, bytes int) time.Duration {
	t, gap := to.Transport(), time.Duration(0)
	for l := range s.All() {
		switch working := l.state.InCircuit(); {
		case working && l.address == to && s.scarce(to):
			return t.slowDialGap()
		case !working && slices.Contains(l.addresses(), to):
			gap += t.earning(t.OnAir(bytes)) * 4 / 3
		}
	}
	return min(gap, t.slowDialGap())
}

// scarce reports whether the allowance is nearly used up.
func (s *Set) scarce(to Endpoint) bool {
	t := to.Transport()
	return s.airWait(to, t.reserve()+t.OnAir(t.MTU)+t.burst()/4) > 0
}

// affordsDial takes the time since a dial there was first due.
func (l *Link) affordsDial(now time.Duration, to Endpoint, overdue time.Duration) bool {
	t := to.Transport()
	return (l.handshake.dials < eagerDials || l.set.owed(to) <= nearlyWhole || overdue >= l.set.dialGap(to, dialSize(l.leads()))) && l.affordsSession(now, to, t.reserve())
}

// AirCost is how long the airtime for so many bytes takes to come back, or 0 with no limit, and whether it is nearly used up.
func (l *Link) AirCost(bytes int) (cost time.Duration, scarce bool) {
	if l.address == nil || l.address.Transport().Airtime == 0 {
		return 0, false
	}
	t := l.address.Transport()
	return t.earning(t.OnAir(barePacket + bytes)), l.set.scarce(l.address)
}

// SpareAirtime is how many bytes can go over each of the best so many links, and leave half of a radio's allowance. With no link
// in the circuit it is none if one is on such a radio, where they would pile up.
func (s *Set) SpareAirtime(links int) (bytes int) {
	var spare []int
	bytes = math.MaxInt
	for l := range s.All() {
		if l.state.InCircuit() {
			spare = append(spare, s.spareBytes(l.address))
		} else if slices.ContainsFunc(l.addresses(), func(to Endpoint) bool { return to.Transport().Airtime > 0 }) {
			bytes = 0
		}
	}
	if len(spare) == 0 {
		return bytes
	}
	slices.Sort(spare)
	return spare[max(0, len(spare)-links)]
}

func (s *Set) spareBytes(to Endpoint) int {
	t := to.Transport()
	if t.Airtime == 0 {
		return math.MaxInt
	}
	return int(float64(t.MTU) * float64(max(0, AllowanceSpan/2-s.owed(to))) / float64(t.earning(t.OnAir(t.MTU))))
}

package link

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A link that works sounds the friend's other addresses, one at a time, and moves to a rival that is clearly quicker.
// A sounding and its echo stand outside the session's numbering, so they neither move the friend nor spoil a measurement.
const (
	raceGap = 20 * time.Second
	// A link that is on a radio tries its wires this often.
	wireGap = 5 * time.Second
	// So many echoes in a row show that the rival loses few packets.
	winsToMove = 9
	// A rival must save a quarter of the round trip, and this much.
	leastGain      = 2 * time.Millisecond
	streamHandicap = 100 * time.Millisecond
	radioHandicap  = 4 * time.Second

	soundingSize = 1 + 2 + 4 + stampSize
)

// A race lasts no longer than its session.
type race struct {
	rival          Endpoint // until its echo has come
	sentAt, nextAt time.Duration
	gap            time.Duration // after the latest sounding
	wins           int
	rivals         int    // how many have had their turn
	sent, awaited  uint32 // the numbers of the latest sounding and of the rival's, which are even. An echo has the next.
	heard          window

	left      Endpoint // packets that were on their way from there do not move the link back
	leftUntil time.Duration
}

// runRace spends no airtime on a radio that cannot win. A link on a radio races in any state, as it is slow to find that one dead.
// It returns when it needs an alarm: on a wire, heartbeats come often enough.
func (l *Link) runRace(now time.Duration) time.Duration {
	r := &l.session.race
	if l.state != Up && !isRadio(l.address) {
		return wire.Never
	}
	if now >= r.nextAt {
		others := slices.DeleteFunc(l.addresses(), func(e Endpoint) bool { return e == l.address || l.toBeat(e) <= e.Transport().exchange()/2 })
		r.gap, r.wins = raceGap, 0
		if wires := slices.DeleteFunc(slices.Clone(others), isRadio); isRadio(l.address) && len(wires) > 0 {
			// A radio's heartbeats are so rare that the friend may have long given up the session, and it may be unable to dial.
			r.gap, others = wireGap, wires
			for _, to := range wires {
				l.sendDial(now, to, kindInquiry, l.set.handler.Transmit)
			}
		}
		if r.nextAt = now + r.gap; len(others) > 0 {
			r.rivals++
			l.soundRival(now, others[r.rivals%len(others)])
		}
	}
	if r.gap == wireGap || isRadio(l.address) && !l.onlyByRadio() { // it may have come there since its last sounding
		return r.nextAt
	}
	return wire.Never
}

// handicap is what a round trip does not show. On a stream one loss holds up all packets, and a radio has little airtime.
func (t Transport) handicap() time.Duration {
	switch {
	case t.BitPerS > 0:
		return radioHandicap
	case t.Lossless:
		return streamHandicap
	}
	return 0
}

// toBeat is the round trip under which a rival wins.
func (l *Link) toBeat(rival Endpoint) time.Duration {
	base, worse := l.meter.base(), rival.Transport().handicap()-l.address.Transport().handicap()
	if worse < 0 {
		return base - worse/2
	}
	return base - max(leastGain, base/4) - worse
}

func (l *Link) soundRival(now time.Duration, rival Endpoint) {
	r := &l.session.race
	r.rival, r.sentAt, r.nextAt, r.sent = rival, now, now+r.gap, r.sent+2
	r.awaited = r.sent
	l.sendSounding(now, rival, r.sent)
}

func (l *Link) sendSounding(now time.Duration, to Endpoint, number uint32) {
	packet := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte{version | kindSounding}, l.session.theirIndex), number)
	l.emit(now, to, append(packet, l.stamp(packet, soundingContext(l.set.id, l.session.index))...))
}

func soundingNumber(packet []byte) uint32 { return binary.BigEndian.Uint32(packet[3:]) }

func soundingContext(sender wire.ID, sendersIndex uint16) []byte {
	return binary.BigEndian.AppendUint16(wire.AppendID(nil, sender), sendersIndex)
}

func (l *Link) receiveSounding(now time.Duration, from Endpoint, index uint16, packet []byte) bool {
	s := l.session
	if s == nil || index != s.index || len(packet) < soundingSize || !l.stamped(packet, soundingContext(l.ID, s.theirIndex)) {
		return false
	}
	r, number := &s.race, soundingNumber(packet)
	switch {
	case number%2 == 0 && r.heard.add(number):
		l.sendSounding(now, from, number+1)
	case s.trial.sent[number-1].to != nil:
		l.hearTrialEcho(now, number-1)
	case number == r.awaited+1 && from == r.rival:
		r.rival = nil
		l.hearEcho(now, from)
	default:
		return false
	}
	if !l.abandoned(now) {
		s.trial.hopeAt = now
	}
	return true
}

func (l *Link) hearEcho(now time.Duration, rival Endpoint) {
	r := &l.session.race
	if r.wins > 0 && now-l.set.waited-r.sentAt >= l.toBeat(rival) || rival == l.address { // the first may have had to open the way
		return
	}
	if r.wins++; r.wins < winsToMove {
		l.soundRival(now, rival)
		return
	}
	l.session.trial = newTrial(rival, way{score: float64(r.wins), echoAt: now, roundTrip: now - r.sentAt})
	l.move(now, rival, 2*l.meter.timeout())
}

// move gives the friend that long to follow.
func (l *Link) move(now time.Duration, to Endpoint, patience time.Duration) {
	l.session.race.left, l.session.race.leftUntil = l.address, now+patience
	l.noteWay(now, to)
	l.address, l.slowness, l.narrows, l.session.pingOwed = to, slowness{}, narrows{}, true
	l.wake()
}

// follow takes the source of the friend's newest packet.
func (l *Link) follow(now time.Duration, from Endpoint) {
	if r := &l.session.race; now >= r.leftUntil || from != r.left {
		l.address = from
	}
}

// addressesChanged has them tried at once.
func (l *Link) addressesChanged(now time.Duration) {
	if l.handshake.dials, l.handshake.redialAt = 0, now; l.session != nil {
		l.session.race.nextAt = now
	}
	l.wake()
}

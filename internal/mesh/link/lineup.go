package link

import (
	"bytes"
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// Modems that have a frame at the same time often collide, so nodes that share a channel keep a line-up. Each train ends
// its sender's turn and lists who is next: those who were waiting, then the friends that it has a packet for, and then
// the sender if it has more. Only the first of them gives its modem a frame. If that one is off or has missed the train,
// the second goes once the longest frame would have been heard, and so on. Any train that is heard puts a node right again.
//
// The list has no seal. It decides only who sends when, and whoever can forge it can as well jam the channel.
type lineup struct {
	waiting   []station
	announced []station // by this node's last train
	self      station
	turn      byte // its length, as the last train gave it. Each node measures the key-up a little differently.
	run       int  // the trains that this node has sent since it last heard a frame
	// A node that is not in line goes after all who are, or by chance beside the first, since the line may never end.
	cutsIn bool
	lateBy float64 // the part of a turn that it waits besides
}

// A station is one byte of a node's ID. Two nodes that have the same one contend for its turns.
type station = byte

func stationOf(id wire.ID) station { return byte(id >> 8) }

// stationBeside is a node's station, as it and one friend see it. If those two have the same and the channel to themselves,
// the higher ID takes the next.
func (m *medium) stationBeside(id, friend wire.ID) station {
	return stationOf(id) + wire.Bit(stationOf(id) == stationOf(friend) && id > friend && m.stations() <= 2, 1)
}

func (l *Link) station(m *medium) station { return m.stationBeside(l.ID, l.set.id) }

const (
	// A line of so many may not end soon, so a node that awaits an answer keeps its place in it.
	longLine = 3
	// A train gives the length of a turn in these parts of a full frame's time.
	turnParts     = 32
	longestLineup = 16
	// A node that is not in line gets so many chances to cut in, while each of the others has one turn.
	cutsInARound = 0.5
	// One of two nodes keeps the turn for so many trains, while it can fill them. The other then has more for its own.
	longestRun = 3
)

// runsOn reports whether the node keeps the turn after a train.
func (m *medium) runsOn(t *train) bool {
	return m.isPair() && m.lineup.run < longestRun && len(t.cars) > 0 && t.cars[len(t.cars)-1].followed
}

// regainsTurnAt is when one of two nodes may send more, though its friend owes it an answer: at once if it has the turn,
// and else once that answer must have been lost. A timeout would take twice as long, and repeat what has arrived.
func (m *medium) regainsTurnAt() time.Duration {
	switch place := slices.Index(m.lineup.waiting, m.lineup.self); {
	case place < 0 || !m.isPair() || m.misses > 0:
		return wire.Never
	case place == 0:
		return 0
	}
	return m.quietSince() + m.longestTurn()*3/2
}

// passedOver reports whether the friend's last frame would have named a flight that had arrived. One that began just
// after that flight may have been waiting in its modem.
func (m *medium) passedOver(f *flight) bool {
	return m.isPair() && f.parts == 0 && m.began > f.leftAt+m.longestTurn()/2
}

// isPair reports whether two nodes have the channel to themselves, with no limit on airtime.
func (m *medium) isPair() bool { return m.stations() <= 2 && m.Airtime == 0 }

// linesUp reports whether a train needs a list. Two nodes take turns without one, unless either has a backlog.
// Where airtime is limited, one collision can cost minutes.
func (s *Set) linesUp(m *medium) bool {
	return m.Airtime > 0 || m.stations() > 2 || len(m.lineup.waiting) > 1 || s.anyOn(m, (*Link).backlogged)
}

func (s *Set) anyOn(m *medium, is func(*Link) bool) bool {
	for l := range s.All() {
		if l.medium() == m && is(l) {
			return true
		}
	}
	return false
}

// longestTurn is the time within which a node that has the turn will have been heard.
func (m *medium) longestTurn() time.Duration {
	return m.OnAir(m.MTU) * time.Duration(max(m.lineup.turn, turnParts)) / turnParts
}

// measuredTurn is that length as this node finds it.
func (m *medium) measuredTurn() byte {
	t := m.timing()
	return byte(min((t.OnAir(m.MTU)+t.exchange())*turnParts/m.OnAir(m.MTU), math.MaxUint8))
}

// turnInLine is when the line-up lets the node send. It is listed if that is its own turn.
func (m *medium) turnInLine() (at time.Duration, listed bool) {
	u := &m.lineup
	if m.reply == othersReply {
		at = m.quietSince() + m.replyWait()
	}
	ahead := float64(slices.Index(u.waiting, u.self))
	if listed = ahead >= 0; !listed {
		if u.cutsIn || len(u.waiting) == 0 {
			return at, false
		}
		ahead = float64(len(u.waiting)) + u.lateBy
	}
	return max(at, m.quietSince()) + time.Duration(ahead*float64(m.longestTurn())), listed
}

// passAt is when the node must send, even with nothing to say, since others wait behind it. A reply may be ready by then.
func (s *Set) passAt(m *medium) time.Duration {
	u := &m.lineup
	if at, listed := m.turnInLine(); listed && u.waiting[len(u.waiting)-1] != u.self && m.Airtime == 0 { // a limit is not spent on that
		return at + leastReplyWait
	}
	return wire.Never
}

// skipSilent drops the stations whose turns had passed when a frame began.
func (m *medium) skipSilent(began time.Duration) {
	u := &m.lineup
	u.waiting = u.waiting[min(int(max(0, began-m.quietSince()+pacingLeeway)/m.longestTurn()), len(u.waiting)):]
}

// spoke drops a station, and those that it has passed.
func (u *lineup) spoke(st station) { u.waiting = u.waiting[slices.Index(u.waiting, st)+1:] }

// isFirst reports whether a frame is from the first in line. Any train that this node gave its modem before that began has then left.
func (u *lineup) isFirst(frame []byte) bool {
	t, _ := readTrain(frame)
	return len(t.lineup) > 0 && len(u.waiting) > 0 && t.lineup[0] == u.waiting[0]
}

// awaitsTurn reports whether an answer is not late, since the friend is in line and has yet to have its turns.
// The first may have had no room for it.
func (l *Link) awaitsTurn(now time.Duration, m *medium, f *flight) bool {
	return l.turns.friends-f.friendsTurns < 2 && slices.Contains(m.lineup.waiting, l.station(m)) &&
		now < min(f.sentAt+m.patience(), m.quietSince()+m.round())
}

func (u *lineup) join(stations ...station) {
	for _, st := range stations {
		if len(u.waiting) < longestLineup && !slices.Contains(u.waiting, st) {
			u.waiting = append(u.waiting, st)
		}
	}
}

// hearLineup takes any frame. One with no list is taken for the turn of the first in line.
func (s *Set) hearLineup(m *medium, frame []byte) {
	u := &m.lineup
	t, err := readTrain(frame)
	u.run = 0
	for l := range s.All() {
		if len(t.lineup) > 0 && l.station(m) == t.lineup[0] && !bytes.HasPrefix(t.lineup[1:], t.lineup[:1]) {
			l.turns.friends++
		}
	}
	switch {
	case err != nil || len(t.lineup) == 0:
		if len(u.waiting) > 0 && u.waiting[0] != u.self && m.unsent == 0 {
			u.waiting = u.waiting[1:]
		}
	case m.unsent > 0 && m.isPair(): // their trains have crossed. If both kept the turn, they would go on colliding.
		if u.waiting = u.announced; bytes.HasPrefix(t.lineup[1:], t.lineup[:1]) {
			u.waiting = []station{t.lineup[0], u.self}
		}
	case m.unsent > 0: // this node's own train is still to come, and uses the turn that this one may give it
		u.join(slices.DeleteFunc(slices.Clone(t.lineup[1:]), func(st station) bool { return st == u.self })...)
	default:
		u.spoke(t.lineup[0])
		unknown := u.waiting // to a sender that has cut in, or that another has
		u.waiting, u.turn = nil, t.turn
		u.join(t.lineup[1:]...)
		u.join(unknown...)
	}
	s.drawPlace(m)
}

func (s *Set) drawPlace(m *medium) {
	if u := &m.lineup; len(u.waiting) > 0 {
		u.cutsIn, u.lateBy = s.random.Float64()*float64(m.stations()) < cutsInARound && m.stations() > 2, s.random.Float64()
	}
}

// endTurn brings the line-up up to date with a train that is leaving, and returns its list: the sender, and who is next.
func (s *Set) endTurn(now time.Duration, m *medium, t *train, another bool) []station {
	u := &m.lineup
	m.skipSilent(now)
	u.spoke(u.self)
	if len(u.waiting) == 0 || u.turn == 0 || m.measuredTurn() < u.turn {
		u.turn = m.measuredTurn()
	}
	if u.run++; another || m.runsOn(t) {
		u.waiting = slices.Insert(u.waiting, 0, u.self)
	}
	for i := range t.cars {
		if c := &t.cars[i]; c.answers {
			u.join(c.to)
		}
	}
	// One that only passes its turn on leaves the line, or two such nodes would go on for ever.
	if s.anyOn(m, (*Link).hasMore) || len(t.cars) > 0 && len(u.waiting) >= longLine && s.anyOn(m, (*Link).awaitsAnswer) {
		u.join(u.self)
	}
	u.cutsIn, u.announced = false, slices.Clip(slices.Clone(u.waiting))
	return append([]station{u.self}, u.waiting...)
}

// hasMore reports whether the link will most likely have use for the node's next turn.
func (l *Link) hasMore() bool { return l.backlogged() || l.session.owed.dueAt != wire.Never }

func (l *Link) backlogged() bool {
	s := l.session
	return l.state == Up && l.pressing() || slices.ContainsFunc(s.unacked, func(c *carried) bool { return c.resend })
}

// awaitsAnswer reports whether the link may have to send a parcel again. It would otherwise have to cut in for that.
func (l *Link) awaitsAnswer() bool {
	return l.session.misses < shortTries && slices.ContainsFunc(l.session.unacked, func(c *carried) bool { return !c.Lazy })
}

func (l *Link) onPairsChannel() bool { m := l.medium(); return m != nil && m.isPair() }

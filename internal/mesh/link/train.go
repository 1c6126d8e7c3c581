package link

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// Each frame on a radio channel costs a preamble, a key-up and the wait for a slot, and may collide. But everyone hears it.
// So all the short packets of a node's turn leave as one frame, whichever friends they are for: a train. It is trainKind,
// its [lineup], its [common] text and the packets, each of those behind its length. Every packet has its own seal.
type train struct {
	state  trainState
	cars   []car
	size   int // of all but its front
	common common
}

type trainState uint8

const (
	noTrain  trainState = iota // the node is not taking a turn, so a packet leaves by itself
	boarding                   // it leaves if some link has a packet
	leaving                    // so whatever would soon need a frame of its own rides along
)

type car struct {
	shortPacket
	load     Load
	own      Span // of its parcel
	to       station
	answers  bool // that friend is likely to
	followed bool // its parcel is, and goes for the first time
}

// A Load is one packet of a train: what [Set.Cargo] would return for it, and its length.
type Load struct {
	Cargo any
	Bytes int
}

const (
	trainKind = 0xb0 // with the mail bit of any packet in it
	// The front has the kind, the length of a turn, two counts and the sender's station, besides those who wait.
	trainFront = 5
	// A parcel needs so much in a train besides its own bytes, unless it has a rare field.
	carFraming = 2 + bareShortPacket + ackSpan/8
)

// runsTrains is false of an uplink, where each packet has its own addressee.
func (m *medium) runsTrains() bool { return m.endpoint != nil }

// trainAir is what the turn's frame so far will take of a limit on airtime. The host counts that only as it leaves.
func (s *Set) trainAir(to Endpoint) time.Duration {
	if m := s.mediumOf(to); m != nil && m.train.state == leaving {
		return m.OnAir(trainFront + m.train.size)
	}
	return 0
}

// room is what is left of the turn's frame, if two more stations join the line.
func (m *medium) room() int {
	return m.MTU - trainFront - len(m.lineup.waiting) - 2 - m.train.size
}

func isTrain(packet []byte) bool { return len(packet) > 0 && packet[0]&^mailBit == trainKind }

// A heardTrain shares the bytes of its frame.
type heardTrain struct {
	turn    byte
	lineup  []station
	common  []byte
	packets [][]byte
}

func readTrain(frame []byte) (t heardTrain, err error) {
	if !isTrain(frame) {
		return t, wire.ErrMalformed
	}
	r := wire.NewReader(frame[1:])
	t.turn, t.lineup, t.common = r.Byte(), r.Bytes(1+longestLineup), r.Bytes(MaxPacket)
	for r.Len() > 0 {
		if t.packets = append(t.packets, r.Bytes(MaxPacket)); !isShort(t.packets[len(t.packets)-1]) {
			r.Fail()
		}
	}
	return t, r.Close()
}

// receiveTrain reports whether any packet was this node's.
func (s *Set) receiveTrain(now time.Duration, from Endpoint, frame []byte) (taken bool) {
	t, err := readTrain(frame)
	if !isRadio(from) || err != nil {
		return false
	}
	for _, packet := range t.packets {
		taken = s.receiveShort(now, from, packet, t.common) || taken
	}
	return taken
}

// train returns the one that is leaving now on the link's medium, or nil.
func (l *Link) train() *train {
	if m := l.medium(); m != nil && m.train.state == leaving {
		return &m.train
	}
	return nil
}

// Room is how long a parcel can be that is to share a frame with those just before it. It is 0 if none has gone before.
func (l *Link) Room() int {
	if t := l.train(); t != nil && len(t.cars) > 0 {
		return max(1, l.medium().room()-carFraming)
	}
	return 0
}

// missesTrain reports whether the turn's frame has begun, and cannot take the link's next packet, with that parcel or none.
func (l *Link) missesTrain(c *carried) bool {
	t := l.train()
	if t == nil {
		return false
	}
	size := carFraming
	if c != nil {
		size += len(c.Bytes) - t.saving(c.Bytes, c.Own)
	}
	return len(t.cars) > 0 && (!l.goesShort(c) || size > l.medium().room())
}

// board adds a packet to the turn's frame. If that is full, it leaves and another begins.
func (s *Set) board(now time.Duration, m *medium, c car) {
	t := &m.train
	if len(t.cars) > 0 && trainFront+t.size+carSize(&c)-t.saving(c.parcel, c.own) > m.MTU {
		s.depart(now, m, true)
	}
	t.state, t.cars = leaving, append(t.cars, c)
	t.shareLast()
	t.size = len(t.common.text) + len(t.common.text)/0x80
	for i := range t.cars {
		t.size += carSize(&t.cars[i])
	}
}

func carSize(c *car) int {
	var length [binary.MaxVarintLen16]byte
	size := c.size()
	return binary.PutUvarint(length[:], uint64(size)) + size
}

// depart gives the modem the turn's frame, if there is one, and says whether another follows at once.
func (s *Set) depart(now time.Duration, m *medium, another bool) {
	t, cargo := m.train, s.cargo
	if t.state != leaving {
		return
	}
	m.train = train{state: boarding}
	var frame []byte
	switch {
	case s.linesUp(m):
		lineup := s.endTurn(now, m, &t, another)
		frame, s.cargo = t.seal(m.lineup.turn, lineup[:max(0, min(len(lineup), m.MTU-t.size-trainFront+1))])
	case len(t.cars) == 1:
		m.lineup.waiting = nil
		frame, s.cargo = t.cars[0].seal(nil, nil), t.cars[0].load.Cargo
	default:
		m.lineup.waiting = nil
		frame, s.cargo = t.seal(0, nil)
	}
	s.give(now, m, len(frame))
	s.handler.Transmit(m.endpoint, frame)
	s.cargo = cargo
}

func (t *train) seal(turn byte, lineup []station) (frame []byte, cargo any) {
	common := t.common.sealed()
	frame = wire.AppendBytes(wire.AppendBytes([]byte{trainKind, turn}, lineup), common)
	if len(t.cars) == 0 {
		return frame, Errand("turn passed on")
	}
	var loads []Load
	for i := range t.cars {
		c := &t.cars[i]
		frame[0] |= wire.Bit(c.mail, mailBit)
		frame, loads = wire.AppendBytes(frame, c.seal(nil, common)), append(loads, c.load)
	}
	return frame, loads
}

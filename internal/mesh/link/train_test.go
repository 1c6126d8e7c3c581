package link

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A channel is friends on one radio. Each hears all frames, unless it is off, and none collide.
type channel struct {
	members []*member
	now     time.Duration
	air     []aired
	sent    []aired
}

type aired struct {
	by       *member
	from, to time.Duration
	frame    []byte
}

type member struct {
	*Set
	channel *channel
	queues  [MaxLinks][]Parcel
	got     [][]byte
	off     bool
}

type longModem struct{}

func (longModem) Transport() Transport { return Transport{MTU: 500, Overhead: 12, BitPerS: 5500} }
func (longModem) String() string       { return "modem" }

func settledChannel(t *testing.T, members int) *channel {
	c, name := &channel{}, func(i int) identity.Name { return identity.Name(fmt.Sprint("member-", i)) }
	for i := range members {
		m := &member{channel: c}
		m.Set, c.members = NewSet(testSelf(name(i)), identity.Seed{byte(i)}, m), append(c.members, m)
		for j := range members {
			if j != i {
				l := m.Add(testSelf(name(j)).Certificate)
				l.Configure(0, longModem{}, 0)
				l.SetSpares(0, nil)
			}
		}
	}
	c.run(5 * time.Minute)
	for _, m := range c.members {
		for l := range m.All() {
			if l.State() != Up {
				t.Fatal("a link is not up")
			}
		}
	}
	c.sent = nil
	return c
}

func (m *member) Transmit(to Endpoint, frame []byte) {
	c := m.channel
	f := aired{m, c.now, c.now, bytes.Clone(frame)}
	if n := len(c.air); n > 0 {
		f.to = c.air[n-1].to
	}
	f.to += to.Transport().OnAir(len(frame))
	c.air, c.sent = append(c.air, f), append(c.sent, f)
}

func (m *member) Next(_ time.Duration, slot int) (p Parcel, again time.Duration) {
	if len(m.queues[slot]) == 0 {
		return p, wire.Never
	}
	p, m.queues[slot] = m.queues[slot][0], m.queues[slot][1:]
	return p, 0
}

func (m *member) Deliver(_ time.Duration, _ int, _ uint32, parcel []byte) {
	m.got = append(m.got, bytes.Clone(parcel))
}
func (m *member) Pressing(slot int) bool               { return len(m.queues[slot]) > 0 }
func (m *member) Acknowledged(time.Duration, int, any) {}
func (m *member) Lost(time.Duration, int, any)         {}
func (m *member) Changed(time.Duration, int)           {}

func (m *member) offer(to *member, p Parcel) {
	slot := m.Find(to.id).Slot
	m.queues[slot] = append(m.queues[slot], p)
	m.Wake(slot)
}

func (c *channel) run(d time.Duration) {
	for until := c.now + d; ; {
		next, on := until, slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m.off })
		for _, m := range on {
			next = min(next, m.Due())
		}
		if len(c.air) > 0 {
			next = min(next, c.air[0].to)
		}
		if c.now = max(c.now, next); c.now == until {
			return
		}
		if len(c.air) > 0 && c.air[0].to <= c.now {
			f := c.air[0]
			c.air = c.air[1:]
			for _, m := range on {
				if m != f.by {
					m.Receive(c.now, 0, longModem{}, bytes.Clone(f.frame))
				}
			}
		}
		for _, m := range on {
			m.Advance(c.now)
		}
	}
}

func randomBytes(seed byte, size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func TestATextThatTwoFriendsGetCrossesOnceIfItIsTheNodesOwn(t *testing.T) {
	for _, own := range []bool{true, false} {
		c, text := settledChannel(t, 4), randomBytes(1, 150)
		var parcels [][]byte
		for i, to := range c.members[1:] {
			p := Parcel{Bytes: slices.Concat(randomBytes(byte(2+i), 3+i), text, randomBytes(9, i))}
			if parcels = append(parcels, p.Bytes); own {
				p.Own = Span{1, len(p.Bytes)}
			}
			c.members[0].offer(to, p)
		}
		c.run(10 * time.Second)
		for i, to := range c.members[1:] {
			if len(to.got) != 1 || !bytes.Equal(to.got[0], parcels[i]) {
				t.Errorf("own %v: friend %d got %x", own, i, to.got)
			}
		}
		first := c.sent[0].frame
		train, err := readTrain(first)
		if err != nil || own != (len(train.packets) == 3 && len(first) < 2*len(text)) || bytes.Contains(first, text[:8]) {
			t.Errorf("own %v: the first frame has %d packets in %d bytes (%v)", own, len(train.packets), len(first), err)
		}
	}
}

func TestAChangedCommonTextSpoilsEveryPacket(t *testing.T) {
	c, p := settledChannel(t, 3), Parcel{Bytes: randomBytes(1, 100), Own: Span{1, 100}}
	c.members[0].offer(c.members[1], p)
	c.members[0].offer(c.members[2], p)
	c.run(ms)
	train, _ := readTrain(c.air[0].frame)
	train.common[7]++
	if c.run(500 * ms); len(c.members[1].got)+len(c.members[2].got) > 0 {
		t.Error("a parcel has arrived")
	}
}

func TestBusyFriendsTakeTurnsThoughOneGoesOff(t *testing.T) {
	c := settledChannel(t, 6)
	const each = 12
	for _, to := range c.members[1:] { // which lines them up
		c.members[0].offer(to, Parcel{Bytes: []byte("go")})
	}
	c.run(ms)
	c.run(c.air[0].to - c.now + ms)
	for _, m := range c.members {
		m.got = nil
	}
	for i := range each {
		for j, m := range c.members {
			m.offer(c.members[(j+1)%len(c.members)], Parcel{Bytes: randomBytes(byte(i), 200)})
		}
	}
	c.run(8 * time.Second)
	c.members[3].off, c.sent = true, nil
	c.run(15 * time.Second)
	contended := 0
	for i, f := range c.sent[1:] {
		if before := c.sent[i]; f.from < before.to && f.by != before.by {
			contended++
		}
		if len(f.frame) > (longModem{}).Transport().MTU {
			t.Errorf("a frame has %d bytes", len(f.frame))
		}
	}
	if contended > 0 || len(c.sent) < 10 {
		t.Errorf("%d of %d frames were given to a modem while another had one", contended, len(c.sent))
	}
	c.run(time.Minute)
	for i, m := range c.members {
		if i != 3 && i != 4 && len(m.got) != each {
			t.Errorf("member %d got %d parcels", i, len(m.got))
		}
	}
}

func TestTheTurnStopsWhenNobodyHasMore(t *testing.T) {
	c := settledChannel(t, 5)
	for _, to := range c.members[1:] {
		c.members[0].offer(to, Parcel{Bytes: randomBytes(1, 20)})
		to.offer(c.members[0], Parcel{Bytes: randomBytes(2, 20), Lazy: true})
	}
	if c.run(30 * time.Second); len(c.sent) > 16 {
		t.Errorf("%d frames were sent", len(c.sent))
	}
}

func FuzzTrain(f *testing.F) {
	f.Add([]byte{trainKind, 40, 3, 1, 2, 3, 1, 9, 3, shortMask, 0, 0})
	e := newPair(1).ends[0]
	f.Fuzz(func(t *testing.T, frame []byte) {
		e.Receive(0, 0, longModem{}, frame)
		if waiting := e.mediumOf(longModem{}).lineup.waiting; len(waiting) > longestLineup || len(e.got) > 0 {
			t.Fatalf("%d are in line, and %d parcels have arrived", len(waiting), len(e.got))
		}
	})
}

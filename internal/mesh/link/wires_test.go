package link_test

import (
	"bytes"
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/udp"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

const ms = time.Millisecond

// A star is a hub, which is station 0, and its friends, joined by modelled wires.
type star struct {
	now      time.Duration
	stations []*station
	air      []arrival
}

type arrival struct {
	at       time.Duration
	from, to int
	packet   []byte
}

type station struct {
	*link.Set
	star    *star
	index   int
	uplink  *radio.Channel // shared by its wires, or nil
	wires   map[int]*radio.Channel
	waiting map[int][]link.Parcel // by slot
	got     [][]byte

	wait   func() time.Duration // for its processor, or nil
	turnAt time.Duration        // when it gets the processor, or 0 if it has not asked
	socket []arrival

	closed             bool // a session has ended
	alarms             int
	acknowledged, lost []int           // owners
	lengths            []time.Duration // each that any link has had
	length             [link.MaxLinks]time.Duration
}

func address(i int) link.Endpoint {
	return udp.Endpoint(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(1+i)))
}

func newStar(seed uint64, friends int, c radio.Conditions, toldKbitPerS int) *star {
	s, authority := &star{}, identity.NewKeys(identity.Seed{})
	var selves []identity.Self
	for i := range 1 + friends {
		name := identity.Name(fmt.Sprint("n", i, "-", seed))
		keys := identity.NewKeys(identity.Seed{}.Derive(string(name)))
		selves = append(selves, identity.Self{Keys: keys, Certificate: identity.Issue(authority, name, keys.Public()), Authority: authority.Public().Verify})
		st := &station{star: s, index: i, wires: map[int]*radio.Channel{}, waiting: map[int][]link.Parcel{}}
		st.Set, s.stations = link.NewSet(selves[i], keys.Secret("links"), st), append(s.stations, st)
	}
	for i := 1; i <= friends; i++ {
		for _, way := range [][2]int{{0, i}, {i, 0}} {
			from, to := s.stations[way[0]], way[1]
			from.wires[to] = new(radio.New(c, seed<<16+uint64(way[0]<<8+to)))
			from.Add(selves[to].Certificate).Configure(0, address(to), toldKbitPerS)
		}
	}
	return s
}

func (st *station) Transmit(to link.Endpoint, packet []byte) {
	s, leaves, peer := st.star, st.star.now, int(udp.Address(to).Port())-1
	if st.uplink != nil {
		through, copies := st.uplink.Send(leaves, packet)
		if copies == 0 {
			return
		}
		leaves = through[0]
	}
	arrivals, copies := st.wires[peer].Send(leaves, packet)
	for _, at := range arrivals[:copies] {
		i, _ := slices.BinarySearchFunc(s.air, at+1, func(a arrival, at time.Duration) int { return cmp.Compare(a.at, at) })
		s.air = slices.Insert(s.air, i, arrival{at, st.index, peer, bytes.Clone(packet)})
	}
}

func (st *station) Next(_ time.Duration, slot int) (parcel link.Parcel, again time.Duration) {
	if queue := st.waiting[slot]; len(queue) > 0 {
		parcel, st.waiting[slot] = queue[0], queue[1:]
	}
	if len(st.waiting[slot]) > 0 {
		return parcel, 0
	}
	return parcel, wire.Never
}

func (st *station) offer(slot int, parcel link.Parcel) {
	st.waiting[slot] = append(st.waiting[slot], parcel)
	st.Wake(slot)
}

func (st *station) Deliver(_ time.Duration, _ int, _ uint32, parcel []byte) {
	st.got = append(st.got, bytes.Clone(parcel))
}

func (st *station) Pressing(int) bool { return false }

func (st *station) Acknowledged(_ time.Duration, _ int, owner any) {
	if i, ok := owner.(int); ok {
		st.acknowledged = append(st.acknowledged, i)
	}
}

func (st *station) Lost(_ time.Duration, _ int, owner any) { st.lost = append(st.lost, owner.(int)) }

func (st *station) Changed(_ time.Duration, slot int) {
	st.closed = st.closed || st.At(slot).State() == link.Closed
	if length := st.At(slot).ExpectedDelay(); length != st.length[slot] {
		st.length[slot], st.lengths = length, append(st.lengths, length)
	}
}

// work does all that has come for the station, once it has the processor.
func (st *station) work(now time.Duration) {
	if len(st.socket) == 0 && st.Due() > now {
		return
	}
	if st.turnAt == 0 && st.wait != nil {
		st.turnAt = now + st.wait()
	}
	if st.turnAt > now {
		return
	}
	if len(st.socket) == 0 && st.Due() > 0 {
		st.alarms++
	}
	for _, a := range st.socket {
		st.Receive(now, now-a.at, address(a.from), a.packet)
	}
	st.socket, st.turnAt = nil, 0
	st.Advance(now)
}

// runUntil reports whether done came true within the limit.
func (s *star) runUntil(limit time.Duration, done func() bool) bool {
	for until := s.now + limit; !done(); {
		next := until
		if len(s.air) > 0 {
			next = min(next, s.air[0].at)
		}
		for _, st := range s.stations {
			if len(st.socket) > 0 {
				next = min(next, st.turnAt)
			}
			next = min(next, max(st.Due(), st.turnAt))
		}
		s.now = max(s.now, next)
		if s.now == until {
			return false
		}
		if len(s.air) > 0 && s.air[0].at <= s.now {
			a := s.air[0]
			s.air = s.air[1:]
			s.stations[a.to].socket = append(s.stations[a.to].socket, a)
		}
		for _, st := range s.stations {
			st.work(s.now)
		}
	}
	return true
}

func (s *star) run(d time.Duration) { s.runUntil(d, func() bool { return false }) }

func (s *star) links() (all []*link.Link) {
	for _, st := range s.stations {
		all = slices.AppendSeq(all, st.All())
	}
	return all
}

func (s *star) join(t *testing.T, within time.Duration) {
	t.Helper()
	links := s.links()
	if !s.runUntil(within, func() bool { return !slices.ContainsFunc(links, func(l *link.Link) bool { return l.JoinedAt == 0 }) }) {
		t.Fatalf("not all links have joined after %s", within)
	}
}

// exchange sends parcels of those sizes each way on every link. All must arrive whole and once, and no link may die.
func (s *star) exchange(t *testing.T, within time.Duration, sizes ...int) {
	t.Helper()
	var parcels [][]byte
	for i, size := range sizes {
		parcel := make([]byte, size)
		for j := range parcel {
			parcel[j] = byte(i + j/7)
		}
		parcels = append(parcels, parcel)
	}
	for _, st := range s.stations {
		st.got = nil
		for l := range st.All() {
			for _, parcel := range parcels {
				st.offer(l.Slot, link.Parcel{Bytes: parcel})
			}
		}
	}
	short := func(st *station) bool { return len(st.got) < len(st.wires)*len(sizes) }
	if !s.runUntil(within, func() bool { return !slices.ContainsFunc(s.stations, short) }) {
		t.Fatalf("after %s the hub has %d parcels, and its first friend %d of %d", within, len(s.stations[0].got), len(s.stations[1].got), len(sizes))
	}
	s.run(15 * time.Second)
	for _, st := range s.stations {
		want := slices.Repeat(parcels, len(st.wires))
		if !slices.EqualFunc(slices.SortedFunc(slices.Values(st.got), bytes.Compare), slices.SortedFunc(slices.Values(want), bytes.Compare), bytes.Equal) {
			t.Fatalf("station %d got other parcels than were sent", st.index)
		}
	}
	s.expectNoDeaths(t)
}

func (s *star) expectNoDeaths(t *testing.T) {
	t.Helper()
	for _, l := range s.links() {
		if l.Deaths > 0 {
			t.Fatalf("the link to %s was given up %d times", l.Friend.Name, l.Deaths)
		}
	}
}

func (s *star) change(c radio.Conditions) {
	for _, st := range s.stations {
		for _, w := range st.wires {
			w.Conditions = c
		}
	}
}

func airtime(c radio.Conditions, sizes []int) (sum time.Duration) {
	for _, size := range sizes {
		sum += c.Airtime(size + 2*link.Overhead - radio.Headers) // and its answer
	}
	return sum
}

func TestAWireOfTwoKilobitsIsWellUsedAndStaysUp(t *testing.T) {
	slow := radio.Conditions{Delay: 50 * ms, KbitPerS: 2}
	deep, lossy := slow, slow
	deep.Buffer, lossy.Loss = time.Minute, 0.05
	for name, c := range map[string]struct {
		first, then radio.Conditions
		told        int
	}{
		"no rate is set":                    {slow, slow, 0},
		"its rate is set":                   {slow, slow, 2},
		"it has a deep queue":               {deep, deep, 0},
		"it loses some":                     {lossy, lossy, 0},
		"it was fast, with the same delays": {radio.Conditions{Delay: 282 * ms, KbitPerS: 100_000}, slow, 0},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(6) {
				s := newStar(seed, 1, c.first, c.told)
				s.join(t, 30*time.Second)
				s.exchange(t, 30*time.Second, 300, 300)
				s.run(time.Duration(seed) * time.Minute)
				s.change(c.then)
				for _, sizes := range [][]int{{400, 200, 400}, {1200}, slices.Repeat([]int{100}, 20), slices.Repeat([]int{1200, 150, 600}, 5)} {
					s.exchange(t, 2*airtime(slow, sizes)+10*time.Second, sizes...)
				}
			}
		})
	}
}

func TestLinksBehindOneSlowUplinkShareItAndStayUp(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		friends, told int
		uplink        radio.Conditions
	}{
		"12 at 64 kbit/s":         {12, 0, radio.Conditions{KbitPerS: 64, Buffer: 10 * time.Second}},
		"40 at 128 kbit/s":        {40, 0, radio.Conditions{KbitPerS: 128, Buffer: 30 * time.Second}},
		"64 at 512 kbit/s":        {64, 0, radio.Conditions{KbitPerS: 512, Buffer: 5 * time.Second}},
		"each told the same rate": {30, 128, radio.Conditions{KbitPerS: 128, Buffer: 20 * time.Second}},
		"a shallow queue":         {20, 0, radio.Conditions{KbitPerS: 128, Buffer: 300 * ms}},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				s := newStar(seed, c.friends, radio.Conditions{Delay: time.Duration(5+15*seed) * ms, KbitPerS: 20_000}, c.told)
				s.stations[0].uplink = new(radio.New(c.uplink, 0))
				s.join(t, 20*time.Second)
				s.run(time.Duration(seed) * time.Minute)
				for _, sizes := range [][]int{slices.Repeat([]int{1200}, 8), slices.Repeat([]int{100, 700}, 8), {1200}} {
					s.exchange(t, time.Duration(c.friends)*airtime(c.uplink, sizes)*3/2+3*time.Second, sizes...)
				}
			}
		})
	}
}

func TestAWireThatDropsLongPacketsCarriesThemInParts(t *testing.T) {
	long.Test(t)
	sizes := slices.Repeat([]int{link.MaxParcel, 80, 700, 980, 497}, 10)
	for _, c := range []radio.Conditions{
		{Narrow: 576, Delay: 10 * ms, KbitPerS: 1000},
		{Narrow: 576, Delay: 300 * ms, KbitPerS: 64},
		{Narrow: 576, Delay: ms, KbitPerS: 20_000, Loss: 0.02, Duplicate: 0.1, Reorder: 0.2, Hold: 5 * ms},
		{Narrow: 1000, Delay: 10 * ms, KbitPerS: 1000},
		{Narrow: 1100, Delay: 20 * ms, KbitPerS: 250, Loss: 0.01},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			for seed := range uint64(8) {
				wide := c
				wide.Narrow = 0
				s := newStar(seed, 1, wide, int(seed%2)*int(c.KbitPerS))
				s.join(t, 10*time.Second)
				hub, reports := s.stations[0], 0
				hub.Troubled = func(*link.Link) { reports++ }
				for range seed / 2 {
					s.exchange(t, 30*time.Second, sizes...)
				}
				s.change(c)
				for range 15 {
					s.exchange(t, 30*time.Second, sizes...)
				}
				if trouble := hub.At(0).Trouble(); c.Loss == 0 && (reports != 1 || !strings.Contains(trouble, "in parts")) {
					t.Errorf("seed %d: %d reports, and the trouble is %q", seed, reports, trouble)
				}
				s.change(wide)
				for range 15 {
					s.exchange(t, 30*time.Second, sizes...)
				}
				if trouble := hub.At(0).Trouble(); trouble != "" {
					t.Errorf("seed %d: on a wire that is wide again, the trouble is %q", seed, trouble)
				}
			}
		})
	}
}

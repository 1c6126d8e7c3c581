package field

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

const (
	landmark = wire.ID(101)
	small    = wire.ID(100)
	round    = 20 * time.Millisecond
)

type end struct{ node, slot int }

// A mesh is tables joined by perfect links, which pass one batch each way in a round, in random order.
type mesh struct {
	tables []*Table
	peers  [][]end
	cables [][]Cable
	cut    map[end]bool
	dice   *rand.Rand
	now    time.Duration
}

func newMesh(seed uint64, nodes int) *mesh {
	m := &mesh{peers: make([][]end, nodes), cables: make([][]Cable, nodes), cut: map[end]bool{}, dice: rand.New(rand.NewPCG(seed, 0))}
	for range nodes {
		m.tables = append(m.tables, NewTable(seed, func(int) {}))
	}
	return m
}

func (m *mesh) join(a, b int, delay time.Duration) {
	cable := NewCable(delay, []int{250, 1000, 20000}[m.dice.IntN(3)])
	x, y := end{a, len(m.peers[a])}, end{b, len(m.peers[b])}
	for _, pair := range [][2]end{{x, y}, {y, x}} {
		v := pair[0].node
		m.peers[v], m.cables[v] = append(m.peers[v], pair[1]), append(m.cables[v], cable)
		m.tables[v].Grow(len(m.peers[v]))
	}
	m.set(x, true)
}

func (m *mesh) set(x end, up bool) {
	for _, e := range []end{x, m.peers[x.node][x.slot]} {
		if m.cut[e] = !up; up {
			m.tables[e.node].Connect(m.now, e.slot, m.cables[e.node][e.slot], true)
		} else {
			m.tables[e.node].Disconnect(m.now, e.slot)
		}
	}
}

func ring(seed uint64, nodes, chords int) *mesh {
	m := newMesh(seed, nodes)
	for i := range nodes + chords {
		a, b := i%nodes, (i+1)%nodes
		if i >= nodes {
			a = m.dice.IntN(nodes)
			b = (a + 2 + m.dice.IntN(5)) % nodes
		}
		m.join(a, b, time.Duration(1+m.dice.IntN(30))*time.Millisecond)
	}
	return m
}

func (m *mesh) run(t *testing.T, d time.Duration) (adverts uint64) {
	for until := m.now + d; m.now < until; m.now += round {
		for _, v := range m.dice.Perm(len(m.tables)) {
			from := m.tables[v]
			from.Advance(m.now)
			adverts -= from.AdvertsSent
			for slot, to := range m.peers[v] {
				if err := m.tables[to.node].Hear(m.now, to.slot, from.Tell(slot, nil, 300)); err != nil {
					t.Fatal(err)
				}
			}
			adverts += from.AdvertsSent
		}
	}
	return adverts
}

// joined is the naive answer to who can reach a node.
func (m *mesh) joined(sink int) map[int]bool {
	seen := map[int]bool{sink: true}
	for queue := []int{sink}; len(queue) > 0; queue = queue[1:] {
		for slot, to := range m.peers[queue[0]] {
			if !m.cut[end{queue[0], slot}] && !seen[to.node] {
				seen[to.node], queue = true, append(queue, to.node)
			}
		}
	}
	return seen
}

// checkClimb wants every current to lead strictly upward, and every node but the sink to have one.
func (m *mesh) checkClimb(t *testing.T, id wire.ID, sink int) {
	t.Helper()
	for v, table := range m.tables {
		currents := table.Currents(id, nil)
		if table.Level(id) != None && v != sink && len(currents) == 0 {
			t.Fatalf("node %d is a false peak", v)
		}
		for _, c := range currents {
			if next := m.peers[v][c.Slot].node; m.tables[next].Level(id) <= table.Level(id) {
				t.Fatalf("the hop from %d to %d does not climb", v, next)
			}
		}
	}
}

func TestFieldsFollowRandomCutsAndRepairs(t *testing.T) {
	for seed := range uint64(30) {
		m := ring(seed, 40, int(seed))
		m.tables[0].Hold(0, landmark, Top)
		for range 8 {
			for range 1 + m.dice.IntN(6) {
				v := m.dice.IntN(len(m.tables))
				e := end{v, m.dice.IntN(len(m.peers[v]))}
				m.set(e, m.cut[e])
				m.run(t, time.Duration(m.dice.IntN(5))*round)
			}
			m.tables[7].Hold(m.now, small, Floor+Level(5+m.dice.IntN(60))*Neper)
			m.run(t, 6*time.Second)
			if n := m.run(t, time.Second); n > 0 {
				t.Fatalf("seed %d: %d adverts after 6 s", seed, n)
			}
			joined := m.joined(0)
			for v, table := range m.tables {
				if (table.Level(landmark) != None) != joined[v] {
					t.Fatalf("seed %d: node %d has level %d, and joined is %t", seed, v, table.Level(landmark), joined[v])
				}
			}
			m.checkClimb(t, landmark, 0)
			m.checkClimb(t, small, 7)
		}
	}
}

func TestDeadFieldIsForgottenCheaply(t *testing.T) {
	m := ring(1, 100, 200)
	m.tables[0].Hold(0, landmark, Top)
	m.run(t, 10*time.Second)
	m.tables[0].Hold(m.now, landmark, None)
	if perLink := m.run(t, 3*sweepEvery) / 600; perLink > 12 {
		t.Errorf("%d adverts on each link", perLink)
	}
	for v, table := range m.tables {
		if len(table.rows) > 0 || table.Due() != wire.Never {
			t.Fatalf("node %d still holds a row or a timer", v)
		}
	}
}

func TestSmallFieldReachesAsFarAsItsSinkChooses(t *testing.T) {
	m := ring(1, 200, 0)
	var sizes []int
	for _, reach := range []Level{20, 100, 40} {
		m.tables[0].Hold(m.now, small, Floor+reach*Neper)
		m.run(t, 10*time.Second)
		m.checkClimb(t, small, 0)
		sizes = append(sizes, len(slices.DeleteFunc(slices.Clone(m.tables), func(t *Table) bool { return t.Len() == 0 })))
	}
	if !(1 < sizes[0] && sizes[0] < sizes[2] && sizes[2] < sizes[1] && sizes[1] < 100) {
		t.Fatalf("reaches of 20, 100 and 40 nepers covered %v nodes", sizes)
	}
}

func TestPricesTurnASmallFieldAndDoNotNarrowIt(t *testing.T) {
	for seed := range uint64(20) {
		m := ring(seed, 60, 120)
		m.tables[0].Hold(0, small, Floor+18*Neper)
		m.run(t, 5*time.Second)
		var before []Level
		for _, table := range m.tables {
			before = append(before, table.Level(small))
		}
		// Price the strongest way of the sink's strongest friend, as fast as a relay may.
		v := m.peers[0][0].node
		for _, e := range m.peers[0] {
			if before[e.node] > before[v] {
				v = e.node
			}
		}
		slot := Strongest(m.tables[v].Currents(small, nil)).Slot
		for cable := m.cables[v][slot]; cable.Price < 24; m.run(t, 500*time.Millisecond) {
			cable.Price += 1.5
			m.tables[v].Connect(m.now, slot, cable, true)
		}
		m.run(t, 3*time.Second)
		m.checkClimb(t, small, 0)
		if Strongest(m.tables[v].Currents(small, nil)).Slot == slot {
			t.Errorf("seed %d: the current did not leave the priced link", seed)
		}
		for u, table := range m.tables {
			if before[u] >= Floor && table.Level(small) == None {
				t.Errorf("seed %d: the field no longer reaches node %d", seed, u)
			}
		}
	}
}

func TestLongLineDoesNotUnderflow(t *testing.T) {
	m := newMesh(1, 513)
	for i := range 512 {
		m.join(i, i+1, time.Second)
	}
	m.tables[0].Hold(0, landmark, Top)
	m.run(t, 12*time.Second)
	if m.checkClimb(t, landmark, 0); m.tables[512].Level(landmark) == None {
		t.Fatal("the field did not reach the end")
	}
}

func TestNoFriendCanOverfillTheTableOrCrowdOutAnother(t *testing.T) {
	table := star(3)
	for slot, want := range []int{(MaxFields + MaxLandmarks) / 2, MaxFields + MaxLandmarks, MaxFields + MaxLandmarks} {
		for id := range wire.ID(4 * MaxFields) {
			tell(table, 0, slot, advert{id: wire.ID(slot)<<32 | id, level: Floor})
		}
		if table.Len() != want || table.AdvertsRefused == 0 {
			t.Fatalf("after friend %d, %d fields are held and %d were refused", slot, table.Len(), table.AdvertsRefused)
		}
	}
	for slot := range 3 {
		table.Disconnect(0, slot)
	}
	for table.Due() != wire.Never {
		table.Advance(table.Due())
	}
	table.Connect(time.Hour, 0, NewCable(0, 1), true)
	if tell(table, time.Hour, 0, advert{id: landmark, level: Top}); table.Len() != 1 {
		t.Fatal("the budget was not given back")
	}
}

func FuzzHear(f *testing.F) {
	f.Add(advert{again: true}.append(nil))
	f.Add(advert{id: landmark, epoch: 3, request: true}.append(advert{id: landmark, level: Top, epoch: 2}.append(nil)))
	f.Add(advert{id: small}.append(advert{id: small, level: 1, sag: mostSag}.append(nil)))
	f.Add(advert{id: landmark, level: Top, label: 1<<labelBits - 1}.append(advert{id: landmark + 2, level: Top, label: inner}.append(nil)))
	f.Fuzz(func(t *testing.T, adverts []byte) {
		m := ring(1, 4, 0)
		m.tables[0].Hold(0, small, 2*Floor)
		_ = m.tables[0].Hear(0, 0, adverts)
		m.run(t, time.Second) // fails if the table passes on anything malformed
	})
}

// Two nodes on a fast link prop each other up for a moment, so the last withdrawal comes from the wrong side.
func TestAWithdrawalIsTracedToTheSinksSide(t *testing.T) {
	m := newMesh(1, 4)
	m.join(0, 1, 20*delayPerNeper)
	m.join(1, 2, 2*delayPerNeper)
	m.join(2, 3, 0)
	m.tables[0].Hold(m.now, small, Floor+32*Neper)
	m.run(t, 5*time.Second)
	var slots []int
	gone := false
	m.tables[2].Receded = func(_ time.Duration, _ wire.ID, slot int, last bool) { slots, gone = append(slots, slot), last }
	m.tables[1].Connect(m.now, 0, NewCable(40*delayPerNeper, 250), true)
	if m.run(t, 5*time.Second); !gone || slots[0] != 0 || slots[len(slots)-1] != 1 {
		t.Errorf("it receded from the friends in slots %v, and gone is %t", slots, gone)
	}
}

// Two towns of 30 are joined by two bridges, and a long coast hangs on the second town.
func TestAPriceTurnsItsTownAndIsNotHeardFarOff(t *testing.T) {
	const town, coast = 30, 100
	for seed := range uint64(20) {
		m := newMesh(seed, 2*town+coast)
		lay := func(from, to int) {
			for v := from + 1; v < to; v++ {
				for back := 1; back <= min(3, v-from); back++ {
					m.join(v-back, v, time.Duration(4+m.dice.IntN(8))*time.Millisecond)
				}
			}
		}
		lay(0, town)
		lay(town, 2*town+coast)
		m.join(town-1, town, 2*time.Millisecond)
		foot, slot := m.tables[town], len(m.peers[town])-1
		m.join(town-3, town+3, 8*time.Millisecond)
		m.tables[0].Hold(0, landmark, Top)
		m.run(t, 10*time.Second)
		far := func() (adverts uint64) {
			for _, table := range m.tables[2*town+coast/2:] {
				adverts += table.AdvertsSent
			}
			return adverts
		}
		before, distance := far(), foot.Level(landmark)
		for cable := m.cables[town][slot]; cable.Price < 24; m.run(t, 500*time.Millisecond) {
			cable.Price += 1.5
			other := m.cables[town+3][len(m.peers[town+3])-1]
			other.Price = cable.Price / 2
			foot.Connect(m.now, slot, cable, true)
			m.tables[town+3].Connect(m.now, len(m.peers[town+3])-1, other, true)
		}
		m.run(t, 3*time.Second)
		m.checkClimb(t, landmark, 0)
		if Strongest(foot.Currents(landmark, nil)).Slot == slot || foot.Level(landmark) > distance-3*Neper {
			t.Errorf("seed %d: the current did not leave the priced bridge", seed)
		}
		if adverts := far() - before; adverts > 0 {
			t.Errorf("seed %d: the far coast sent %d adverts", seed, adverts)
		}
	}
}

// A long cable's series conductance is too small to change a node's total, and the longest has no length to spare.
func TestAPriceTurnsATownFromALongBridgeToItsTwin(t *testing.T) {
	const town = 6
	for _, delay := range []time.Duration{280 * time.Millisecond, time.Second} {
		for seed := range uint64(10) {
			m := newMesh(seed, 2*town)
			for v := range 2 * town {
				for back := 1; back <= min(2, v%town); back++ {
					m.join(v-back, v, 2*time.Millisecond)
				}
			}
			m.join(0, town, delay)
			foot, slot := m.tables[town], len(m.peers[town])-1
			m.join(2, town+2, delay)
			m.tables[0].Hold(0, landmark, Top)
			m.run(t, 10*time.Second)
			for cable := m.cables[town][slot]; cable.Price < 24; m.run(t, 500*time.Millisecond) {
				cable.Price += 1.5
				foot.Connect(m.now, slot, cable, true)
			}
			m.run(t, 3*time.Second)
			if m.checkClimb(t, landmark, 0); Strongest(foot.Currents(landmark, nil)).Slot == slot {
				t.Errorf("%s, seed %d: the current did not leave the priced bridge", delay, seed)
			}
		}
	}
}

// As the twin's price moves, the town's voltages can fall past the foot's within its dead band. Its priced bridge, which
// feeds it nothing, is then its only way up.
func TestADearBridgeDrawsNoCurrentFromItsCheaperTwin(t *testing.T) {
	const town = 8
	for seed := range uint64(10) {
		m := newMesh(seed, 2*town)
		for v := range 2 * town {
			for back := 1; back <= min(3, v%town); back++ {
				m.join(v-back, v, time.Duration(1+(v+back)%3*8)*time.Millisecond)
			}
		}
		m.join(0, town, time.Second)
		foot, slot := m.tables[town], len(m.peers[town])-1
		m.join(2, town+2, 200*time.Millisecond)
		twin, twinSlot := m.tables[town+2], len(m.peers[town+2])-1
		m.tables[0].Hold(0, landmark, Top)
		m.run(t, 10*time.Second)
		dear, cheap := m.cables[town][slot], m.cables[town+2][twinSlot]
		dear.Price = MostPrice
		foot.Connect(m.now, slot, dear, true)
		for step := range 40 {
			cheap.Price = 4 + 3*math.Sin(float64(step))
			twin.Connect(m.now, twinSlot, cheap, true)
			if m.run(t, 10*time.Second); Strongest(foot.Currents(landmark, nil)).Slot == slot {
				t.Fatalf("seed %d, step %d: the current takes the dear bridge", seed, step)
			}
		}
	}
}

func TestAFriendsLimitsTakeAByteEach(t *testing.T) {
	const fields, friends = 1000, 10
	table := NewTable(1, func(int) {})
	table.Grow(friends)
	hear := func(id wire.ID, l limit) { table.hear(0, 3, advert{id: id, level: Top, limit: l}) }
	for i := range wire.ID(fields) {
		hear(2*i, 0)
	}
	before := table.Bytes()
	hear(0, 7)
	if grown := table.Bytes() - before; grown > 2*fields*friends {
		t.Errorf("one limit took %d bytes", grown)
	}
	for i := range wire.ID(fields) {
		hear(2*(fields+i), limit(i))
	}
	table.Grow(friends + 1)
	for i := range uint16(fields) {
		if first, later := table.limits.heard.at(table.place(0, 3)), table.limits.heard.at(table.place(fields+i, 3)); first != 7 || later != limit(i) {
			t.Fatalf("field %d: the limits are %d and %d", i, first, later)
		}
	}
}

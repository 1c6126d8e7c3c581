package field

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// bereft is a star that has just lost several landmarks. Friend 0 leads to one more, and friend 1 is a little above it there.
func bereft() (t *Table, lost []wire.ID) {
	t = star(2)
	tell(t, 0, 0, advert{id: landmark, level: Top - 10*Neper})
	tell(t, 0, 1, advert{id: landmark, level: t.Level(landmark) + Neper})
	for i := range severalLost {
		lost = append(lost, landmark+wire.ID(2+2*i))
		tell(t, 0, 0, advert{id: lost[i], level: Top - 10*Neper}, advert{id: lost[i]})
	}
	return t, lost
}

func TestLandmarksAreDyingOnlyWhileLossesAreInVain(t *testing.T) {
	table, lost := bereft()
	if table.Dying(lostInVain) || !table.Dying(time.Second) || table.Dying(dyingFor+1) {
		t.Error("the spell has the wrong start or end")
	}
	if tell(table, 0, 0, advert{id: lost[0], level: Top - 30*Neper, epoch: 1}); table.Dying(time.Second) {
		t.Error("a repair passes for a death")
	}
}

func TestAWithdrawalWaitsForTheLastWayUpUnlessLandmarksAreDying(t *testing.T) {
	for now, withdraws := range map[time.Duration]bool{lostInVain: false, time.Second: true} {
		table, _ := bereft()
		if tell(table, now, 0, advert{id: landmark}); (table.Level(landmark) == None) != withdraws {
			t.Errorf("at %v the level is %d", now, table.Level(landmark))
		}
	}
}

func TestLiveFieldsOutlastDeathsAndSweepsAroundThem(t *testing.T) {
	for seed := range uint64(10) {
		m := ring(seed, 20, int(seed))
		idOf := func(v int) wire.ID { return landmark + wire.ID(2*v) }
		for v, table := range m.tables {
			table.Hold(0, idOf(v), Top)
			table.SetLimit(0, 0, Limit{Thin: uint8(v % 3)})
		}
		m.run(t, 5*time.Second)
		for v := 0; v < len(m.tables); v += 2 {
			m.tables[v].Hold(m.now, idOf(v), None)
		}
		for range 6 {
			m.run(t, time.Second)
			m.set(end{m.dice.IntN(len(m.tables)), 0}, false)
			m.run(t, 2*round)
			for _, table := range m.tables {
				table.sweep(m.now) // with adverts queued, and requests open
			}
		}
		m.run(t, 15*time.Second)
		for sink := range m.tables {
			m.checkClimb(t, idOf(sink), sink)
			joined := m.joined(sink)
			for v, table := range m.tables {
				if (table.Level(idOf(sink)) != None) != (joined[v] && sink%2 == 1) {
					t.Fatalf("seed %d: node %d has level %d for node %d", seed, v, table.Level(idOf(sink)), sink)
				}
			}
		}
	}
}

func TestATableGivesBackTheMemoryOfFieldsThatHaveGone(t *testing.T) {
	table := star(9)
	for i := range wire.ID(5000) {
		tell(table, 0, 0, advert{id: small + 2 + 2*i, level: Floor + 20*Neper}, advert{id: small + 2 + 2*i})
	}
	tell(table, 0, 3, advert{id: small, level: Floor + 20*Neper, limit: 7})
	table.Advance(sweepEvery)
	for slot := range 9 {
		drain(table, slot)
	}
	table.Advance(2 * sweepEvery)
	if table.SetLimit(2*sweepEvery, 0, Limit{Thin: 1}); table.Bytes() > 1<<10 || table.FriendLevel(small, 3) != Floor+20*Neper || table.Limit(small).Thin != 7 {
		t.Errorf("%d bytes are left, with level %d and limit %v", table.Bytes(), table.FriendLevel(small, 3), table.Limit(small))
	}
}

func TestAnEchoWithTheEpochOfAWithdrawalRevivesNoField(t *testing.T) {
	table := star(2)
	tell(table, 0, 0, advert{id: landmark, level: Top - 10*Neper})
	tell(table, 0, 0, advert{id: landmark, epoch: 3})
	if tell(table, 0, 1, advert{id: landmark, level: Top - 40*Neper, epoch: 3}); table.Level(landmark) != None {
		t.Error("the echo has passed for word from the sink")
	}
	if tell(table, 0, 1, advert{id: landmark, level: Top - 40*Neper, epoch: 4}); table.Level(landmark) == None {
		t.Error("the next epoch is refused")
	}
}

func TestWhileLandmarksAreDyingOnlyANewEpochBringsOneBackByALongerWay(t *testing.T) {
	table, lost := bereft()
	if tell(table, time.Second, 1, advert{id: lost[0], level: Top - 15*Neper}); table.Level(lost[0]) != None {
		t.Error("an echo has passed for a front")
	}
	if tell(table, time.Second, 1, advert{id: lost[0], level: Top - 15*Neper, epoch: 1}); table.Level(lost[0]) == None {
		t.Error("a new epoch is refused")
	}
}

func TestALandmarkThatRetiresGoesInOneWaveAndCanServeAgain(t *testing.T) {
	for seed := range uint64(10) {
		m := ring(seed, 100, 400)
		m.tables[0].Hold(0, landmark, Top)
		m.run(t, 10*time.Second)
		m.tables[0].Hold(m.now, landmark, None)
		if adverts := m.run(t, 15*round); adverts > 2*500 {
			t.Errorf("seed %d: %d adverts crossed 500 links", seed, adverts)
		}
		for v, table := range m.tables {
			if table.Level(landmark) != None {
				t.Fatalf("seed %d: node %d still has the field", seed, v)
			}
		}
		m.tables[0].Hold(m.now, landmark, Top)
		m.run(t, 15*round)
		if v := slices.IndexFunc(m.tables, func(table *Table) bool { return table.Level(landmark) == None }); v >= 0 {
			t.Fatalf("seed %d: node %d has not heard that it is back", seed, v)
		}
	}
}

func TestOnlyTheStrongestWayUpCanEndAField(t *testing.T) {
	table := star(2)
	tell(table, 0, 0, advert{id: landmark, level: Top - 10*Neper})
	tell(table, 0, 1, advert{id: landmark, level: table.Level(landmark) + Neper/2})
	if tell(table, 0, 1, advert{id: landmark, final: true}); table.Level(landmark) == None {
		t.Error("a weak way has ended it")
	}
}

func TestLandmarksThatWereLostFarAwayAreDyingAtOnce(t *testing.T) {
	for hops := range uint8(farHops + 2) {
		table, next := star(2), star(1)
		for i := range wire.ID(severalLost) {
			tell(table, 0, 0, advert{id: landmark + 2*i, level: Top - 10*Neper})
		}
		_ = next.Hear(0, 0, table.Tell(1, nil, 1000))
		for i := range wire.ID(severalLost) {
			tell(table, 0, 0, advert{id: landmark + 2*i, hops: hops})
		}
		_ = next.Hear(0, 0, table.Tell(1, nil, 1000))
		if table.Dying(0) != (hops+1 >= farHops) || next.Dying(0) != (hops+2 >= farHops) {
			t.Errorf("after %d hops, dying is %t, and one hop on %t", hops, table.Dying(0), next.Dying(0))
		}
	}
}

func TestFieldsEndRightThoughLandmarksRetireReturnAndAreCutOff(t *testing.T) {
	for seed := range uint64(40) {
		m := ring(seed, 24, int(seed%30))
		idOf := func(v int) wire.ID { return landmark + wire.ID(2*v) }
		serves := make([]bool, len(m.tables))
		for range 150 {
			if v := m.dice.IntN(len(m.tables)); m.dice.IntN(3) > 0 {
				serves[v] = !serves[v]
				m.tables[v].Hold(m.now, idOf(v), Top*Level(wire.Bit(serves[v], 1)))
			} else {
				e := end{v, m.dice.IntN(len(m.peers[v]))}
				m.set(e, m.cut[e])
			}
			m.run(t, time.Duration(m.dice.IntN(8))*round)
		}
		m.run(t, 30*time.Second)
		for sink := range m.tables {
			m.checkClimb(t, idOf(sink), sink)
			joined := m.joined(sink)
			for v, table := range m.tables {
				if (table.Level(idOf(sink)) != None) != (joined[v] && serves[sink]) {
					t.Fatalf("seed %d: node %d has level %d for node %d", seed, v, table.Level(idOf(sink)), sink)
				}
			}
		}
	}
}

func TestALandmarksOwnOfferNeedsNoEpochOverALongerLink(t *testing.T) {
	for offer, taken := range map[Level]bool{Top: true, Top - Neper: false} {
		table := star(2)
		tell(table, 0, 0, advert{id: landmark, level: offer})
		table.Disconnect(0, 0)
		table.Connect(0, 0, NewCable(40*delayPerNeper, 1<<20), true)
		if tell(table, 0, 0, advert{id: landmark, level: offer}); (table.Level(landmark) != None) != taken {
			t.Errorf("an offer of %d gives the level %d", offer, table.Level(landmark))
		}
	}
}

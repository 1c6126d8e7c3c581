package field

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// star is one table with that many friends, on cables of 3 nepers.
func star(friends int) *Table {
	t := NewTable(1, func(int) {})
	t.Grow(friends)
	for slot := range friends {
		t.Connect(0, slot, NewCable(2*delayPerNeper, 1<<20), true)
	}
	return t
}

func tell(t *Table, now time.Duration, slot int, adverts ...advert) {
	for _, a := range adverts {
		t.hear(now, slot, a)
	}
}

// drain returns what the friend in a slot is told, and with what haste.
func drain(t *Table, slot int) (adverts []advert, haste Haste) {
	_, haste = t.Untold(slot)
	for in := wire.NewReader(t.Tell(slot, nil, 1<<20)); in.Len() > 0; {
		a, _ := readAdvert(in)
		adverts = append(adverts, a)
	}
	return adverts, haste
}

// relayed is a star whose friend 0 leads to a field's sink, and whose friend 1 has heard all and lies below.
func relayed(id wire.ID) (t *Table, level Level, now time.Duration) {
	t, level = star(2), Floor+100*Neper
	if id.Landmark() {
		level = Top - 10*Neper
	}
	tell(t, 0, 0, advert{id: id, level: level})
	tell(t, 0, 1, advert{id: id, level: t.Level(id) - 3*Neper})
	for range fineTicks {
		now += time.Second
		t.postpone(now, 0)
		t.tick(now)
	}
	drain(t, 0)
	drain(t, 1)
	return t, level, now
}

func TestChangesThatLeaveAWayUpAreToldOnceOnTheTick(t *testing.T) {
	for _, id := range []wire.ID{landmark, small} {
		table, level, now := relayed(id)
		was := table.Level(id)
		for _, by := range []Level{-2 * Neper, 2 * Neper, -3 * Neper / 2} {
			tell(table, now, 0, advert{id: id, level: level + by})
		}
		if told, _ := drain(table, 1); len(told) > 0 {
			t.Fatalf("%v was told before the tick", told)
		}
		table.Advance(table.Due())
		if told, haste := drain(table, 1); len(told) != 1 || told[0].level > was-Neper || haste != Routine {
			t.Fatalf("the tick told %v with haste %d", told, haste)
		}
		if !table.Quiet() {
			t.Error("another tick is due")
		}
	}
}

func TestLagPutsTheTickOff(t *testing.T) {
	table, level, now := relayed(small)
	table.Lag = 100 * time.Millisecond
	if tell(table, now, 0, advert{id: small, level: level + 2*Neper}); table.Due() < now+2*time.Second {
		t.Errorf("the tick is due in %v", table.Due()-now)
	}
}

func TestABetterWayToALandmarkWaitsForTheTickWhileProcessorsAreShort(t *testing.T) {
	for _, c := range []struct {
		id    wire.ID
		since time.Duration
		told  int
	}{{landmark, strainLasts / 2, 0}, {landmark, strainLasts, 1}, {small, 0, 1}} {
		table, level, now := relayed(c.id)
		table.Strained(now)
		tell(table, now+c.since, 0, advert{id: c.id, level: level + 3*leap, wanted: true})
		if told, _ := drain(table, 1); len(told) != c.told {
			t.Errorf("%+v: told %v", c, told)
		}
		table.Advance(table.Due())
		if told, _ := drain(table, 1); len(told) != 1-c.told {
			t.Errorf("%+v: the tick told %v", c, told)
		}
	}
}

func TestAHealGathersBetterWaysToLandmarksWhetherOrNotAPacketWaits(t *testing.T) {
	for _, c := range []struct {
		id               wire.ID
		since            time.Duration
		wanted, strained bool
		haste            Haste
	}{
		{id: landmark, haste: Better},
		{id: landmark, wanted: true, strained: true, haste: Better},
		{id: landmark, wanted: true, haste: Quick},
		{id: landmark, since: healLasts},
		{id: small},
	} {
		table, level, now := relayed(c.id)
		if table.Healing(now); c.strained {
			table.Strained(now)
		}
		tell(table, now+c.since, 0, advert{id: c.id, level: level + 3*leap, wanted: c.wanted})
		if told, haste := drain(table, 1); haste != c.haste {
			t.Errorf("%+v: told %v with haste %d", c, told, haste)
		}
	}
}

func TestABetterWayThatCameBeforeTheHealShowedIsToldThen(t *testing.T) {
	table, level, now := relayed(landmark)
	tell(table, now, 0, advert{id: landmark, level: level + 3*leap})
	table.Healing(now)
	if told, haste := drain(table, 1); len(told) != 1 || haste != Better {
		t.Errorf("told %v with haste %d", told, haste)
	}
}

func TestANewLinkIsToldOfLandmarksFirst(t *testing.T) {
	table := star(2)
	table.Disconnect(0, 1)
	tell(table, 0, 0, advert{id: small, level: Floor + 100*Neper}, advert{id: landmark, level: Top})
	table.Connect(0, 1, NewCable(2*delayPerNeper, 1<<20), true)
	if told, _ := drain(table, 1); len(told) != 2 || told[0].id != landmark {
		t.Errorf("it was told %v", told)
	}
}

func TestANewWayOrABusyFieldsSagDoesNotWaitForTheTick(t *testing.T) {
	for name, change := range map[string]advert{"rise": {level: 2 * leap, wanted: true}, "sag": {level: -Neper / 2, sag: 1}} {
		table, level, now := relayed(landmark)
		table.Connect(now, 0, NewCable(0, 1<<20), true) // this cable makes up no sag
		table.Connect(now, 1, NewCable(4*delayPerNeper, 1<<30), true)
		table.tick(now)
		drain(table, 1)
		if change.sag != 0 {
			table.Busy(now, landmark)
		}
		tell(table, now, 0, advert{id: landmark, level: level + change.level, sag: change.sag, wanted: change.wanted})
		if told, haste := drain(table, 1); len(told) != 1 || haste != Quick {
			t.Errorf("%s: told %v with haste %d", name, told, haste)
		}
	}
}

func TestAFarLandmarkHasAWiderDeadBand(t *testing.T) {
	table, level, now := relayed(landmark)
	far := level - 100*Neper
	tell(table, now, 1, advert{id: landmark})
	tell(table, now, 0, advert{id: landmark, level: far, epoch: 1})
	table.tick(now)
	drain(table, 1)
	tell(table, now, 0, advert{id: landmark, level: far + 3*Neper/2, epoch: 1})
	table.tick(now)
	if told, _ := drain(table, 1); len(told) > 0 || table.Len() != 1 {
		t.Errorf("%v was told", told)
	}
}

func TestALostWayIsToldAtOnceForALandmarkOrAPacket(t *testing.T) {
	for _, c := range []struct {
		id     wire.ID
		wanted bool
		packet func(*Table, time.Duration)
		haste  Haste
	}{
		{landmark, false, nil, Quick},
		{small, false, nil, 0},
		{small, true, nil, Quick},
		{small, false, func(t *Table, now time.Duration) { t.Follow(now, small) }, Urgent},
	} {
		table, level, now := relayed(c.id)
		tell(table, now, 0, advert{id: c.id, level: level - 5*Neper, wanted: c.wanted})
		if c.packet != nil {
			c.packet(table, now)
		}
		told, haste := drain(table, 1)
		if haste != c.haste || len(table.Currents(c.id, nil)) == 0 || haste != 0 && told[0].wanted != (c.id == small) {
			t.Errorf("%+v: told %v with haste %d", c, told, haste)
		}
	}
}

func TestAFriendWhoSendsAPacketHearsBeforeTheTick(t *testing.T) {
	table, level, now := relayed(small)
	tell(table, now, 0, advert{id: small, level: level - 2*Neper})
	misled := table.Misled(now, 1, small)
	if told, haste := drain(table, 1); misled || len(told) != 1 || haste != Routine {
		t.Errorf("misled is %t, and it was told %v with haste %d", misled, told, haste)
	}
}

func TestALostBatchIsToldAgainAsThingsAreNow(t *testing.T) {
	table, _, now := relayed(landmark)
	table.Hold(now, small, 2*Floor)
	tell(table, now, 0, advert{id: landmark})
	lost := table.Tell(1, nil, 1000)
	table.Hold(now, small, 3*Floor)
	drain(table, 1)
	table.Retell(now, 1, lost)
	told, _ := drain(table, 1)
	if want := []advert{{id: small, level: 3 * Floor, wanted: true}, {id: landmark}}; !slices.Equal(told, want) {
		t.Errorf("told %v", told)
	}
}

// Without the wave, nodes count the field down in steps, and every step is heard by all.
func TestADeadFieldGoesInOneWave(t *testing.T) {
	for seed := range uint64(10) {
		m := ring(seed, 200, 400)
		m.tables[0].Hold(0, landmark, Top)
		m.run(t, 20*time.Second)
		m.tables[0].Hold(m.now, landmark, None)
		if perLink := float64(m.run(t, 3*time.Second)) / 1200; perLink > 1.5 {
			t.Errorf("seed %d: %.2f adverts on each link", seed, perLink)
		}
		if v := slices.IndexFunc(m.tables, func(t *Table) bool { return t.Len() > 0 }); v >= 0 {
			t.Errorf("seed %d: node %d still holds the field", seed, v)
		}
	}
}

func TestAFieldComesBackRightAfterItsDeath(t *testing.T) {
	for seed := range uint64(10) {
		m := ring(seed, 60, 100)
		m.tables[0].Hold(0, landmark, Top)
		m.run(t, 10*time.Second)
		for slot := range m.peers[0] {
			m.set(end{0, slot}, false)
		}
		m.run(t, 2*time.Second)
		m.tables[0] = NewTable(seed, func(int) {})
		m.tables[0].Grow(len(m.peers[0]))
		m.tables[0].Hold(m.now, landmark, Top)
		m.set(end{0, 0}, true) // by a worse way than before
		m.run(t, 1500*time.Millisecond)
		if v := slices.IndexFunc(m.tables, func(t *Table) bool { return t.Len() == 0 }); v >= 0 {
			t.Errorf("seed %d: the field is not back at node %d", seed, v)
		}
	}
}

func TestAFrontThatComesAfterTheEchoesNeedsNoEpoch(t *testing.T) {
	table, level, now := relayed(landmark)
	tell(table, now, 0, advert{id: landmark})
	if tell(table, now, 0, advert{id: landmark, level: level - 10*Neper}); table.Len() != 0 {
		t.Fatal("a lower offer was taken while an echo was left")
	}
	tell(table, now, 0, advert{id: landmark})
	tell(table, now, 1, advert{id: landmark})
	if tell(table, now, 0, advert{id: landmark, level: level - 10*Neper}); table.Len() != 1 {
		t.Fatal("the front was not taken")
	}
}

func TestUnknownCodesAndNumbersAreSkipped(t *testing.T) {
	b := append(wire.AppendID(nil, landmark), (codeLevel-1)<<countBits|2, 0xff, 1, 9)
	b = binary.AppendUvarint(wire.AppendID(b, small), uint64(codeLevel+2*Floor)<<countBits|5)
	b = advert{id: landmark + 2, level: Top}.append(append(b, 0, 0, 0, 0xff, 1, 9))
	table := star(1)
	if err := table.Hear(0, 0, b); err != nil || table.Len() != 2 || table.FriendLevel(small, 0) != 2*Floor {
		t.Errorf("%d fields, and the error is %v", table.Len(), err)
	}
}

func TestAWayHasTheTightestLimitOfItsLinks(t *testing.T) {
	m := newMesh(1, 5)
	for i := range 4 {
		m.join(i, i+1, 10*time.Millisecond)
	}
	m.tables[0].Hold(0, landmark, Top)
	m.run(t, 5*time.Second)
	m.tables[1].SetLimit(m.now, 0, Limit{Thin: 3, Load: 1})
	m.tables[2].SetLimit(m.now, 0, Limit{Thin: 1, Load: 5})
	m.tables[3].SetLimit(m.now, 1, Limit{Thin: 9}) // it leads away from the sink
	if m.run(t, 4*round); m.tables[4].Limit(landmark).Load != 5 {
		t.Fatal("the load waited for the tick")
	}
	m.run(t, 2*time.Second)
	if far, want := m.tables[4], (Limit{3, 5}); far.Limit(landmark) != want || far.Tightest() != want {
		t.Fatalf("the limit is %v, and the tightest %v", far.Limit(landmark), far.Tightest())
	}
	m.tables[1].SetLimit(m.now, 0, Limit{})
	m.tables[2].SetLimit(m.now, 0, Limit{})
	if m.run(t, 2*time.Second); m.tables[4].Tightest() != (Limit{}) {
		t.Fatalf("%v is left", m.tables[4].Tightest())
	}
}

func TestRoutineNewsThatFindsNoRideIsOverdueAfterATick(t *testing.T) {
	for _, moreNews := range []bool{false, true} {
		table, level, now := relayed(landmark)
		table.held = fewFields
		tell(table, now, 0, advert{id: landmark, level: level + 2*Neper})
		now = table.Due()
		if table.Advance(now); moreNews {
			tell(table, now, 0, advert{id: landmark, level: level + 2*Neper})
		}
		if _, haste := table.Untold(1); haste != Routine || table.Due() != now+table.period() {
			t.Fatalf("after the tick the haste is %d, and the next work is in %v", haste, table.Due()-now)
		}
		table.Advance(table.Due())
		if _, haste := table.Untold(1); haste != Routine|Overdue {
			t.Errorf("a tick later the haste is %d", haste)
		}
	}
}

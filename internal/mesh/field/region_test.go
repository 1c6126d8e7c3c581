package field

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// The landmark lay in a hamlet that has lost its fibre. Its field comes again from the gate while echoes of the old one are about.
func TestARegionalFieldRevivesNoEcho(t *testing.T) {
	const toGate, other = 0, 1
	table := star(2)
	tell(table, 0, other, advert{id: landmark, level: Top - 10*Neper})
	tell(table, 0, other, advert{id: landmark})
	tell(table, time.Second, toGate, advert{id: landmark, level: Floor + 20*Neper, epoch: 1, label: inner})
	if !table.IsRegional(landmark) {
		t.Fatal("the gate's field is not taken")
	}
	if tell(table, time.Second, other, advert{id: landmark, level: Top - 40*Neper}); table.Level(landmark) >= regionalBelow {
		t.Error("the echo is taken")
	}
	if tell(table, time.Second, other, advert{id: landmark, level: Top - 10*Neper, epoch: 2}); table.Level(landmark) < regionalBelow {
		t.Error("the live field is not taken")
	}
}

func TestAMakeshiftLandmarkIsShunnedOnlyWhileTheWorldIsHeard(t *testing.T) {
	const toWorld, toHamlet, known = 0, 1, landmark + 2
	table := star(2)
	world := func(level Level) {
		for i := range wire.ID(manyLandmarks) {
			tell(table, 0, toWorld, advert{id: (i+1)<<40 | 1, level: level})
		}
		table.SetMakeshift(0, false)
	}
	world(Top - 10*Neper)
	tell(table, 0, toHamlet, advert{id: known, level: Top - Neper})
	tell(table, 0, toHamlet, advert{id: known, level: Top - Neper, mark: makeshift}, advert{id: landmark, level: Top - Neper, mark: makeshift})
	if table.Level(known) == None || table.Level(landmark) != None {
		t.Errorf("the field that it had is at %d, and the new one at %d", table.Level(known), table.Level(landmark))
	}
	world(None)
	if adverts, _ := drain(table, toHamlet); !slices.Contains(adverts, advert{again: true}) {
		t.Error("it does not ask for what it has shunned")
	}
}

func TestAGateLowersTheFieldsOfAHamletAndNotThoseOfATown(t *testing.T) {
	for beyond, lowered := range map[wire.ID]bool{mostRegional: true, mostRegional + 1: false} {
		table := gateOf(100, VeryThin)
		table.SetWardship(Wardship{Level: Floor + 10*Neper})
		runFor(table, time.Second, 2*time.Second)
		for i := range beyond {
			tell(table, 2*time.Second, radioSlot, advert{id: landmark + 2*i, level: Top - Neper})
		}
		if runFor(table, 2*time.Second, 3*time.Second); table.IsRegional(landmark) != lowered || table.IsInner(landmark) == lowered {
			t.Errorf("with %d landmarks beyond, one is at %d", beyond, table.Level(landmark))
		}
	}
}

package field

import (
	"testing"
	"time"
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

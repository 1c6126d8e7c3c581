package field

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

const wireSlot, radioSlot = 0, 1

// gateOf has so many landmarks by wire, and a radio that is that thin.
func gateOf(landmarks int, thin uint8) *Table {
	t := star(2)
	t.SetLimit(0, radioSlot, Limit{Thin: thin})
	for i := range landmarks {
		tell(t, 0, wireSlot, advert{id: wire.ID(i+1)<<40 | 1, level: Top - 10*Neper})
	}
	runFor(t, 0, time.Second)
	return t
}

func runFor(t *Table, from, to time.Duration) {
	for now := from; now <= to; now += gateReviewGap {
		t.Advance(now)
	}
}

func TestALargerNetworkGatesFasterLinks(t *testing.T) {
	for _, c := range []struct {
		landmarks int
		thin      uint8
		parts     bool
	}{{16, VeryThin, true}, {31, VeryThin - 1, false}, {32, VeryThin - 1, true}, {100, VeryThin - 3, false}, {128, VeryThin - 3, true}, {250, VeryThin - 4, false}} {
		if got := gateOf(c.landmarks, c.thin).Parts(radioSlot); got != c.parts {
			t.Errorf("%+v: it withholds fields: %t", c, got)
		}
	}
}

// The friend's weight is what a hamlet's gate has just after its fibre is back, and what a large town's has for good.
func TestASideThatIsLittleHeavierMustStaySoToBeTheWorld(t *testing.T) {
	table := gateOf(63, VeryThin)
	exit := advert{id: landmark, level: Top - 10*Neper, label: label(weigh(64, landmark))<<weightShift | atGate}
	tell(table, time.Second, radioSlot, exit)
	if runFor(table, time.Second, gateHealsIn); table.World().Exit != 0 || table.ports[radioSlot].crossing != tellsExits {
		t.Error("the mainland has become a stub at once")
	}
	if runFor(table, gateHealsIn, 2*gateHealsIn); table.World().Exit != landmark || table.ports[radioSlot].crossing == tellsExits {
		t.Error("it never gives way")
	}
}

// The exit has the lowest ID, so its label from before its death outweighs the side that is left.
func TestADeadExitsEchoFromAStubMakesNoStubOfTheWorld(t *testing.T) {
	table := gateOf(20, VeryThin)
	dead := table.gate.exits[0]
	echo := advert{id: dead, level: Top - 50*Neper, label: table.gate.label}
	tell(table, time.Second, wireSlot, advert{id: dead})
	runFor(table, time.Second, 2*time.Second)
	tell(table, 2*time.Second, radioSlot, echo)
	for now := 2 * time.Second; now < gateEchoLife; now += gateReviewGap {
		if table.Advance(now); table.Level(dead) != None || table.World().Exit != 0 {
			t.Fatalf("after %s the dead exit is at %d, in %+v", now, table.Level(dead), table.World())
		}
	}
	if runFor(table, gateEchoLife, 2*gateEchoLife); table.FriendLevel(dead, radioSlot) == None {
		t.Error("an offer that has lasted is still left out")
	}
}

// A blackout takes the friend, and the landmark with the lowest ID, which the friend had given as an exit.
func TestADeadFriendsExitsMakeNoStubOfTheWorld(t *testing.T) {
	table := gateOf(20, VeryThin)
	exit := advert{id: table.gate.exits[0], level: Top - 10*Neper, label: table.gate.label | atGate}
	tell(table, time.Second, radioSlot, exit)
	tell(table, time.Second, wireSlot, advert{id: exit.id})
	runFor(table, time.Second, 10*time.Second)
	if adverts, _ := drain(table, radioSlot); table.World().Exit != 0 || !slices.Contains(adverts, advert{again: true}) {
		t.Errorf("it is in %+v, and tells %v", table.World(), adverts)
	}
	tell(table, 10*time.Second, radioSlot, exit)
	if runFor(table, 10*time.Second, 20*time.Second); table.World().Exit != exit.id {
		t.Error("it does not give way to a friend that says so again")
	}
}

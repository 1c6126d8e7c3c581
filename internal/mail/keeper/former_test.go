package keeper

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

func removedOwner(t *testing.T) *desk {
	d := (&desk{T: t}).boot(0)
	d.ask().tell(batch(1, 2), Message{Verb: Refill}).sync()
	d.keeper.SetFriends(nil)
	d.runFor(0)
	return d
}

func (d *desk) runFor(span time.Duration) {
	for now := time.Duration(0); now <= span+time.Hour; now += time.Hour {
		d.keeper.Advance(now)
		d.sync()
	}
}

func TestACardThatComesBackFindsItsShelfWhole(t *testing.T) {
	d := removedOwner(t)
	d.keeper.SetFriends([]identity.Name{"owner"})
	v := d.ask()
	if v.want(2, run(1, 2)); !v.answer.Whole {
		t.Error("it admits a loss")
	}
}

func TestAFormerFriendMayOnlyCatchUp(t *testing.T) {
	d := removedOwner(t)
	if d.give(Frame{Kind: Ask, Question: 99}); d.frames[len(d.frames)-1].Kind != Stranger {
		t.Error("an open owner would go on counting on it")
	}
	d.behind = true
	d.ask().want(2, run(1, 2))
	if f := d.frames[len(d.frames)-1]; f.Room > 0 || f.Spare == 0 {
		t.Errorf("it has room for %d bytes, and %d to spare", f.Room, f.Spare)
	}
}

func TestAFormerFriendsShelfLastsThirtyDaysThroughRestarts(t *testing.T) {
	d := removedOwner(t)
	d.runFor(20 * 24 * time.Hour)
	d.boot(0).runFor(0) // the card is back, so the count begins again
	for day := 1; day <= 30; day++ {
		d.boot(0).keeper.SetFriends(nil)
		d.runFor(24 * time.Hour)
		if first, next := d.Span("owner"); (first == next) != (day == 30) {
			t.Fatalf("%d records on day %d", next-first, day)
		}
	}
	d.give(Frame{Kind: Ask, Question: 99, Behind: true})
	if f := d.frames[len(d.frames)-1]; f.Kind != Stranger || f.Unused || f.Erased.Place != 2 {
		t.Errorf("a catch-up is told %+v", f)
	}
}

func TestAFormerFriendsShelfLeavesRoomForANewFriend(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	big := batch(1, 1)
	big.Sealed = make([]byte, 400<<10)
	before, _ := d.keeper.room(d.keeper.shelf("owner"))
	d.ask().tell(big).sync()
	d.keeper.SetFriends([]identity.Name{"new"})
	if room, _ := d.keeper.room(d.keeper.shelf("new")); room != before || d.keeper.Bytes() < 400<<10 {
		t.Errorf("it has %d of %d bytes, beside %d", room, before, d.keeper.Bytes())
	}
}

func TestAShelfSaysThatItLapsedUntilItsOwnerIsBack(t *testing.T) {
	d := removedOwner(t).boot(0)
	d.behind = true
	if d.ask().tell(Message{Verb: Mark}).sync(); !d.ask().answer.Lapsed {
		t.Error("a restart or a catch-up has ended that")
	}
	d.behind = false
	d.ask().tell(Message{Verb: Mark}).runFor(0)
	if d.boot(0).ask().answer.Lapsed {
		t.Error("it still says so")
	}
}

// A catch-up takes a farewell that is no older than the shelf's highest mark for one that its settings do not know of.
func TestNoBatchOfAnOwnerThatIsBackIsStoredUnderItsFarewell(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.ask().tell(batch(1, 2), Message{Verb: Refill}).sync()
	d.keeper.HearFarewell("owner", &Frame{Kind: Stranger, Erased: run(3, 3).Mark})
	d.runFor(time.Hour)
	v := d.boot(0).ask()
	if !v.answer.Left {
		t.Fatal("it has not heard the farewell")
	}
	v.tell(batch(4, 5)).sync()
	if v = d.boot(0).ask(); v.answer.Highest.Place != 5 || v.answer.Left {
		t.Errorf("after a restart it has place %d, and says that its owner has left: %v", v.answer.Highest.Place, v.answer.Left)
	}
}

package keeper

import (
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

func TestDamageMakesAShelfAdmitALossUntilItIsRefilled(t *testing.T) {
	for _, running := range []bool{false, true} {
		d := (&desk{T: t}).boot(0)
		v := d.ask().tell(batch(1, 1), batch(2, 2), Message{Verb: Refill})
		d.sync()
		d.Damage(func(_ string, index uint64) bool { return index == 2 })
		if running {
			v.tell(Message{Verb: Fetch, Run: run(1, 2)})
		} else {
			d.boot(0)
		}
		d.ask().tell(batch(3, 3)).sync() // the damaged record is dropped
		v = d.boot(0).ask()
		v.want(3, run(1, 1), run(3, 3))
		v.tell(Message{Verb: Refill}).sync()
		if after := d.boot(0).ask().answer.Whole; v.answer.Whole || !after {
			t.Errorf("found while running: %t. It is whole before the refill: %t, and after: %t", running, v.answer.Whole, after)
		}
	}
}

func TestAShelfThatAwaitsItsFirstRefillAdmitsOnlyARealLoss(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(d *desk)
		admits    bool
	}{
		"nothing": {func(*desk) {}, false},
		"damage that is mended": {func(d *desk) {
			d.Damage(func(_ string, index uint64) bool { return index == 2 })
			d.boot(0).ask().tell(batch(3, 3)).sync()
		}, true},
		"a full disk, with marks in memory": {func(d *desk) {
			d.SetFree(-disk.FullReserve * 4 / 5)
			d.ask().sync()
		}, true},
	} {
		d := (&desk{T: t}).boot(0)
		d.ask().tell(batch(1, 1), batch(2, 2)).sync()
		c.meanwhile(d)
		if answer := d.boot(0).ask().answer; answer.AdmitsLoss() != c.admits {
			t.Errorf("after %s it answers %+v", name, answer)
		}
	}
}

func TestAShelfKeepsTheSafeMarkUntilItIsErased(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	safe := run(7, 7).Mark
	d.ask().tell(batch(1, 1), Message{Verb: Mark, State: State{Safe: safe}}, Message{Verb: Refill, State: State{Safe: run(3, 3).Mark}}).sync()
	v := d.boot(0).ask()
	if v.want(7, run(1, 1)); v.answer.Safe != safe {
		t.Error(v.answer.Safe)
	}
	v.tell(Message{Verb: Erase}).sync()
	v = d.ask()
	if v.want(0); v.answer.Whole || !v.answer.Safe.None() {
		t.Errorf("%+v", v.answer)
	}
}

func TestLabelsDoNotFillADiskThatHasNoRoom(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.keeper.limit = DefaultLimit
	v := d.ask()
	for i := range uint64(200) {
		v.tell(Message{Verb: Batch, Run: run(i+1, i+1), Sealed: make([]byte, 60_000)}).sync()
	}
	d.SetFree(0)
	for range 1000 {
		v.tell(Message{Verb: Friends, State: State{Friends: string(make([]byte, 1000))}}).sync()
	}
	if free := d.Room().Free; free < -2*wasteSlack {
		t.Errorf("they have taken %d bytes of the reserve", -free)
	}
}

func TestUnknownVerbsAndFieldsAreSkipped(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	v := d.ask()
	v.stream.Write([]byte{0x7f, 1, 2, 3})
	v.stream.Write(slices.Concat((&Message{Verb: Mark, State: State{Highest: run(9, 9).Mark}}).Encode(), []byte("more")))
	v.tell(batch(1, 1)).sync()
	d.ask().want(9, run(1, 1))
}

func TestABatchThatIsReadAgainIsListedThoughItsOwnerHasTrimmed(t *testing.T) {
	d, late := (&desk{T: t}).boot(0), batch(1, 1)
	d.ask().tell(batch(3, 3), Message{Verb: Drop, Floor: run(3, 3).Mark}).sync()
	log := d.Logs()[0]
	d.Memory.Commit(log, disk.Write{Append: [][]byte{late.Encode()}})
	d.Memory.Complete(log)
	d.boot(0).ask().want(3, run(1, 1), run(3, 3))
}

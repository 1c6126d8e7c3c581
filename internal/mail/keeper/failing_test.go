package keeper

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
)

func TestAKeeperWhoseWriteHangsAnswersAndTakesNoSafeMark(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.ask().tell(batch(1, 2))
	d.keeper.Advance(hungAfter)
	d.writing = false // so that it does not end
	d.ask().tell(Message{Verb: Mark, State: State{Safe: run(9, 9).Mark}})
	if kind := d.frames[len(d.frames)-1].Kind; kind != Stale {
		t.Errorf("a safe mark got a frame of kind %#x", kind)
	}
	v := d.ask()
	v.want(2)
	v.tell(Message{Verb: Mark, State: State{Highest: run(5, 5).Mark}})
	if f := d.frames[len(d.frames)-1]; f.Stored != v.stream.Acked() || f.Room+f.Spare != 0 {
		t.Fatalf("the mark was answered with %+v", f)
	}
	d.writing = true
	d.sync()
	d.keeper.Advance(2 * hungAfter)
	d.sync()
	d.boot(0).ask().want(5, run(1, 2))
}

func TestALaterFriendGetsOnlyWhatEarlierOnesHaveLeft(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.keeper.limit = DefaultLimit
	d.SetFree(8 << 20)
	for place := uint64(1); place <= 60; place++ {
		d.ask().tell(Message{Verb: Batch, Run: run(place, place), Sealed: make([]byte, 64<<10)}).sync()
	}
	d.keeper.SetFriends([]identity.Name{"owner", "later"})
	if room, _ := d.keeper.room(d.keeper.shelf("later")); d.keeper.Bytes() < 60<<16 || d.keeper.Bytes()+room > 4<<20 {
		t.Errorf("the first holds %d bytes, and the second may add %d", d.keeper.Bytes(), room)
	}
}

func TestABatchThatAnAnswerOfferedCanBeFetchedAfterTheDiskIsMended(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.ask().tell(batch(1, 2))
	d.Memory, d.writing = disk.Memory{}, false
	d.keeper.Synced("owner", errors.New("it fails"))
	d.behind = true
	v := d.ask()
	if len(v.answer.Unsynced) != 1 {
		t.Fatalf("the answer offers %v", v.answer.Unsynced)
	}
	d.keeper.Advance(retryGap)
	d.sync()
	before := len(d.frames)
	v.tell(Message{Verb: Fetch, Run: run(1, 2)})
	for _, f := range d.frames[before:] {
		v.stream.Receive(0, f.Segment)
	}
	if got, _, _ := v.stream.Read(); !slices.Equal(got, new(batch(1, 2)).Encode()) {
		t.Errorf("the fetch brought %x", got)
	}
}

func TestSlowWritesDoNotKeepEachOtherHung(t *testing.T) {
	k := (&desk{T: t}).boot(0).keeper
	k.SetFriends([]identity.Name{"a", "b", "c"})
	hangs := func(owner identity.Name, from, to time.Duration) bool {
		s := k.shelf(owner)
		s.writing, s.triedAt = k.newWrite(s), from
		k.mend(to, s)
		return s.hung
	}
	if !hangs("a", 0, hungAfter) || !hangs("b", hungAfter, hungAfter+hungTooAfter) {
		t.Fatal("a write during the stall is not hung")
	}
	if k.Synced("a", nil); hangs("c", hungAfter+hungTooAfter, hungAfter+3*hungTooAfter) {
		t.Error("a write that began after the stall is hung")
	}
}

func TestAWriteIsNotHungForTheTimeThatItWaitedForAnEarlierOne(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	k := d.keeper
	k.SetFriends([]identity.Name{"a", "b", "c"})
	for i, owner := range []identity.Name{"a", "b", "c"} {
		s := k.shelf(owner)
		s.writing, s.triedAt = k.newWrite(s), time.Duration(i)
		s.writing.began = s.triedAt
	}
	k.Synced("b", nil)
	a, c := k.shelf("a"), k.shelf("c")
	k.mend(10*time.Second, c)
	k.mend(hungAfter+time.Second, c)
	if k.mend(hungAfter+time.Second, a); !a.hung || c.hung {
		t.Errorf("the earlier write is hung: %v, and the later one: %v", a.hung, c.hung)
	}
}

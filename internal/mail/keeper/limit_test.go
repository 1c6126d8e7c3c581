package keeper

import (
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

// An owner takes all that it is offered, spare room included, at each boot of its keeper.
func TestTheLimitBoundsAllCopiesOverAnyNumberOfBoots(t *testing.T) {
	for _, friends := range [][]identity.Name{{"owner"}, {"owner", "a", "b", "c"}} {
		d, place := &desk{T: t}, uint64(1)
		for range 5 {
			d.boot(0).keeper.SetFriends(friends)
			for v := d.ask(); ; place++ {
				if f := d.frames[len(d.frames)-1]; f.Room+f.Spare < 6000 {
					break
				}
				v.tell(Message{Verb: Batch, Run: run(place, place), Sealed: make([]byte, 5000)}).sync()
			}
			if kept, most := d.keeper.Bytes(), d.keeper.limit/int64(len(friends)); kept > most || kept < most-10_000 {
				t.Fatalf("%d bytes are kept for one of %d friends, which may have %d", kept, len(friends), most)
			}
		}
	}
}

func TestAShelfThatIsOverALoweredLimitHasRoomOnlyToTrim(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	v := d.ask()
	for place := range uint64(100) {
		v.tell(Message{Verb: Batch, Run: run(place+1, place+1), Sealed: make([]byte, 5000)}).sync()
	}
	d.boot(0).keeper.limit = 256 << 10
	d.ask()
	if f := d.frames[len(d.frames)-1]; f.Room > -f.Spare/2 || f.Room+f.Spare < 64<<10 {
		t.Errorf("it has room %d, and %d spare", f.Room, f.Spare)
	}
}

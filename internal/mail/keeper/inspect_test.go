package keeper

import (
	"slices"
	"testing"
)

func TestABatchBelowTheFloorIsNoCopyThoughItIsOnTheDisk(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	v := d.ask()
	for _, m := range []Message{batch(3, 4), batch(1, 2), {Verb: Drop, Floor: run(3, 3).Mark}} {
		v.tell(m)
		d.sync()
	}
	if first, next := d.Span("owner"); next-first != 3 {
		t.Fatalf("the disk has %d records", next-first)
	}
	kept := batch(3, 4)
	if got := slices.Collect(Inspect(d, "owner")); len(got) != 1 || !slices.Equal(got[0], kept.Encode()) {
		t.Errorf("the copies are %v", got)
	}
}

package keeper

import (
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestAnOldCopyLeavesRoomForItsRefillAndIsNoMark(t *testing.T) {
	d := &desk{T: t}
	d.Memory.Commit("owner", disk.Write{Append: [][]byte{ParcelRecord(mark.Mark{Place: 1, Boot: ParcelBoot(7)}, make([]byte, 900<<10))}})
	d.Complete("owner")
	answer := d.boot(1).ask().answer
	room, spare := d.keeper.room(d.keeper.shelf("owner"))
	if room+spare != 1<<20 || answer.Whole || !answer.Highest.None() || len(answer.Held) != 1 || !IsParcel(answer.Held[0].Mark) {
		t.Errorf("room %d, answer %+v", room, answer)
	}
}

// A store of format 2 has no note of what it erased, so every name counts as erased.
func TestAShelfThatStillBeginsWithItsParcelCanSayThatItNeverHeldABatch(t *testing.T) {
	parcel := func(place uint64) []byte {
		return ParcelRecord(mark.Mark{Place: place, Boot: ParcelBoot(7)}, []byte("old"))
	}
	first := batch(1, 2)
	for name, c := range map[string]struct {
		then           disk.Write
		damaged, epoch uint64
		unused         bool
	}{
		"as it was converted":             {unused: true},
		"with a batch":                    {then: disk.Write{Append: [][]byte{first.Encode()}}},
		"with a damaged batch":            {then: disk.Write{Append: [][]byte{first.Encode()}}, damaged: 3},
		"rewritten, as after such damage": {then: disk.Write{Append: [][]byte{parcel(1), parcel(2)}, DropBelow: 3}},
		"erased":                          {then: disk.Write{Erase: true}},
		"on a disk that was put back":     {epoch: 9},
	} {
		d := &desk{T: t}
		for _, w := range []disk.Write{{Append: [][]byte{parcel(1), parcel(2)}}, c.then} {
			d.Memory.Commit("owner", w)
			d.Complete("owner")
		}
		d.Damage(func(_ string, index uint64) bool { return index == c.damaged })
		d.boot(c.epoch).keeper.NoteErasures(AllErased)
		if answer := d.ask().answer; answer.Unused != c.unused {
			t.Errorf("%s: %+v", name, answer)
		}
	}
}

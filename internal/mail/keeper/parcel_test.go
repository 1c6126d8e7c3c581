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

package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
)

// Seed 77301005 of the search once showed this.
func TestDamageToAnotherRecordTakesNoEntryBehindAnUnwritableFriend(t *testing.T) {
	t.Parallel()
	w := stranded(t)
	_, own := w.Disk("clinic").Span(disk.Own)
	w.try("clinic", labelled("home", "its own letter", 0))
	w.Run(3 * time.Second)
	id := w.accept(due("clinic", "m1", time.Hour)).ID
	listed := func() bool { page, _ := w.page(new(string)); return slices.Contains(page, "m1") }
	w.within(resumption, "it to be listed", listed)
	w.Run(time.Minute)
	w.Kill("clinic")
	w.Damage("clinic", func(log string, i uint64) bool { return log == disk.Own && i == own })
	w.Start("clinic")
	w.Run(resumption)
	w.SetDiskFailing("c1", false)
	if w.Run(2 * resumption); !listed() {
		t.Errorf("the disk had it whole, but the inbox lacks it, and it is %s", w.state(id))
	}
}

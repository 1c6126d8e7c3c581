package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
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

func TestDamageToAnotherRecordTakesNoListedEntryThatIsPastItsDeadline(t *testing.T) {
	t.Parallel()
	for _, listedFor := range []time.Duration{0, time.Minute} {
		for _, known := range []time.Duration{0, 3 * time.Second} { // that the friend has failed, as the letter comes
			for _, c := range []struct{ mendedFirst, copied bool }{{false, false}, {true, false}, {false, true}} {
				w := stranded(t)
				_, own := w.Disk("clinic").Span(disk.Own)
				if c.copied { // so the damage leaves no hole
					own--
				}
				w.Send("clinic", labelled("nobody", "its own letter", 0))
				w.Run(known)
				id := w.accept(due("clinic", "m1", 20*time.Second)).ID
				early := &reader{towns: w}
				for end := w.Now() + resumption; !slices.Contains(early.had, "m1") && w.Now() < end; w.Run(ms / 10) {
					page, _ := w.page(&early.cursor)
					early.had = append(early.had, page...)
				}
				w.Run(listedFor)
				w.CutPower("clinic")
				w.Damage("clinic", func(log string, i uint64) bool { return log == disk.Own && i == own })
				w.restart("c1", func(name identity.Name) { w.SetDiskFailing(name, !c.mendedFirst) })
				w.Run(resumption)
				w.Start("clinic")
				w.Run(resumption)
				w.SetDiskFailing("c1", false)
				w.become(resumption, "delivered", id)
				early.gets("m0", "m1")
				(&reader{towns: w}).gets("m0", "m1")
			}
		}
	}
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/local"
)

// keepOutlines leaves a node's disk only stubs of its notes.
func (w *towns) keepOutlines(name identity.Name) {
	d, outlines := w.Disk(name), map[uint64][]byte{}
	for i, end := d.Span(disk.Own); i < end; i++ {
		record := d.Read(disk.Own, i)
		run, body, err := local.ParseOnDisk(record)
		if err != nil {
			continue
		}
		outline := (&batch.Batch{Run: run}).Blank(body, func(r batch.Record) []byte {
			if r.Data[0] >= maillog.AsideKind && len(r.Data) > 1000 {
				return []byte{batch.KindStub, 1, r.Data[0]}
			}
			return nil
		})
		if outline != nil {
			outlines[i] = slices.Concat(record[:len(record)-len(body)], outline)
		}
	}
	d.Commit(disk.Own, disk.Write{Replace: outlines})
	d.Complete(disk.Own)
}

func TestAStoreWithOutlinesFetchesTheirBulk(t *testing.T) {
	for name, meanwhile := range map[string]func(w *towns){
		"nothing":   func(*towns) {},
		"power cut": func(w *towns) { w.Run(20 * time.Second); w.CutPower("home"); w.Start("home") },
		"its holder is off": func(w *towns) {
			w.Kill("h2")
			w.restart("h1", w.Wipe)
			w.Run(2 * time.Hour)
			w.Start("h2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := withNotes(t, 2)
			w.restart("home", w.keepOutlines)
			meanwhile(w)
			w.getsNotes(manyNotes)
			w.Kill("h2")
			w.lose("home")
			if notes, err := w.notes(); len(notes) != manyNotes {
				t.Errorf("after a restart it has %d notes: %v", len(notes), err)
			}
		})
	}
}

func TestOutlinesWhoseBulkIsLostCostOneCatchUp(t *testing.T) {
	w := withNotes(t, 2)
	w.each(w.Kill, "home", "h1", "h2")
	w.each(w.Wipe, "h1", "h2")
	w.keepOutlines("home")
	w.each(w.Start, "home", "h1", "h2")
	w.getsNotes(0)
	w.Kill("h2")
	w.lose("home")
	w.become(resumption, "delivered", w.write(0, "m1")...)
}

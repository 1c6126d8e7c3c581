package local

import (
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
)

// A closed log cannot tell which rows of a replaced batch are live. So it can drop such a batch only once all its spare records
// lie at the disk's end. That is the batch's salvage. It never counts as the batch, and serves only the next opening's rescue.

// Salvage has the first batches of the disk salvaged and dropped, a few at a time. A failed write ends that.
func (d *Disk) Salvage(batches []*batch.Batch) { d.toSalvage = batches }

// commitSalvage takes little room before it frees some. A state goes with it, as it may drop the last one.
func (d *Disk) commitSalvage(now time.Duration, provisional bool) {
	_, index := d.host.Span(disk.Own)
	change := disk.Write{Append: [][]byte{d.State.Encode()}, Provisional: provisional}
	most := int(d.host.Room().Reserve / 16)
	for read, size := 0, 0; len(d.toSalvage) > 0 && read < StepSize && size <= most; d.toSalvage = d.toSalvage[1:] {
		b := d.toSalvage[0]
		body := d.Body(b)
		if body == nil { // the store has broken
			d.toSalvage = nil
			return
		}
		if spares := b.Spares(body); spares != nil {
			change.Append, size = append(change.Append, encodeOnDisk(salvagedOnDisk, b.Run, spares)), size+len(spares)
		}
		change.DropBelow, read = b.Index+1, read+b.Size
	}
	d.inFlight, d.committedAt = &commit{restates: true, firstIndex: index + 1}, now
	d.host.Commit(disk.Own, change)
}

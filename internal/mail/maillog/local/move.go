package local

import (
	"time"

	"harborline.example/voltmesh/internal/disk"
)

// commitMove writes the records of Moving again, as they are. Until the first ones are dropped, a scan goes by those.
func (d *Disk) commitMove(now time.Duration, provisional bool) {
	_, index := d.host.Span(disk.Own)
	c, change := &commit{firstIndex: index}, disk.Write{Provisional: provisional}
	for _, b := range d.Moving {
		if record := d.host.Read(disk.Own, b.Index); record != nil { // else the store has broken
			c.moved, change.Append = append(c.moved, b), append(change.Append, record)
		}
	}
	if c.moved == nil {
		d.Moving = nil
		return
	}
	d.inFlight, d.committedAt = c, now
	d.host.Commit(disk.Own, change)
}

func (d *Disk) endMove(c *commit, err error) {
	if d.Moving = nil; err != nil {
		d.Restate = true // only another write can show that the failure has passed
		return
	}
	for i, b := range c.moved {
		b.Index = c.firstIndex + uint64(i)
	}
}

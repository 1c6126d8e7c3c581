package local

import (
	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/past"
)

// StepSize is about the bytes of a large log that are read at a time, as the node relays nothing while a call lasts.
const StepSize = 1 << 20

// A scanner reads the node's disk.
type scanner struct {
	found *Scan
	index uint64
}

// A Scan is all that the node's disk has.
type Scan struct {
	*past.Findings
	State  State
	stated bool
	gaps
}

// Scanning reports whether a scan has begun, and needs further steps.
func (d *Disk) Scanning() bool { return d.scanner != nil }

// StopScan has the next step begin anew.
func (d *Disk) StopScan() { d.scanner = nil }

func (d *Disk) scan() (found *Scan) {
	for found == nil {
		found = d.ScanStep()
	}
	return found
}

// ScanStep returns nil until it has read all.
func (d *Disk) ScanStep() *Scan {
	first, next := d.host.Span(disk.Own)
	if d.scanner == nil {
		d.scanner = &scanner{&Scan{Findings: &past.Findings{Boots: past.Lineage{}}}, first}
	}
	found, bytes := d.scanner.found, 0
	for index := d.scanner.index; index < next; index++ {
		if d.scanner.index = index; bytes >= StepSize {
			return nil
		}
		record := d.host.Read(disk.Own, index)
		bytes += len(record)
		if s, err := parseState(record); err == nil {
			found.State, found.stated, d.stateAt = s, true, index
			if s.Cause != "" && !s.Began(OwnsHalf) {
				found.behindAt = index
			}
		} else if run, body, err := ParseOnDisk(record); err == nil && record[0] == salvagedOnDisk {
			found.AddSalvage(&batch.Batch{Run: run, Index: index}, body)
		} else if err == nil {
			found.Add(&batch.Batch{Run: run, Index: index}, body, record[0] == fetchedOnDisk)
			if record[0] == lateOnDisk {
				found.Reread.Add(run)
				found.rereadAt = index
			}
		} else if record == nil {
			found.lostAt = index
		}
	}
	d.scanner = nil
	return found
}

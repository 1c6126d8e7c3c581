package local

import (
	"slices"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/keeper"
)

// gaps says where the node's disk has lost records. The store takes losses that it has noted for old news, but earlier
// releases noted only their number. So the log sees for itself that a catch-up has made up for them.
type gaps struct {
	lostAt   uint64 // the index of the last record that is missing, or 0
	behindAt uint64 // and of the last state in which the node was behind
	rereadAt uint64 // and of the last batch that [Late] has made
}

// Late returns what a log is to have at its end for a record that can be read again, or nil. Only a batch means the same
// wherever it lies. A friend that is offered one, and lacks it, catches up.
func Late(log string, record []byte) []byte {
	if log == disk.Own {
		if run, body, err := ParseOnDisk(record); err == nil && record[0] == salvagedOnDisk {
			return record
		} else if err == nil && !keeper.IsParcel(run.Mark) {
			return encodeOnDisk(lateOnDisk, run, body)
		}
	} else if m, err := keeper.ParseMessage(record); err == nil && m.Verb == keeper.Batch && !keeper.IsParcel(m.Run.Mark) {
		return record
	}
	return nil
}

// Regained reports whether the disk can again read batches that the last catch-up had to do without.
func (d *Disk) Regained(found *Scan) bool {
	return found.rereadAt > found.behindAt && slices.ContainsFunc(found.Reread, d.State.Term.HasUnseen)
}

// Unmended reports whether the log that was adopted may lack a record that the disk has lost. A catch-up writes its term,
// and all of that term's batches, after the last state in which it was behind. The term lists the others.
func (d *Disk) Unmended(found *Scan) bool {
	if found.lostAt == 0 || found.lostAt > found.behindAt {
		return found.lostAt != 0
	}
	for _, run := range d.State.Term.Kept {
		for gap := range found.Marks.Gaps(run) {
			if d.row.Floor.Less(d.State.Term.Key(gap.End())) {
				return true
			}
		}
	}
	return false
}

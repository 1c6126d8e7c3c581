package local

// gaps says where the node's disk has lost records. The store takes losses that it has noted for old news, but earlier
// releases noted only their number. So the log sees for itself that a catch-up has made up for them.
type gaps struct {
	lostAt   uint64 // the index of the last record that is missing, or 0
	behindAt uint64 // and of the last state in which the node was behind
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

package maillog

import (
	"cmp"
	"slices"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A catch-up that ends in doubt may leave a record without the one that gives it its meaning. A friend's disk can still
// bring that, but nothing is fetched twice, so trims must carry what the log has.

// One user's remnants take at most this part of the disk, and this many bytes.
const (
	remnantShare = 32
	mostRemnants = 4 << 20
)

// MayTurnUp reports whether a disk that comes back may bring records of the time of that mark.
func (l *Log) MayTurnUp(m mark.Mark) bool { return m.Term < l.Era() }

// A Remnant is a record that counts for nothing without another.
type Remnant struct {
	Mark mark.Mark
	Of   mark.Mark // the other, or any mark of its term
	Size int       // at least that of its data
}

// KeepRemnants has trims carry them as they are, if their other parts may turn up. That lasts until the log closes.
// The smallest come first, and of those the latest.
func (l *Log) KeepRemnants(all []Remnant) {
	all = slices.DeleteFunc(all, func(r Remnant) bool { return r.Mark.None() || !l.MayTurnUp(r.Of) })
	if len(all) == 0 {
		return
	}
	slices.SortFunc(all, func(a, b Remnant) int { return cmp.Or(cmp.Compare(a.Size, b.Size), b.Mark.Compare(a.Mark)) })
	kept, room := &remnants{marks: map[mark.Mark]bool{}}, int(min(l.DiskSize()/remnantShare, mostRemnants))
	for _, r := range slices.Compact(all) {
		if cost := r.Size + RecordOverhead; kept.live+cost <= room {
			kept.marks[r.Mark], kept.live = true, kept.live+cost
		}
	}
	l.Use(kept)
}

type remnants struct {
	marks map[mark.Mark]bool
	live  int
}

func (r *remnants) Live() int { return r.live }

func (r *remnants) Carry(record Record) []byte {
	if !r.marks[record.Mark] {
		return nil
	}
	return record.Data
}

package courier

import (
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A half-open shelf lacks its parcels from before the loss. So it writes down that a slot is emptied even if that seems
// empty, and keeps those records until it is whole. It then recalls what such a parcel had been handed on as.

// mostEmptied bounds those records. Past it a withdrawal has no effect until it is repeated, as it is not confirmed either way.
const mostEmptied = 1024

// hidden is a shelf's part in that.
type hidden struct {
	emptied    map[slot]mark.Mark // while it is half open
	unrecalled []*kept            // until it is open
}

// mayHide reports whether a slot that seems empty needs such a record.
func (s *shelf) mayHide(at slot) bool {
	return s.log.HalfOpen() && s.emptied[at].None() && len(s.emptied) < mostEmptied
}

// noteEmptied takes any record that empties a slot.
func (s *shelf) noteEmptied(at slot, record mark.Mark) {
	s.dropped = mark.Max(s.dropped, s.log.Key(record))
	if s.mayHide(at) || !s.emptied[at].None() {
		s.emptied[at] = mark.Max(s.emptied[at], record)
	}
}

// noteReplaced takes a replayed parcel, and the later record of its slot.
func (s *shelf) noteReplaced(earlier, later *kept) {
	if era := s.log.Past.HalfEra(later.record.Term); era != 0 && era != s.log.Past.HalfEra(earlier.record.Term) {
		s.unrecalled = append(s.unrecalled, earlier)
	}
}

func (s *shelf) recallHidden(now time.Duration) {
	for _, k := range s.unrecalled {
		k.until = s.endOf(now, k)
		s.recall(now, k, !s.log.Failing() && s.log.Room(maillog.Last, 0))
	}
	s.unrecalled = nil
}

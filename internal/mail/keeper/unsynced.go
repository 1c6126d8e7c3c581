package keeper

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
)

// A write that hangs or has failed may yet reach the disk. So a catch-up is offered its batches from memory, and rules on
// them with the rest. They count as no copy. It waits for all that it was offered, so they last as long as its session.

// unsynced yields those batches, with their records. The shelf has a session.
func (s *shelf) unsynced(yield func(mark.Run, []byte) bool) {
	for _, w := range [...]*write{s.session.offered, s.undecided, s.writing} {
		if w == nil || w == s.writing && !s.hung {
			continue
		}
		for _, h := range w.added {
			if _, held := s.batches.find(h.Mark); !held && !yield(h.Run, w.Append[h.index-w.first]) {
				return
			}
		}
	}
	for _, record := range s.withheld {
		if m, err := ParseMessage(record); err == nil && m.Verb == Batch && !yield(m.Run, record) {
			return
		}
	}
}

// noteEnd takes a write that has ended. One that succeeds replaces whatever an earlier one has left.
func (s *shelf) noteEnd(w *write, err error) {
	if err == nil {
		s.undecided = nil
	} else if len(w.added) > 0 {
		s.undecided = w
	}
}

func (s *shelf) unsyncedHoldings() (list []Holding) {
	for run, record := range s.unsynced {
		list = append(list, Holding{run, len(record)})
	}
	sorts.By(list, func(a, b Holding) int { return mark.ByBoot(a.Mark, b.Mark) })
	return slices.Compact(list)
}

// batchAt reports whether a batch begins at a mark. Its record is nil if that has become unreadable.
func (k *Keeper) batchAt(s *shelf, m mark.Mark) (last uint64, record []byte, found bool) {
	if h, held := s.batches.find(m); held {
		return h.Last, s.read(k.disk, h), true
	}
	for run, record := range s.unsynced {
		if run.Mark == m {
			return run.Last, record, true
		}
	}
	return 0, nil, false
}

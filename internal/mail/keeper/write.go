package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A log can lose only its front, so one old batch there keeps all the records after it that are of no more use.
// Those may take a quarter of the size of the batches if the disk can spare that, and wasteSlack. Past that the front
// is written again at the end. So it is if a record is damaged, or each boot would admit the loss anew.
const (
	wasteSlack = 64 << 10
	moveSize   = 1 << 20
)

// A write is a change to a shelf's log, and what the shelf becomes once its disk has synced.
type write struct {
	disk.Write
	layout
	first  uint64 // the index of the first record that it appends
	added  []held
	admits bool // see failing.go
	late   bool // it has taken hungAfter

	began   time.Duration
	movedUp bool // see moveUp

	session *session
	stored  uint64 // in that session's stream
}

func (w *write) append(run mark.Run, record []byte) held {
	h := held{run, w.first + uint64(len(w.Append)), w.end, len(record)}
	w.Append, w.end = append(w.Append, record), w.end+int64(h.size)
	return h
}

// plan adds an owner's messages to a write. The batches may take that many bytes.
func (s *shelf) plan(w *write, messages []Message, epoch uint64, room int64) (ok bool) {
	l, relabel := &w.label, w.label.format != s.label.format
	for _, m := range messages {
		relabel = relabel || m.Verb != Batch
		l.Safe = mark.Max(l.Safe, m.Safe)
		l.Highest = mark.Max(l.Highest, mark.Max(m.Highest, m.Safe))
		switch m.Verb {
		case Batch:
			h := w.append(m.Run, m.Encode())
			room -= int64(h.size)
			if room < 0 || m.Run.Term > l.Term || s.batches.count+len(w.added) >= maxBatches {
				return false
			}
			w.added, l.Highest = append(w.added, h), mark.Max(l.Highest, m.Run.End())
			if l.dropped(h) { // an owner that has caught up may want it kept again
				l.floor, l.termFloor, relabel = mark.Min(l.floor, m.Run.Mark), mark.Mark{}, true
			}
		case Term:
			if m.Term > l.Term {
				// The label goes first, since a crash may keep only some records, and a batch must bring its term.
				l.Term, l.Era, l.sealedTerm = m.Term, m.Era, slices.Clone(m.Sealed)
				w.append(mark.Run{}, l.encode())
			}
		case Erase:
			w.Write = disk.Write{Erase: true}
			return true
		case Drop:
			l.floor = m.Floor
		case DropIn:
			l.termFloor = m.Floor
		case Refill:
			l.refilled, l.epoch = true, epoch
		case Friends:
			l.Friends = m.Friends
		}
	}
	if relabel {
		w.labelled = w.append(mark.Run{}, l.encode())
		first := s.batches.oldest(l, w.labelled)
		for _, h := range w.added {
			if h.index < first.index && !l.dropped(h) {
				first = h
			}
		}
		w.DropBelow, w.front = first.index, first.at
	}
	return true
}

// wasteful takes the free bytes that the shelf can count on.
func (s *shelf) wasteful(free int64) bool {
	return s.end-s.front > s.batches.bytes+int64(s.labelled.size)+min(s.batches.bytes/4, max(0, free))+wasteSlack
}

// move has a write take about that many bytes from the front of the log to its end.
func (s *shelf) move(w *write, d disk.Disk, bytes int64) (ok bool) {
	w.DropBelow, w.front = w.first, w.end
	for _, h := range s.batches.front(bytes - (w.end - s.end)) {
		if w.end-s.end >= bytes {
			w.DropBelow, w.front = h.index, h.at
			break
		}
		w.added = append(w.added, w.append(h.Run, s.read(d, h)))
	}
	// After damage, the label on disk may not yet admit the loss.
	if s.labelled.index < w.DropBelow || s.damaged != 0 {
		w.labelled = w.append(mark.Run{}, w.label.encode())
	}
	return !s.reload
}

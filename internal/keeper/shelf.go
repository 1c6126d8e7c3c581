package keeper

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mark"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// maxBatches bounds a shelf's index, and keeps its list within one message.
	maxBatches = 1 << 18
	// A Holding ends once it has this many bytes, so that an owner can share out its fetching.
	holdingSize = 64 << 10
	// labelRecord begins a label on disk. No Verb has this value.
	labelRecord = 0
)

// A shelf is what this node holds for one friend. Its log has batches and labels, and the last label counts.
type shelf struct {
	owner   identity.Name
	label   label
	batches []held // by mark.ByBoot
	bytes   int64
	parcels int64 // of those bytes, at boot; see format1.go
	share   int64 // see Keeper.room

	session *session
	before  uint32 // see Message.Before
	writing *write
	failed  bool // the last write did
	removed bool // the owner is no friend now
}

// A label is all that a shelf has besides batches.
type label struct {
	State
	sealedTerm []byte
	floor      mark.Mark
	refilled   bool
	epoch      uint64 // this node's, when it was refilled
}

type held struct {
	mark.Run
	index uint64
	size  int
}

// A write is what a shelf becomes once its disk has synced.
type write struct {
	label   label
	added   []held
	session *session
	end     uint64 // in that session's stream
	erase   bool
}

func (l *label) encode() []byte {
	b := wire.AppendBool(l.floor.Append(l.State.append([]byte{labelRecord}), mark.Mark{}), l.refilled)
	return append(binary.BigEndian.AppendUint64(b, l.epoch), l.sealedTerm...)
}

func parseLabel(b []byte) (label, error) {
	r := wire.NewReader(b)
	if r.Byte() != labelRecord {
		r.Fail()
	}
	l := label{State: readState(r), floor: mark.Read(r, mark.Mark{}), refilled: r.Bool(), epoch: r.Uint64(), sealedTerm: r.Rest()}
	return l, r.Close()
}

func loadShelf(d disk.Disk, owner identity.Name) *shelf {
	s := &shelf{owner: owner}
	var w write
	var highest mark.Mark
	first, next := d.Span(string(owner))
	for index := first; index < next; index++ {
		record := d.Read(string(owner), index)
		if l, err := parseLabel(record); err == nil {
			w.label = l
		} else if m, err := ParseMessage(record); err == nil && m.Verb == Batch && IsParcel(m.Run.Mark) {
			w.added, s.parcels = append(w.added, held{m.Run, index, len(record)}), s.parcels+int64(len(record))
		} else if err == nil && m.Verb == Batch {
			w.added, highest = append(w.added, held{m.Run, index, len(record)}), mark.Max(highest, m.Run.End())
		}
	}
	w.label.Highest = mark.Max(w.label.Highest, highest)
	s.apply(&w)
	s.share = s.bytes
	return s
}

func (s *shelf) search(m mark.Mark) (int, bool) {
	return slices.BinarySearchFunc(s.batches, m, func(h held, m mark.Mark) int { return mark.ByBoot(h.Mark, m) })
}

func (l *label) dropped(h held) bool {
	if IsParcel(h.Mark) {
		return l.refilled
	}
	return h.End().Less(l.floor)
}

func (s *shelf) apply(w *write) {
	for _, h := range w.added {
		if i, had := s.search(h.Mark); !had {
			s.batches, s.bytes = slices.Insert(s.batches, i, h), s.bytes+int64(h.size)
		}
	}
	if w.label.floor != s.label.floor || w.label.refilled != s.label.refilled {
		s.batches, s.bytes = slices.DeleteFunc(s.batches, w.label.dropped), 0
		for _, h := range s.batches {
			s.bytes += int64(h.size)
		}
	}
	s.label = w.label
}

// plan turns an owner's messages into one write. The records may take that many bytes.
func (s *shelf) plan(messages []Message, next, epoch uint64, room int64) (w *write, change disk.Write, ok bool) {
	w = &write{label: s.label}
	l, relabel := &w.label, false
	for _, m := range messages {
		relabel = relabel || m.Verb != Batch
		switch m.Verb {
		case Batch:
			record := m.Encode()
			room -= int64(len(record))
			if room < 0 || m.Run.Term > l.Term || len(s.batches)+len(w.added) >= maxBatches {
				return nil, change, false
			}
			w.added = append(w.added, held{m.Run, next + uint64(len(change.Append)), len(record)})
			change.Append, l.Highest = append(change.Append, record), mark.Max(l.Highest, m.Run.End())
			if l.dropped(w.added[len(w.added)-1]) { // an owner that has caught up may want it kept again
				l.floor, relabel = m.Run.Mark, true
			}
		case Term:
			if m.Term > l.Term {
				// The label goes first, since a crash may keep only some records, and a batch must bring its term.
				l.Term, l.sealedTerm = m.Term, slices.Clone(m.Sealed)
				change.Append = append(change.Append, l.encode())
			}
		case Mark:
			l.Highest = mark.Max(l.Highest, m.Highest)
		case Drop:
			l.floor = m.Floor
		case Refill:
			l.refilled, l.epoch = true, epoch
		case Friends:
			l.Friends = m.Friends
		}
	}
	if relabel {
		change.DropBelow = next + uint64(len(change.Append))
		change.Append = append(change.Append, l.encode())
		for _, h := range slices.Concat(s.batches, w.added) {
			if !l.dropped(h) {
				change.DropBelow = min(change.DropBelow, h.index)
			}
		}
	}
	return w, change, true
}

func (s *shelf) holdings() (list []Holding) {
	for _, h := range s.batches {
		if n := len(list) - 1; n >= 0 && list[n].Beside(h.Mark) && list[n].Last+1 == h.Place && list[n].Bytes < holdingSize {
			list[n].Last, list[n].Bytes = h.Last, list[n].Bytes+h.size
		} else {
			list = append(list, Holding{h.Run, h.size})
		}
	}
	return list
}

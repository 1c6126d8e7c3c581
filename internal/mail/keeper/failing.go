package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/stream"
	"harborline.example/voltmesh/internal/wire"
)

// A keeper that cannot write takes no batch, and keeps labels in memory until its disk works again. A restart forgets
// those. So it takes a higher safe mark only if the label on its disk admits a loss, as a full disk can still be made to.

const (
	// A write that takes this long counts as failed until a later one ends in time. That is before the owner calls the keeper silent.
	hungAfter = 15 * time.Second
	// While one does, others take less. Or a letter would wait that long for each of its ends. Those shorten no further
	// write's time, or the writes of a disk that is only slow would keep each other hung.
	hungTooAfter = time.Second
	// A shelf whose write has failed tries its label again this often.
	retryGap = 5 * time.Second
)

// unwritable reports whether a shelf's changes stay in memory.
func (k *Keeper) unwritable(s *shelf) bool {
	return s.failed || s.hung || s.late || k.absent || forLabels(k.disk.Room()) <= 0
}

// remember takes messages that have no batch into the label, and reports whether it could.
func (k *Keeper) remember(s *shelf, messages []Message) (ok bool) {
	w := &write{layout: s.layout}
	if !s.plan(w, messages, k.epoch, 0) || w.Erase || w.label.Safe != s.label.Safe && !s.admitted {
		return false
	}
	s.relabel(w.label)
	return true
}

// nothingStored answers new keys while the copies of the old ones cannot be erased. It begins no session.
func (k *Keeper) nothingStored(now time.Duration, question uint64) []byte {
	var s stream.Stream
	s.Write((&Message{Verb: Answer, Life: k.life, Clock: now}).Encode())
	return (&Frame{Kind: Greet, Question: question, Token: k.random.Uint32(), Segment: s.Next()}).Encode()
}

// admitting returns a label by which the shelf is neither whole nor unused.
func (l label) admitting(epoch uint64) *label {
	l.epoch, l.floor = ^epoch, mark.Max(l.floor, mark.Mark{Boot: 1})
	return &l
}

// relabel changes the label in memory alone.
func (s *shelf) relabel(l label) {
	w := &write{layout: s.layout}
	w.label = l
	s.apply(w)
	s.unsaved = true
}

// MoveUp takes when a write began that has now succeeded, also one to the node's own log. Later ones may have waited
// for it, so their time begins again.
func (k *Keeper) MoveUp(began time.Duration) {
	for _, s := range k.shelves {
		if w := s.writing; w != nil && !s.hung && w.began > began {
			w.movedUp, k.due = true, 0
		}
	}
}

// mend sees to a write that hangs, and to a label that is not on the disk. It returns when it is next needed.
func (k *Keeper) mend(now time.Duration, s *shelf) (next time.Duration) {
	if w := s.writing; w != nil && w.movedUp {
		s.triedAt, w.movedUp = now, false
	}
	hungAt := s.triedAt + hungAfter
	if slices.ContainsFunc(k.shelves, func(other *shelf) bool { return other.hung && now >= other.triedAt+hungAfter }) {
		hungAt = s.triedAt + hungTooAfter
	}
	if s.writing != nil && !s.writing.Erase && now >= s.triedAt+hungAfter {
		s.writing.late = true
	}
	switch {
	case k.expired(s) || s.outdated:
	case s.hung && !s.writing.late:
		return s.triedAt + hungAfter
	case s.hung:
	case s.writing != nil && now < hungAt:
		return hungAt
	case s.writing != nil && !s.writing.Erase:
		s.hung, s.session = true, nil
		l := s.writing.label // the disk may yet get it
		l.Safe = s.label.Safe
		if s.relabel(l); !s.writing.late {
			return s.triedAt + hungAfter
		}
	case k.absent:
	case s.writing == nil && s.session != nil && !s.admitted && !s.failed && forLabels(k.disk.Room()) <= 0:
		w := &write{layout: s.layout, admits: true}
		_, w.first = k.disk.Span(string(s.owner))
		w.labelled = w.append(mark.Run{}, s.label.admitting(k.epoch).encode())
		k.commit(now, s, w)
		return now + hungAfter
	case s.writing != nil, !s.failed && !s.unsaved:
	case now < s.triedAt+retryGap:
		return s.triedAt + retryGap
	default:
		w, r := k.newWrite(s), k.disk.Room()
		s.plan(w, []Message{{Verb: Mark}}, k.epoch, 0)
		if s.triedAt = now; forLabels(r) > 0 || w.front-s.front > r.Reserve/8 { // or it would free more than it takes
			k.commit(now, s, w)
		}
		return now + retryGap
	}
	return wire.Never
}

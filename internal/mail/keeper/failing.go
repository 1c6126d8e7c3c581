package keeper

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A keeper that cannot write is like one that has no room. It takes no batch, and keeps labels in memory until its disk
// works again. Otherwise one bad card would stop the mail of all for whom it is the only friend.

const (
	// A write that takes this long counts as failed until it ends. That is before the owner calls the keeper silent.
	hungAfter = 15 * time.Second
	// A shelf whose write has failed tries its label again this often.
	retryGap = 5 * time.Second
)

// unwritable reports whether a shelf's changes stay in memory.
func (k *Keeper) unwritable(s *shelf) bool {
	return s.failed || s.hung || forLabels(k.disk.Room()) <= 0
}

// remember takes messages that have no batch into the label, and reports whether it could.
func (k *Keeper) remember(s *shelf, messages []Message) (ok bool) {
	w := &write{layout: s.layout}
	if !s.plan(w, messages, k.epoch, 0) || w.Erase {
		return false
	}
	s.relabel(w.label)
	return true
}

// relabel changes the label in memory alone.
func (s *shelf) relabel(l label) {
	w := &write{layout: s.layout}
	w.label = l
	s.apply(w)
	s.unsaved = true
}

// mend sees to a write that hangs, and to a label that is not on the disk. It returns when it is next needed.
func (k *Keeper) mend(now time.Duration, s *shelf) (next time.Duration) {
	switch {
	case s.removed || s.outdated || s.hung:
	case s.writing != nil && now < s.triedAt+hungAfter:
		return s.triedAt + hungAfter
	case s.writing != nil && !s.writing.Erase:
		s.hung, s.session = true, nil
		s.relabel(s.writing.label) // the disk may yet get it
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

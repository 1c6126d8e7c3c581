package state

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
)

// A node on an image can update a row that its lost branch has deleted and made again. The update keeps the old birth, so the
// tombstone hides it, though its caller has had an answer since. A reader's cursor is then given to the new row too, as the same
// call would have done on a sound disk. Other tables' updates rest on what the old row said, and end with it.

// An update is a write of a reader's row on the node's own branch of a fork.
type update struct {
	*write
	at mark.Mark
}

// noteUpdate takes each replayed write, and keeps each row's latest update unless some record has replaced that.
func (s *Store) noteUpdate(at mark.Mark, w *write) {
	if w.table != Readers {
		return
	}
	if slices.Contains(w.replaces, s.updates[w.key].at) {
		delete(s.updates, w.key)
	}
	if key := s.log.Key(at); maillog.OnOwnBranch(key) && s.log.Key(s.updates[w.key].at).Less(key) {
		kept := *w
		kept.tail = slices.Clone(w.tail)
		s.updates[w.key] = update{&kept, at}
	}
}

// passOnUpdates writes each hidden update that no deletion has followed as a further version of the row that has its name now.
func (s *Store) passOnUpdates(now time.Duration) {
	x := s.index
	for _, u := range sorts.Sorted(maps.Values(s.updates), func(a, b update) int { return a.at.Compare(b.at) }) {
		if hidden, _ := x.hidesAll(u.key, u.births, u.bias); !hidden || x.hidesBirth(u.key, &stamp{at: u.at}, u.bias) {
			continue
		}
		if _, r := x.row(u.key); r != nil {
			w := x.composeWrite(&Put{Key: Key{u.owner, &Table{ID: u.table, Class: u.class, Bias: u.bias}, u.name}, Value: u.tail}, s.log.Head())
			w.replaces = []mark.Mark{u.at} // and none of that row's, so the values are joined
			s.append(now, w)
		}
	}
	clear(s.updates)
}

package annex

import (
	"slices"

	"harborline.example/voltmesh/internal/mail"
)

// A catch-up that ends in doubt may have fetched only some pieces of a note. A friend's disk can still bring the rest, but
// nothing is fetched twice, so trims must carry these. They go at any erasure, as nobody can tell whose they are, and when
// notes must give way.
type torn struct {
	pieces map[mail.NoteKey][]piece
	size   int
}

func (a *Annex) keepTorn(key mail.NoteKey, pieces []piece) {
	pieces = slices.DeleteFunc(pieces, func(p piece) bool {
		at := a.log.Key(p.mark)
		return !a.log.MayTurnUp(p.mark) || at.Less(a.dropped[key]) || a.log.PurgedAfter(at)
	})
	if len(pieces) == 0 {
		return
	}
	if a.torn.pieces == nil {
		a.torn.pieces = map[mail.NoteKey][]piece{}
	}
	a.torn.pieces[key], a.torn.size = pieces, a.torn.size+sizeOf(pieces)
}

func (t *torn) forget(key mail.NoteKey) {
	t.size -= sizeOf(t.pieces[key])
	delete(t.pieces, key)
}

package annex

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A catch-up that ends in doubt may have fetched only some pieces of a note. A friend's disk can still bring the rest, but
// nothing is fetched twice, so trims must carry these. They go when their thread is erased, or a later note must give way.
// Those of 0c78beb7 name no thread, so they go at any erasure.
type torn struct {
	pieces map[mail.NoteKey][]piece
	size   int
}

func (a *Annex) keepTorn(key mail.NoteKey, pieces []piece) {
	pieces = slices.DeleteFunc(pieces, func(p piece) bool {
		at := a.log.Key(p.mark)
		return !a.log.MayTurnUp(p.mark) || at.Less(a.dropped[key]) || p.thread == nil && a.log.PurgedAfter(at)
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

// keysOf returns, in order, the torn notes whose pieces are all such.
func (t *torn) keysOf(such func(piece) bool) []mail.NoteKey {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.pieces)), func(key mail.NoteKey) bool {
		return slices.ContainsFunc(t.pieces[key], func(p piece) bool { return !such(p) })
	})
}

func (t *torn) forgetAll(such func(piece) bool) {
	for _, key := range t.keysOf(such) {
		t.forget(key)
	}
}

// DropTorn drops the torn notes that an erasure has taken, by their threads and the terms in which they were written.
// It reports whether there were any.
func (a *Annex) DropTorn(now time.Duration, erased func(mail.Thread, mark.Term) bool) bool {
	keys := a.torn.keysOf(func(p piece) bool { return p.thread != nil && erased(*p.thread, p.mark.Term) })
	for _, key := range keys {
		a.add(key, a.torn.pieces[key])
	}
	a.drop(now, keys)
	return len(keys) > 0
}

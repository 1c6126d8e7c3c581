package mail

import (
	"cmp"
	"slices"

	"harborline.example/voltmesh/internal/identity"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
)

type messageKey struct {
	from  identity.Name
	place position
}

// shows reports whether clients are to see the entry at that position, which they are unless it has a double.
// A boot that has not heard every friend may not know of the double yet, so it remembers which one it showed.
func (b *Box) shows(at position, e entry) bool {
	key := messageKey{e.from, e.place()}
	if first, ok := b.readBlind[key]; ok {
		return first == at
	}
	if b.live(at.boot) {
		return true
	}
	if b.overruled(at, e) {
		return false
	}
	if !b.history.Final && len(b.readBlind) < maxReadBlind {
		if b.readBlind == nil {
			b.readBlind = map[messageKey]position{}
		}
		b.readBlind[key] = at
	}
	return true
}

// overruled reports whether a later boot has taken an entry's message again, or has promised never to.
func (b *Box) overruled(at position, e entry) bool {
	src := b.source(e.from)
	in := src.find(e.id.boot)
	if in == nil {
		return false
	}
	own := run{boot: max(at.boot, at.boot.twin())}
	own.overrules = slices.ContainsFunc(in.runs, func(r run) bool { return r.overrules && r.boot == at.boot && r.has(e.number) })
	return slices.ContainsFunc(in.runs, func(r run) bool {
		if r.refusal() {
			v := in.verdict(e.number)
			return r.has(e.number) && (v == refused || v == forgotten && r.overrules && !own.overrules)
		}
		return r.has(e.number) && cmp.Or(cmp.Compare(r.weight(), own.weight()), cmp.Compare(r.boot, own.boot)) > 0
	})
}

// freeOverruled frees the entries that no client is to see, once a copy has come in. The runs that say so are not
// kept for ever. But the record of an entry's taking may yet undo a refusal, so that must have come, or be lost.
func (b *Box) freeOverruled(h keeper.History) {
	stage := keeper.History{Fetches: h.Fetches, Final: h.Final}
	if h.Fetching || h.Fetches == 0 || stage == b.siftedAt {
		return
	}
	b.siftedAt = stage
	for key, value := range b.records(inboxKeys) {
		at := positionOfKey(key, inboxKeys)
		e, err := decodeEntry(value)
		if err != nil || b.live(at.boot) || !b.overruled(at, e) || b.readBlind[messageKey{e.from, e.place()}] == at {
			continue
		}
		src := b.source(e.from)
		if h.Final || slices.ContainsFunc(src.find(e.id.boot).runs, func(r run) bool { return !r.refusal() && r.has(e.number) }) {
			b.acknowledge(mark{at.boot, []span{only(at.n)}})
		}
	}
}

// outran reports whether a cursor has read from a later boot, which this one may know nothing of. What is left of
// the earlier boot's entries may then be doubles of what the client has had, so they wait for the history.
func (b *Box) outran(c *cursor, boot bootID) bool {
	if b.history.Concluded() || b.live(boot) || boot.blind() && boot.among(b.closed.boots) {
		return false // a blind boot's id does not say which came first
	}
	return slices.ContainsFunc(c.marks, func(m mark) bool {
		known := m.boot.among(b.self.blind) || m.boot.among(b.closed.boots) || !b.diskDoubt && slices.Contains(b.ackedBefore, m.boot)
		return m.boot > max(boot, boot.twin()) && !known
	})
}

// awaitsKeeper reports whether the inbox must wait for a friend that has come since the boot opened without a keeper.
// The friend may know that an entry has since been refused or taken again, and if not, it must have the entry first.
func (b *Box) awaitsKeeper() bool {
	return b.unkept && (b.store.Copies() > 1 || b.openedAlone && b.store.InReach())
}

// live reports whether this boot writes that series of entries.
func (b *Box) live(boot bootID) bool { return boot == b.self.boot || boot == b.self.boot.twin() }

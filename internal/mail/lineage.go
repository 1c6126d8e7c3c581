package mail

import (
	"bytes"
	"encoding/binary"
	"slices"

	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/wire"
)

// A lineage is what a boot hands on to the next.
type lineage struct {
	rank    uint64 // above that of every lineage that it has absorbed; 0 before a node's first boot
	boot    bootID
	doubt   bool // some friend that has not answered may hold history that was never merged
	lost    bool // some boot has found history missing that no friend has
	owned   eras
	claimed eras     // will be owned if the doubt is cleared
	blind   []bootID // the latest boots whose ids do not show their order, oldest first
}

func (l *lineage) encode() []byte {
	b := wire.AppendBool(wire.AppendBool(l.boot.append(binary.AppendUvarint(nil, l.rank)), l.doubt), l.lost)
	return appendList(appendList(appendList(b, l.owned), l.claimed), l.blind)
}

func decodeLineage(b []byte) (lineage, error) {
	r := wire.NewReader(b)
	l := lineage{
		readNumber(r), readBoot(r), r.Bool(), r.Bool(),
		readList[era](r, maxEras), readList[era](r, maxEras), readList[bootID](r, maxBlindBoots),
	}
	return l, r.Close()
}

// union joins lists in order. Past the limit it drops the oldest, but never the very first.
func union[T comparable](limit int, lists ...[]T) (all []T) {
	for _, v := range slices.Concat(lists...) {
		if !slices.Contains(all, v) {
			all = append(all, v)
		}
	}
	return slices.Delete(all, min(1, len(all)), min(1, len(all))+max(0, len(all)-limit))
}

// absorb joins the lineage of another earlier boot.
func (l *lineage) absorb(other lineage) {
	if other.rank > l.rank || other.rank == l.rank && other.boot > l.boot {
		*l, other = other, *l
	}
	l.blind, l.lost = union(maxBlindBoots, other.blind, l.blind), l.lost || other.lost
	if l.doubt && other.rank > 0 {
		l.claimed = joinEras(maxEras, other.owned, other.claimed, l.claimed)
	}
}

// sure reports whether nothing that an earlier boot confirmed can still be out there.
func (b *Box) sure(h keeper.History) bool {
	return h.Complete && (h.Final || !b.past.doubt && !h.Behind && !h.Tied && h.Roster >= b.closed.roster)
}

// beginLineage gives this boot its id.
func (b *Box) beginLineage(h keeper.History) {
	// The time of day only helps to order boots that know nothing of each other. Nothing depends on its being right.
	generation := b.past.rank + 1
	if wall := b.host.Wall(); plausible(wall) {
		generation = max(generation, uint64(wall.Unix()-earliestWall)/16)
	}
	for _, prefix := range [...]string{inboxKeys, letterKeys} { // damage may have taken the lineage and left these
		for boot, ok := b.nextBoot(prefix, 0); ok; boot, ok = b.nextBoot(prefix, boot+1) {
			generation = max(generation, uint64(boot>>generationShift)+1)
		}
	}
	random := wire.NewReader(b.random[:])
	b.self = lineage{rank: generation, boot: newBootID(generation, random.Uint64(), !b.sure(h))}
}

// updateLineage writes down what this boot can vouch for. That grows as late answers come in.
func (b *Box) updateLineage(h keeper.History) {
	self, past := &b.self, &b.past
	var inherited eras
	if h.Complete {
		inherited = past.owned
	}
	if h.Complete && h.Roster < b.closed.roster { // the keepers of the disk's hidden era have not been heard
		inherited = slices.DeleteFunc(slices.Clone(inherited), b.closed.hidden.includes)
	}
	if h.Complete && b.vouched.roster == h.Roster {
		// The disk or another friend may be from a branch of history that this keeper knows nothing of.
		inherited = b.vouched.owned
	}
	if h.Final && (h.Complete || b.witnessed) {
		inherited = slices.Concat(past.claimed, past.owned)
	}
	self.owned = joinEras(maxEras, inherited, b.closed.inherit(h), self.owned, b.begun)
	self.doubt, self.claimed = !h.Final && !b.sure(h), nil
	if self.doubt {
		self.claimed = joinEras(maxEras, past.claimed, past.owned)
	}
	if first := func(e era) bool { return e == allEras }; b.onlyLooksNew() {
		self.owned, self.claimed = slices.DeleteFunc(self.owned, first), slices.DeleteFunc(self.claimed, first)
	}
	self.lost = self.lost || past.lost || h.Final && (!h.Complete || b.clientsObject()) || b.onlyLooksNew()
	if self.blind = past.blind; self.boot.blind() {
		self.blind = union(maxBlindBoots, past.blind, []bootID{self.boot})
	}
	self.rank = max(self.rank, past.rank+1)
	if old := b.store.Get(lineageKey); !bytes.Equal(old, self.encode()) {
		self.rank++
		b.store.Put(lineageKey, self.encode())
		b.markLineage()
	}
	b.writeClosed()
}

// vouched is the eras that the keeper of the newest roster has in its whole copy.
type vouched struct {
	roster uint64
	owned  eras
}

func (b *Box) noteVouched(roster uint64, value []byte) {
	if l, err := decodeLineage(value); err == nil && roster > b.vouched.roster {
		b.vouched = vouched{roster, l.owned}
	}
}

func (b *Box) mergeLineage(value []byte) {
	other, err := decodeLineage(value)
	if err != nil || other.boot == b.self.boot {
		return
	}
	if b.phase != catchingUp && other.boot > b.self.boot { // it came first, though the ids say otherwise
		other.blind = union(maxBlindBoots, other.blind, []bootID{other.boot})
	}
	if b.past.absorb(other); b.phase == catchingUp {
		b.store.Put(lineageKey, b.past.encode())
	} else {
		b.updateLineage(b.history)
	}
}

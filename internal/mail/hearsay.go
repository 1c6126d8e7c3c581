package mail

import (
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/identity"
)

// noteHearsay puts by a spoilt copy's record of a sender until the entries are in. It may say that a message was
// taken, although the copy has lost the entry.
func (b *Box) noteHearsay(from identity.Name, value []byte) {
	if b.hearsay == nil {
		b.hearsay = map[identity.Name][]source{}
	}
	if theirs, err := decodeSource(value); err == nil {
		b.hearsay[from] = append(b.hearsay[from], theirs)
	}
}

// weighHearsay merges those records, so that none calls a message taken that nobody can read. One with no entry may
// have been read and freed, or lost, so its verdict is forgotten.
func (b *Box) weighHearsay() {
	hearsay := b.hearsay
	if b.hearsay = nil; hearsay == nil {
		return
	}
	present := map[messageKey]bool{}
	for _, value := range b.store.Scan(inboxKeys, "") {
		if e, err := decodeEntry(value); err == nil {
			present[messageKey{e.from, e.place()}] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(hearsay)) {
		ours := b.source(name)
		for _, theirs := range hearsay[name] {
			for i := range theirs.streams {
				in := &theirs.streams[i]
				in.forgetUnproved(ours.find(in.boot), func(n uint64) bool { return present[messageKey{name, position{in.boot, n}}] })
			}
			ours.merge(&theirs, b.self.boot)
		}
		b.putSource(name, &ours)
	}
}

// forgetUnproved raises the floor past the last number that is taken here, has no entry, and is news to the known record.
func (in *inflow) forgetUnproved(known *inflow, hasEntry func(uint64) bool) {
	news := span{max(1, in.floor), in.next}
	if known != nil {
		news.from = max(news.from, known.next)
	}
	for _, took := range slices.Backward(news.without(in.gaps)) {
		for n := took.to - 1; n >= took.from; n-- {
			if !hasEntry(n) {
				in.floor = n + 1
				return
			}
		}
	}
}

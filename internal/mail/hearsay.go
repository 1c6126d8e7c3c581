package mail

import (
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/identity"
)

// Hearsay is a spoilt copy's record of a sender. It may say that a message was taken, although the copy has lost the entry.
type hearsay struct {
	friend identity.Name
	source
}

// noteHearsay puts a record by until the entries are in. A copy has one for each sender, however often it is sent.
func (b *Box) noteHearsay(friend, sender identity.Name, value []byte) {
	if b.hearsay == nil {
		b.hearsay = map[identity.Name][]hearsay{}
	}
	if theirs, err := decodeSource(value); err == nil {
		others := slices.DeleteFunc(b.hearsay[sender], func(h hearsay) bool { return h.friend == friend })
		b.hearsay[sender] = append(others, hearsay{friend, theirs})
	}
}

// weighHearsay merges those records, so that none calls a message taken that nobody can read. One with no entry may
// have been read and freed, or lost, so its verdict is forgotten.
func (b *Box) weighHearsay() {
	heard := b.hearsay
	if b.hearsay = nil; heard == nil {
		return
	}
	present := map[messageKey]bool{}
	for _, value := range b.store.Scan(inboxKeys, "") {
		if e, err := decodeEntry(value); err == nil {
			present[messageKey{e.from, e.place()}] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(heard)) {
		ours := b.source(name)
		for _, theirs := range heard[name] {
			for i := range theirs.streams {
				in := &theirs.streams[i]
				in.forgetUnproved(ours.find(in.boot), func(n uint64) bool { return present[messageKey{name, position{in.boot, n}}] })
			}
			ours.merge(&theirs.source, b.self.boot)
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

package mail

import (
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/identity"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
)

// retract drops the last inbox entries of a disk that a later boot did without. If no keeper had them, that boot
// may have taken the same messages again, or promised never to.
func (b *Box) retract(keys []string) bool {
	isEntry := func(key string) bool { return strings.HasPrefix(key, inboxKeys) && b.store.Get(key) != nil }
	if b.diskDoubt || !slices.ContainsFunc(keys, isEntry) {
		return false
	}
	for _, key := range keys {
		if isEntry(key) {
			b.dropEntry(key)
		} else if strings.HasPrefix(key, sourceKeys) {
			b.store.Delete(key)
		}
	}
	b.forgetClosed()
	return true
}

// merge writes the union of a fact that a friend held and this node's own.
func (b *Box) merge(key string, value []byte, from keeper.Origin) {
	if key == lineageKey {
		b.noteVouched(from.Roster, value)
	}
	if name, isSource := strings.CutPrefix(key, sourceKeys); isSource && from.Spoilt {
		b.noteHearsay(from.Friend, identity.Name(name), value)
		return
	}
	for _, kind := range [...]struct {
		prefix string
		merge  func(key string, value []byte)
	}{
		{lineageKey, func(_ string, value []byte) { b.mergeLineage(value) }},
		{bootKeys, b.mergeBootFact},
		{letterKeys, b.mergeLetter},
		{noteKeys, b.mergeNote},
		{resultKeys, b.mergeResult},
		{sourceKeys, b.mergeSource},
		{inboxKeys, b.mergeEntry},
		{ackedKeys, b.mergeAcked},
		{damagedKey, b.store.Put},
	} {
		if strings.HasPrefix(key, kind.prefix) {
			kind.merge(key, value)
		}
	}
}

func (b *Box) mergeLetter(key string, value []byte) {
	l, _, err := decodeLetter(positionOfKey(key, letterKeys), value)
	if b.recalled != nil {
		b.recalled.letters[l.id] = true
	}
	if err != nil || b.store.Get(key) != nil {
		return
	}
	// A letter that a complete history lacked was never confirmed, and never left. Its repeat has taken its place.
	if b.history.Complete && b.outshone(l.id, l.tag) {
		return
	}
	if _, settled := b.result(l.id); !settled {
		b.store.Put(key, value)
	}
	b.indexRepeat(l.id, l.tag)
}

func (b *Box) mergeNote(key string, value []byte) {
	id := positionOfKey(key, noteKeys)
	theirs, err := decodeNote(value)
	if res, settled := b.result(id); err != nil || settled {
		b.checkLastWord(id, theirs, res)
		return
	}
	ours, _ := decodeNote(b.store.Get(key))
	merged := ours
	merged.to, merged.tag, merged.number = theirs.to, theirs.tag, theirs.number
	merged.parked, merged.dropped = ours.parked || theirs.parked, ours.dropped || theirs.dropped
	merged.passed = ours.passed || theirs.passed
	merged.takeEra(theirs)
	if ours.failedAt.n == 0 && theirs.failedAt.n != 0 {
		merged.failedAt = theirs.failedAt
		b.putEvent(theirs.failedAt, theirs.event(id, unconfirmed))
	}
	if merged != ours {
		b.store.Put(key, merged.encode())
	}
	if l := b.letters[id]; l != nil && !l.decided {
		l.takeEra(merged)
		l.passed = l.passed || merged.passed
		l.abandoned = l.abandoned || merged.dropped || merged.failedAt.n != 0
	}
}

func (b *Box) mergeResult(key string, value []byte) {
	id := positionOfKey(key, resultKeys)
	r, err := decodeResult(value)
	if _, settled := b.result(id); err != nil || settled {
		b.indexRepeat(id, r.tag)
		return
	}
	if l := b.letters[id]; l != nil {
		// Clients may have seen it pending in this boot, so it needs an event of this boot.
		b.settle(0, l, r.fate)
		return
	}
	if twin := b.repeatOf(r.tag); twin != nil && twin.ready && !twin.mayHaveLeft {
		b.settle(0, twin, r.fate) // a client may have been told that it never arrives
	} else if at, same, found := b.findRepeat(r.tag); found && same && r.to == b.name && r.fate == delivered {
		if twin := b.letters[at]; twin != nil && twin.ready && !twin.decided {
			b.settle(0, twin, delivered) // a check would not find the tag, which was lost with the disk
		}
	}
	n, _ := decodeNote(b.store.Get(id.key(noteKeys)))
	b.checkLastWord(id, n, r)
	if stale := n.failedAt.key(eventKeys); n.failedAt.boot != r.at.boot && b.store.Get(stale) != nil {
		// A client may have read the result from another disk, and not this event. It must not be the last word.
		b.store.Delete(stale)
		if b.events--; b.phase == open || b.diskDoubt {
			b.store.Put(id.key(restateKeys), []byte{1})
		}
	}
	if b.phase == open || b.diskDoubt {
		for range b.store.Scan(r.at.boot.key(eventKeys), r.at.key(eventKeys)) {
			b.store.Put(id.key(restateKeys), []byte{1}) // a client's cursor may have passed its event
			break
		}
	}
	b.putResult(id, r)
}

// checkLastWord has a result told again, if a boot that did not know of it has since called the letter unconfirmed.
func (b *Box) checkLastWord(id position, n note, res result) {
	if n.failedAt.n != 0 && n.failedAt.boot != res.at.boot && (n.failedAt.boot > res.at.boot || n.failedAt.boot.blind()) {
		b.store.Put(id.key(restateKeys), []byte{1})
	}
}

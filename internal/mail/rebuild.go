package mail

import (
	"iter"

	keeper "harborline.example/voltmesh/internal/oldkeeper"
)

// doubtSources is for a damaged disk, where an entry may have outlived its source record, or the other way round.
// The keepers bring the records back, or else a new era begins.
func (b *Box) doubtSources() {
	for key := range b.store.Scan(sourceKeys, "") {
		b.store.Delete(key)
	}
	b.forgetClosed()
	b.forgetUnseen()
	b.store.Put(damagedKey, []byte{1})
}

// rebuildSources adds what the surviving entries prove, once the keepers have been heard.
//
// A complete history has the record of every entry that was ever shown. So entries beyond a hole that it lacks
// never were, and they go: their senders still hold them, and the lost one can then arrive again in its turn.
//
// Other entries that it lacks may be at no keeper. They are written again, so that no keeper learns that they were
// taken without getting them too.
//
// Until every friend has answered, one may yet say what came before an entry. So those beyond a hole are withheld, and
// nothing is guessed while a copy is coming in. Such entries are left for a later call.
func (b *Box) rebuildSources(h keeper.History) {
	if !h.Fetching {
		b.weighHearsay()
	}
	if b.mergedEntries && b.lacksRecord() {
		b.store.Put(damagedKey, []byte{1})
	}
	if b.mergedEntries = b.mergedEntries && h.Fetching; b.store.Get(damagedKey) == nil {
		return
	}
	complete, unfinished := b.sure(h), false
	b.strays = map[position]bool{}
	last, room := map[bootID]uint64{}, receiveBacklog
	for key, value := range b.records(inboxKeys) {
		at := positionOfKey(key, inboxKeys)
		e, err := decodeEntry(value)
		src := b.source(e.from)
		in := src.find(e.id.boot)
		recorded := in == nil && e.id.boot <= src.forgot || in != nil && e.number < in.next && in.verdict(e.number) != refused
		stray := !recorded && at.n > last[at.boot]+1 && !covers(b.acked[at.boot], at.n-1) && !covers(b.acked[at.boot], at.n)
		if stray && !complete && !h.Final && e.from != b.name {
			b.strays[at], unfinished = true, true
			continue
		}
		if stray && complete {
			b.dropEntry(key)
			continue
		}
		if last[at.boot] = at.n; err != nil {
			continue
		}
		if !recorded && room > 0 { // there is more only if no keeper has been heard
			b.store.Put(key, value)
			room -= len(value) + messageOverhead
		}
		proved := progress{next: 1}
		proved.take(e.number)
		// No sender could ask again for a letter to this node, whose repeat would pass for a twin of what the disk has lost.
		if !complete && (e.from != b.name || !h.Complete) && e.number > 1 && (in == nil || in.next < e.number) {
			if h.Fetching && !h.Complete && e.from != b.name {
				unfinished = true
				continue
			}
			proved = progress{floor: e.number, next: e.number + 1} // those before it may have been read and freed
		}
		src.merge(&source{current: e.id.boot, writer: at.boot, streams: []inflow{{boot: e.id.boot, progress: proved}}}, b.self.boot)
		b.putSource(e.from, &src)
		if e.from == b.name { // the entry may be all that is left of its letter
			b.rememberTag(at, e.from, e.tag, e.place())
		}
	}
	if !unfinished {
		b.store.Delete(damagedKey)
	}
}

// lacksRecord reports whether some entry could be taken again. A damaged keeper may bring one back without its record.
func (b *Box) lacksRecord() bool {
	for _, value := range b.records(inboxKeys) {
		if e, err := decodeEntry(value); err == nil && b.unrecorded(e) {
			return true
		}
	}
	return false
}

func (b *Box) unrecorded(e entry) bool {
	src := b.source(e.from)
	in := src.find(e.id.boot)
	return in == nil && e.id.boot > src.forgot || in != nil && in.verdict(e.number) == undecided
}

// resendUnrecalled writes the letters of a damaged disk again that no friend has brought back, so that none leaves
// before a keeper has it. After one more loss, its repeat could otherwise expire although it had arrived.
func (b *Box) resendUnrecalled() {
	if b.recalled == nil {
		return
	}
	for key, value := range b.records(letterKeys) {
		if !b.recalled.letters[positionOfKey(key, letterKeys)] && b.store.Backlog() < receiveBacklog { // there is more only if no keeper has been heard
			b.store.Put(key, value)
		}
	}
}

// reindex rebuilds the indexes of a damaged disk. Keepers bring back only facts.
func (b *Box) reindex() {
	for key := range b.store.Scan(repeatKeys, "") {
		b.store.Delete(key)
	}
	for key, value := range b.records(letterKeys) {
		if l, _, err := decodeLetter(positionOfKey(key, letterKeys), value); err == nil {
			b.indexRepeat(l.id, l.tag)
		}
	}
	for key, value := range b.records(noteKeys) {
		if n, err := decodeNote(value); err == nil && n.failedAt.n != 0 {
			b.putEvent(n.failedAt, n.event(positionOfKey(key, noteKeys), unconfirmed))
		}
	}
	for _, prefix := range []string{resultKeys, archiveKeys} {
		for key, value := range b.records(prefix) {
			if res, err := decodeResult(value); err == nil {
				b.indexResult(positionOfKey(key, prefix), res)
			}
		}
	}
	// A client may have seen an event whose result is gone. The letter must not come back from a keeper and fail.
	for key, value := range b.records(eventKeys) {
		e, err := decodeEvent(value)
		if _, settled := b.result(e.id); err != nil || settled {
			continue
		}
		if e.fate < delivered {
			if b.store.Get(e.id.key(noteKeys)) == nil { // it would never settle, unless a keeper brings both back
				b.store.Delete(key)
				b.events--
			}
			continue
		}
		b.putResult(e.id, result{positionOfKey(key, eventKeys), e.to, e.tag, e.fate})
	}
}

// records is a scan of the durable keys that gives their latest values, and leaves out those that are being deleted.
func (b *Box) records(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var keys []string
		for key := range b.store.Scan(prefix, "") {
			keys = append(keys, key)
		}
		for _, key := range keys {
			if value := b.store.Get(key); value != nil && !yield(key, value) {
				return
			}
		}
	}
}

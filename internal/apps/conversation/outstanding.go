package conversation

import (
	"maps"
	"strconv"
	"strings"

	"harborline.example/voltmesh/client"
)

// offsetOf returns how much of the file a reader with that cursor has had, and whether it is of this edition.
func (b *Book) offsetOf(cursor string) (offset int64, known bool) {
	digits, known := strings.CutPrefix(cursor, b.edition+".")
	digits, _, _ = strings.Cut(digits, ".")
	from, err := strconv.ParseUint(digits, 10, 63)
	if !known || err != nil {
		return 0, false
	}
	return int64(from), true
}

// accountedFor returns the ids of the sent messages whose erasure hides no bad news from a reader with that cursor: it has
// had their outcome, or they were delivered as their sender wished.
func (b *Book) accountedFor(seen string) (map[string]bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ids, cancelled := map[string]bool{}, map[string]bool{}
	if err := b.ready(); err != nil || !b.kept {
		return ids, diskError(err)
	}
	left, _ := b.offsetOf(seen)
	err := b.file.scan(0, func(l line) bool {
		switch l.Kind {
		case client.EntrySent:
			ids[l.ID] = false
		case client.EntryCancel:
			cancelled[l.ID] = true
		case client.EntryOutcome:
			ids[l.ID] = l.State != client.Pending && (left > 0 || l.State == client.Delivered && !cancelled[l.ID])
		}
		left -= l.size
		return true
	})
	maps.DeleteFunc(ids, func(_ string, accounted bool) bool { return !accounted })
	return ids, diskError(err)
}

// isOfSent reports whether a line is a sent message, or says something of one.
func (l line) isOfSent() bool {
	return l.Kind == client.EntrySent || l.Kind == client.EntryOutcome || l.Kind == client.EntryCancel
}

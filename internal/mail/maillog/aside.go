package maillog

import (
	"time"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
)

// A new record is Safe only once all batches before it are, and every round of trims sends all that is live to the friends
// again. Records that are no mail stay live for good, so on a slow link they would hold up mail in every round. Hence they
// never share a batch in large numbers, and a trim takes only one such batch: mail then passes between them.
const (
	// AsideKind begins the kinds of such records.
	AsideKind = 6 * FirstKind
	// LargestAside is the most data that one should have.
	LargestAside = 3 << 10
	asideInBatch = 4 << 10
)

// AppendAside is Append for a record that is no mail.
func (l *Log) AppendAside(now time.Duration, data []byte) Record {
	if b := l.disk.Filling; b != nil && len(b.Body)-b.Rare().Local+len(data)-batch.LocalSize(data) > asideInBatch {
		l.disk.Filling = nil
	}
	return l.Append(now, data)
}

// asideSize is 0 for a record that is mail.
func asideSize(r Record) int {
	if kinds := r.Data[0] &^ (FirstKind - 1); kinds != AsideKind && kinds != StateKind {
		return 0
	}
	return len(r.Data) - batch.LocalSize(r.Data)
}

// tooMuchAside reports whether a trim that carries so many bytes of such records must leave a batch to the next.
// That is not so once mail dies much faster than such small trims free it.
func (t *trimmer) tooMuchAside(carried int, b *batch.Batch) bool {
	if carried == 0 || t.row.Bytes > t.bulk.allowed()+trimSize {
		return false
	}
	for record := range b.Records(t.disk.Body(b)) {
		carried += asideSize(record)
	}
	return carried > asideInBatch
}

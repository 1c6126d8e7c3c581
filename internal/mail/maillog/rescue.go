package maillog

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// Friends need not have a row that is local or evictable. So neither their copy of a batch, nor a trim that ran on another disk,
// shows that it is dead. A replay therefore ends with such records from the other batches on the node's disk, and their user
// takes those that nothing has deleted. They are carried like any others, before the disk may drop or purge those batches.

type rescue struct {
	from    []*batch.Batch // in the order of the disk
	carried int            // of those
	until   mark.Mark      // they stay until this is Durable
}

// beginRescue takes batches that are not the log's. It leaves out those that a catch-up has made void.
func (t *trimmer) beginRescue(others []*past.Finding) {
	term := t.log.Past
	for _, f := range others {
		own := !f.Fetched || f.Rare().Local > 0 // a friend that was away has rows that were dropped since
		// A half-open log drops nothing from before its loss.
		if own && f.Index != 0 && !term.HalfOpen() && (f.Term == term.ID || term.Kept.Has(f.Mark) || term.Replaced().Has(f.Mark)) {
			t.rescue.from = append(t.rescue.from, f.Batch)
		}
	}
	sorts.By(t.rescue.from, func(a, b *batch.Batch) int { return cmp.Compare(a.Index, b.Index) })
}

// eachSpare visits a batch's rows as local ones, and its drops.
func (l *Log) eachSpare(b *batch.Batch, visit func(Record)) {
	for record := range b.Records(l.disk.Body(b)) {
		if record.Data[0]&^1 == batch.EvictableKind {
			record.Data = append([]byte{record.Data[0] + batch.LocalKind - batch.EvictableKind}, record.Data[1:]...)
		}
		if record.Spare = true; batch.IsSpare(record.Data) {
			visit(record)
		}
	}
}

// rescueSome returns when it must be called again with no news.
func (t *trimmer) rescueSome(now time.Duration) (next time.Duration) {
	const atOnce = 4 * batch.FullSize
	r := &t.rescue
	if r.carried > 0 && !t.row.Reached(Durable, r.until) {
		return wire.Never
	}
	done, read, size, filled := r.carried, 0, 0, 0
	into := &load{Batch: &batch.Batch{Trims: true}}
	for more := r.carried < len(r.from); more; {
		b := r.from[r.carried]
		t.log.eachSpare(b, func(record Record) {
			record.From, record.Home = record.Home, into.Home()
			if record.Data = t.carried(record); record.Data != nil {
				filled += into.cargo.Add(record)
				into.AddLocal(record.Data)
			}
		})
		if r.carried, read = r.carried+1, read+b.Size; size+filled == 0 { // so a full disk can drop it at once
			done = r.carried
		}
		if more = r.carried < len(r.from) && size+filled < atOnce && read < trimSize; filled >= batch.FullSize || filled > 0 && !more {
			t.write(now, into, mark.Mark{})
			r.until, t.disk.Filling = t.row.Head, nil
			into, size, filled = &load{Batch: &batch.Batch{Trims: true}}, size+filled, 0
		}
	}
	clear(r.from[:done])
	r.from, r.carried = r.from[done:], r.carried-done
	if t.drop(); r.carried > 0 {
		return wire.Never
	}
	return now + 1
}

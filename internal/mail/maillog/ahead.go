package maillog

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A catch-up keeps what it finds past a hole. So a record that depends on no earlier one outlasts a lost disk as soon as a
// friend has it, and need not wait to be Safe.

// A friend is sent no further batch while its link needs this long, and a round trip, for those that have yet to cross.
// One that goes ahead then waits for little more than one other.
const longestQueue = time.Second

// AppendAhead is Append for a short record that is copied before the batches that are waiting for that.
func (l *Log) AppendAhead(now time.Duration, data []byte) Record {
	defer l.Need()
	if l.filling == nil || !l.filling.ahead {
		l.beginIn(now, &batch{}, mark.Mark{})
		l.ahead = append(l.ahead, l.filling)
	}
	l.Join()
	record := l.append(now, data, 0)
	l.filling.ahead = true
	return record
}

// AtAFriend reports whether some friend has synced the batch in which a record lies. It may not be Safe.
func (h Home) AtAFriend() bool { return h.batch != nil && h.batch.holders != 0 }

// handOutAhead gives such batches their first copies.
func (c *copier) handOutAhead(now time.Duration, ready uint64) {
	r := c.row
	r.ahead = slices.DeleteFunc(r.ahead, func(b *batch) bool { return b.holders != 0 || r.Reached(Safe, b.End()) || !r.floor.Less(b.key) })
	for _, b := range r.ahead {
		if b.awaited&ready == 0 && r.Reached(Durable, b.End()) {
			if f, _ := c.soonest(now, b, ready); f != nil {
				c.ask(now, f, &request{batch: b})
			}
		}
	}
}

// queued reports whether the friend's link has enough to do.
func (f *friend) queued() bool {
	bytes := f.stream.Unacked()
	for i := len(f.requests) - 1; i >= 0 && f.requests[i].end == 0; i-- { // those are not yet in the stream
		bytes += f.requests[i].size
	}
	return bytes >= leastWindow && f.transit(bytes) > 2*f.transit(0)+longestQueue
}

package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
)

// A catch-up keeps what it finds past a hole. So a record that depends on no earlier one outlasts a lost disk as soon as a
// friend has it, and need not wait to be Safe.

// A friend is sent no further batch while its link needs this long, and a round trip, for those that have yet to cross.
// One that goes ahead then waits for little more than one other.
const longestQueue = time.Second

// handOutAhead gives such batches their first copies.
func (c *Copier) handOutAhead(now time.Duration, ready uint64) {
	r := c.row
	r.Ahead = slices.DeleteFunc(r.Ahead, func(b *batch.Batch) bool {
		return b.Holders != 0 || r.Reached(batch.Safe, b.End()) || !r.Floor.Less(b.Key())
	})
	for _, b := range r.Ahead {
		if b.Awaited&ready == 0 && r.Reached(batch.Durable, b.End()) {
			if f, _ := c.soonest(now, b, ready); f != nil {
				c.ask(now, f, &request{batch: b})
			}
		}
	}
}

// queued reports whether the friend's link has enough to do.
func (f *friend) queued() bool {
	bytes := f.stream.Unacked() - f.piecesInFlight()
	for i := len(f.requests) - 1; i >= 0 && f.requests[i].end == 0; i-- { // those are not yet in the stream
		bytes += f.requests[i].size - f.requests[i].spared
	}
	return bytes >= leastWindow && f.transit(bytes) > 2*f.transit(0)+longestQueue
}

// A pace is about the bytes that a friend had synced in the half second before some moment.
type pace struct {
	bytes int
	at    time.Duration
}

func (p pace) lately(now time.Duration) int {
	const span = longestQueue / 2
	return int(time.Duration(p.bytes) * span / (span + now - p.at))
}

// busy reports whether a further old batch would hold up new ones. A link may be far slower than its stated rate, so the
// friend must also have shown that it can take so much.
func (f *friend) busy(now time.Duration) bool {
	return f.unstored >= leastWindow && (f.transit(f.unstored)-f.transit(0) > margin || f.unstored >= leastWindow+f.pace.lately(now))
}

package outbox

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

// longBurst is how many verdicts a sender may leave at a destination with room, before it spends a request on freeing them.
const longBurst = 64

// tellSettled lets a name forget its verdicts, though no letter follows. It says no more than a further letter would.
func (o *Outbox) tellSettled(now time.Duration, d *destination) {
	unsettled := o.oldest(d)
	if oldest := o.history.holdBack(d, cmp.Or(unsettled, d.decided, d.last.Mark)); !oldest.None() {
		o.Serial = (o.Serial + 1) % letter.Serials
		request := letter.Request{Serial: o.Serial, Current: true, Far: 1, Era: d.era, Oldest: oldest, Heard: d.last}
		if d.queue != nil {
			request.Claim = d.queue.claimant.claim()
		}
		o.Office.SendWith(now, d.name, post.Receipt, request.AppendHead(nil), post.Hints{})
	}
}

// hearPrompt replies to a crowded name that has answered unasked.
func (o *Outbox) hearPrompt(now time.Duration, d *destination, a *letter.Answer) {
	if a.Crowded && len(a.Acks)+len(a.Reports) == 0 && (d.queue == nil || d.queue.empty()) {
		d.crowded = true
		o.tellSettled(now, d)
	}
}

// endBurst is for an empty queue. It reports false while it waits for the copies of its last outcomes.
func (q *queue) endBurst(now time.Duration) bool {
	switch {
	case q.burst <= 1 || q.burst < longBurst && !q.to.crowded:
	case !q.o.oldest(q.to).None() && now < q.usedAt+linger:
		return false
	default:
		q.o.tellSettled(now, q.to)
	}
	q.burst = 0
	return true
}

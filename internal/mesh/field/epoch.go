package field

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A node that has used up its allowance withdraws the field. If a friend still offers it, the node requests a
// new epoch, which only a live sink can give. Requests climb the field and merge. The answer comes back as ordinary
// adverts to those who asked, and from there spreads only with adverts that were due anyway.
const (
	// Most offers that outlive a withdrawal are echoes, and vanish by themselves: within this time if the field is pressing.
	echoTime = 200 * time.Millisecond

	firstRequestRetry = 500 * time.Millisecond
	lastRequestRetry  = 4 * time.Second
	// Requests for one field by one link are merged for this long.
	mergeRequestsFor = 400 * time.Millisecond
	// Those who asked through this node are remembered for this long. It covers the longest path both ways.
	rememberAskers = 30 * time.Second
)

// allowance is how far below its best of this epoch a node may go when it has no way up. Without a limit, the nodes
// around a dead sink would prop each other up all the way down to the floor, and each round would be heard by all.
func (w *row) allowance() Level {
	switch {
	case w.is(echoed):
		return DeadBand
	case w.said != None: // it covers a step aside
		return 6 * Neper
	}
	return 16 * Neper // the echoes are gone, so this is a front, over links that may have measured longer
}

// hearsSink reports whether a friend is the landmark itself. Its offer is no echo, however much longer their link has become.
func (t *Table) hearsSink(r uint16) bool {
	w := &t.rows[r]
	return w.id.Landmark() && w.best != givenUp && t.highest(r) == Top
}

// A request is an open wish for a newer epoch, this node's own or its friends'.
type request struct {
	row     uint16
	via     int8 // the slot that it last went by, or -1
	epoch   uint32
	askers  uint64 // by slot
	sentAt  time.Duration
	retryAt time.Duration // Never unless this node wants the epoch itself
	backoff time.Duration
	expires time.Duration
}

// newer compares epochs on a circle, so that no value is the last.
func newer(a, b uint32) bool { return int32(a-b) > 0 }

func (t *Table) searchRequests(r uint16) (int, bool) {
	return slices.BinarySearchFunc(t.requests, r, func(q request, r uint16) int { return cmp.Compare(q.row, r) })
}

func (t *Table) findRequest(r uint16) *request {
	if i, ok := t.searchRequests(r); ok {
		return &t.requests[i]
	}
	return nil
}

func (t *Table) openRequest(now time.Duration, r uint16, epoch uint32) *request {
	i, ok := t.searchRequests(r)
	if !ok {
		t.requests = slices.Insert(t.requests, i, request{row: r, via: -1, epoch: epoch, retryAt: wire.Never})
	}
	q := &t.requests[i]
	if newer(epoch, q.epoch) {
		q.epoch, q.via = epoch, -1
	}
	q.expires = roughly(now, rememberAskers)
	t.requestAt = min(t.requestAt, q.expires)
	return q
}

// wantEpoch asks for an epoch if the field is still withdrawn, and still offered, once its echoes have had their time.
func (t *Table) wantEpoch(now time.Duration, r uint16) {
	after := echoTime
	if !t.rows[r].pressing() {
		after = 2 * t.period()
	} else if t.comesAcross(r) {
		after = gateEchoTime
	} else if t.doomed(now, t.rows[r].id) || t.rows[r].best == givenUp {
		after = slowEchoTime
	}
	q := t.openRequest(now, r, t.rows[r].epoch)
	if q.retryAt == wire.Never || q.via < 0 || t.bestOffer(r) != q.via {
		q.retryAt, q.backoff = min(q.retryAt, roughly(now, after)), firstRequestRetry
		t.requestAt = min(t.requestAt, q.retryAt)
	}
}

// roughly is about that long from now, at a time that other requests share, so that one alarm serves them all.
func roughly(now, after time.Duration) time.Duration {
	return (now + after).Round(1 << (bits.Len64(uint64(after)) - 2))
}

// bestOffer is the slot that carries the most current toward the sink, or -1.
func (t *Table) bestOffer(r uint16) int8 {
	var space [16]Current
	if currents := t.uphill(r, t.rows[r].said, space[:0]); len(currents) > 0 {
		return int8(Strongest(currents).Slot)
	}
	return -1
}

func (t *Table) sendRequest(now time.Duration, q *request) {
	if via := t.bestOffer(q.row); via >= 0 && (via != q.via || now-q.sentAt >= mergeRequestsFor) {
		q.via, q.sentAt = via, now
		haste := Quick
		if w := &t.rows[q.row]; w.is(wanted) && !t.doomed(now, w.id) || t.comesAcross(q.row) {
			haste = Urgent | Sole
		}
		t.mark(q.row, int(via), asking, haste)
	}
}

func (t *Table) chaseRequests(now time.Duration) {
	t.requestAt = wire.Never
	for i := range t.requests {
		q := &t.requests[i]
		if q.retryAt <= now {
			q.retryAt = wire.Never
			if t.rows[q.row].said == None && t.bestOffer(q.row) >= 0 {
				t.sendRequest(now, q)
				q.retryAt, q.backoff, q.expires = roughly(now, q.backoff), min(2*q.backoff, lastRequestRetry), roughly(now, rememberAskers)
			} else if q.askers == 0 {
				q.expires = now
			}
		}
		if q.expires > now {
			t.requestAt = min(t.requestAt, q.retryAt, q.expires)
		}
	}
	if t.requests = slices.DeleteFunc(t.requests, func(q request) bool { return q.expires <= now }); len(t.requests) == 0 {
		t.requests = nil
	}
}

func (t *Table) hearRequest(now time.Duration, r uint16, slot int, epoch uint32) {
	w := &t.rows[r]
	if w.is(sink) && !newer(w.epoch, epoch) {
		w.epoch = epoch + 1
	}
	switch {
	case w.said == None: // the asker will hear of the withdrawal
	case newer(w.epoch, epoch):
		t.mark(r, slot, stale, Urgent|Sole)
	default:
		q := t.openRequest(now, r, epoch)
		q.askers |= 1 << slot
		t.sendRequest(now, q)
	}
}

// spendEpoch takes the epoch of a friend's withdrawal, at a node that has withdrawn too. Epochs spread only as far as they are
// needed, so some echoes have a newer one than this node's. They would pass for word from the sink, and revive a dead field.
func (t *Table) spendEpoch(r uint16, epoch uint32) {
	if w := &t.rows[r]; epoch != 0 && newer(epoch, w.epoch) {
		w.epoch = epoch
		if q := t.findRequest(r); q != nil {
			q.epoch = epoch
		}
	}
}

// enterEpoch renews the allowance and answers those who asked.
func (t *Table) enterEpoch(now time.Duration, r uint16, epoch uint32) {
	w := &t.rows[r]
	if w.is(sink) { // an epoch from before this node restarted
		w.epoch = epoch + 1
		t.say(now, r, w.said, 0, false)
		t.hurry(now, r)
		return
	}
	w.epoch, w.best, w.flags = epoch, None, w.flags&^crossed
	i, ok := t.searchRequests(r)
	if !ok {
		return
	}
	for askers := t.requests[i].askers; askers != 0; askers &= askers - 1 {
		t.mark(r, bits.TrailingZeros64(askers), stale, Urgent|Sole)
	}
	if newer(epoch, t.requests[i].epoch) {
		t.requests = slices.Delete(t.requests, i, i+1)
	}
}

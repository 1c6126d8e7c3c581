package outbox

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Either end knows a repeated key, but a half-open destination has no old keys. So a sender that has forgotten or lost some
// sends it only first tries: letters of which it can tell that it has had no earlier one. The others wait until it is whole.

// A stamp's place stands between two of these, and is rounded down so that it says little of the node's traffic.
const (
	placeFence = "x"
	placeGrain = 256
)

// KeyStamp is [maillog.Log.KeyStamp]. Once outcomes are being forgotten, it also says how far the log has come.
func (o *Outbox) KeyStamp() string {
	if o.forgotten.upTo.None() || o.log.HalfOpen() {
		return o.log.KeyStamp()
	}
	return fmt.Sprintf("%s%s%x%[2]s", o.log.KeyStamp(), placeFence, o.log.Head().Place/placeGrain)
}

// madeAfter returns a mark that the log had reached before a key with the present stamp was made.
func (o *Outbox) madeAfter(key string) mark.Mark {
	since := mark.Mark{Term: o.log.Term()}
	_, rest, _ := strings.Cut(key, o.log.KeyStamp()+placeFence)
	digits, _, fenced := strings.Cut(rest, placeFence)
	if grains, err := strconv.ParseUint(digits, 16, 64); fenced && err == nil && grains <= o.log.Head().Place/placeGrain {
		since.Place = grains * placeGrain
	}
	return since
}

// hasEveryKey reports whether the node has a record of each key that it has ever sent.
func (o *Outbox) hasEveryKey() bool { return o.forgotten.upTo.None() && o.history.unbroken() }

// provesFirstTry is for an offer whose key the log has no record of. The node may cease to have every key while that waits.
func (o *Outbox) provesFirstTry(offer *mail.Offer) bool {
	switch {
	case !o.isNew(offer):
		return false
	case offer.IdempotencyKey == "" || offer.NewKey || o.forgotten.upTo.None():
		return true
	}
	return o.forgotten.upTo.Less(o.madeAfter(offer.IdempotencyKey))
}

// ProvesFirstTry returns what an Author must store as [Shared.FirstTry].
func (d Door) ProvesFirstTry(offer *mail.Offer) bool { return d.o.provesFirstTry(offer) }

// mayRepeatUnseen reports whether a letter may have had an earlier try that neither end can see now.
func (o *Outbox) mayRepeatUnseen(m *message) bool {
	if m == nil || m.to.halfOpenIn == 0 || !m.tag.Keyed() || m.firstTry || o.hasEveryKey() {
		return false
	}
	shared, _ := o.author.Shared(m.shared)
	return !shared.FirstTry
}

// holdsRepeat reports whether the next requests would name such a letter. Its cancel must wait too, or a message that has
// arrived would be called expired.
func (q *queue) holdsRepeat() bool {
	for m := q.cancelled.first; m != nil; m = m.after {
		if q.o.mayRepeatUnseen(m) && !m.stranded() { // no request is heeded until that is abandoned
			return true
		}
	}
	return q.o.mayRepeatUnseen(q.open.first)
}

// dropFailedRepeats ends such letters as unknown, if they have failed without leaving and a later one could go but for them.
func (q *queue) dropFailedRepeats(now time.Duration) {
	o := q.o
	if q.open.first == nil || o.mayRepeatUnseen(q.open.first) || !o.log.Room(maillog.Small, 0) {
		return
	}
	var failed []*message
	for m := q.cancelled.first; m != nil; m = m.after {
		if o.mayRepeatUnseen(m) && !m.left && o.catalog.byNumber[m.number] == m { // a query is no letter, and has no outcome
			failed = append(failed, m)
		}
	}
	for _, m := range failed {
		o.settlement.settle(now, m, letter.Unknown)
	}
}

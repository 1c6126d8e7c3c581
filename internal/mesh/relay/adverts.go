package relay

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// A datagram costs a processor as much as a hundred adverts, and a field that is told often is told of levels that it
// is about to leave. So a link takes a burst of quick batches, and then only one now and then: a token bucket.
const (
	tokenGap = 500 * time.Millisecond
	burst    = 4
	// Even urgent batches are this far apart, which lets changes merge.
	leastGap = 20 * time.Millisecond

	// Both gaps grow while packets are late, until the processors have time to spare for mail.
	leastGapPerLag  = 6
	tokenGapPerLag  = 30
	longestLeastGap = 400 * time.Millisecond
	longestTokenGap = 3 * time.Second

	// A batch takes about this long on the wire at most, since mail waits behind it.
	advertAirtimeMS = 20
	leastBatch      = 300

	// A link that loses more than this repeats its batches itself.
	lazyLoss = 0.15

	// While mail waits for a link, it sends this many bytes for each byte of adverts.
	mailPerAdvert = 3

	healingTime = 5 * time.Second
	shortOfTime = 50 * time.Millisecond // of lag
)

// A teller paces the adverts on one link.
type teller struct {
	telling bool          // a batch that is not lazy is on its way, and no other may overtake it
	tellAt  time.Duration // the earliest time for the next
	owed    int           // bytes of mail that go before the next, if any waits
	tokenAt time.Duration // the earliest time for the next that has only quick news
}

// batch is the Owner of a parcel of adverts.
type batch struct {
	lazy []byte // its adverts, if the link will not send it again
}

// nextAdverts returns a batch for the friend in a slot, or else when there may be one.
func (r *Relay) nextAdverts(now time.Duration, slot int) (parcel link.Parcel, again time.Duration) {
	t, l := &r.ports[slot].teller, r.Links.At(slot)
	if r.ports[slot].ready == 0 {
		t.owed = 0
	}
	untold, haste := r.Fields.Untold(slot)
	if t.telling || t.owed > 0 || untold == 0 {
		return parcel, wire.Never
	}
	if again = t.tellAt; haste == field.Quick {
		again = max(again, t.tokenAt)
	}
	if again > now {
		return parcel, again
	}
	lag := r.Links.Lag(now)
	size := int(min(link.MaxParcel, max(leastBatch, int64(l.KbitPerS())*(advertAirtimeMS+lag.Milliseconds())/8)))
	room := min(size, 1+untold*field.MaxAdvert)
	b := r.Fields.Tell(slot, append(make([]byte, 0, room), parcelAdverts), size)
	if len(b) == 1 {
		return parcel, wire.Never
	}
	parcel = link.Parcel{Bytes: b, Owner: batch{}}
	if haste&field.Urgent == 0 && l.State() == link.Up && l.Loss() < lazyLoss {
		parcel.Lazy, parcel.Owner = true, batch{b[1:]}
	}
	t.telling, t.tellAt = !parcel.Lazy, now+min(leastGap+leastGapPerLag*lag, longestLeastGap)
	t.owed = mailPerAdvert * (len(b) + link.Overhead)
	if untold, _ = r.Fields.Untold(slot); untold == 0 && haste == field.Quick { // waiting would make a full batch no fuller
		gap := min(tokenGap+tokenGapPerLag*lag, longestTokenGap)
		t.tokenAt = max(t.tokenAt, now-(burst-1)*gap) + gap
	}
	return parcel, 0
}

// lostAdverts takes a lazy batch back from its link.
func (r *Relay) lostAdverts(now time.Duration, slot int, owner any) {
	r.Fields.Retell(now, slot, owner.(batch).lazy)
}

// passingRush reports whether a link is busy for a reason that a price would not cure, and whose adverts would only
// add to it. The first link to heal takes all that waited, until the others are back a few seconds later.
func (r *Relay) passingRush(now time.Duration, l *link.Link) bool {
	return now-l.JoinedAt < healingTime || r.Links.Lag(now) > shortOfTime || r.Links.UplinkFull(now)
}

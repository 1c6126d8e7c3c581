package relay

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// A packet costs a processor as much as a hundred adverts, and a field that is told often is told of levels that it
// is about to leave. So a link takes a burst of batches quickly, and then tires.
const (
	// One batch is on a link at a time, which keeps them in order. This gap lets changes merge.
	leastGap = 20 * time.Millisecond
	// A tired link waits this long, except with news that has far to go.
	tiredGap = 100 * time.Millisecond
	burst    = 12 * tiredGap

	// Both gaps grow while packets are late, until the processors have time to spare for mail.
	leastGapPerLag  = 2
	tiredGapPerLag  = 10
	longestLeastGap = 400 * time.Millisecond
	longestTiredGap = 1500 * time.Millisecond

	// A batch takes about this long on the wire at most, since mail waits behind it.
	advertAirtimeMS = 20
	leastBatch      = 300

	// While mail waits for a link, it sends this many bytes for each byte of adverts.
	mailPerAdvert = 3

	healingTime = 5 * time.Second
	shortOfTime = 50 * time.Millisecond // of lag
)

// A teller paces the adverts on one link.
type teller struct {
	telling  bool          // a batch is on its way
	tellAt   time.Duration // the earliest time for the next
	owed     int           // bytes of mail that go before the next, if any waits
	restedAt time.Duration // each batch puts this off
}

// batch is the Owner of a parcel of adverts.
type batch struct{}

// nextAdverts returns a batch for the friend in a slot, or else when there may be one.
func (r *Relay) nextAdverts(now time.Duration, slot int) (parcel []byte, again time.Duration) {
	t, l := &r.ports[slot].teller, r.Links.At(slot)
	if r.ports[slot].ready == 0 {
		t.owed = 0
	}
	if t.telling || t.owed > 0 || r.Fields.Untold(slot) == 0 {
		return nil, wire.Never
	}
	if again = max(t.tellAt, r.Fields.TellBy(slot)); !r.Fields.Urgent(slot) {
		again = max(again, t.restedAt-burst)
	}
	if again > now {
		return nil, again
	}
	lag := r.Links.Lag(now)
	limit := min(link.MaxParcel, max(leastBatch, l.KbitPerS()*int(advertAirtimeMS+lag.Milliseconds())/8))
	room := min(limit, 1+r.Fields.Untold(slot)*field.MaxAdvert)
	if parcel = r.Fields.Tell(slot, append(make([]byte, 0, room), parcelAdverts), limit); len(parcel) == 1 {
		return nil, wire.Never
	}
	t.telling, t.tellAt = true, now+min(leastGap+leastGapPerLag*lag, longestLeastGap)
	t.owed = mailPerAdvert * (len(parcel) + link.Overhead)
	if r.Fields.Untold(slot) == 0 { // waiting would make a full batch no fuller
		tired := min(tiredGap+tiredGapPerLag*lag, longestTiredGap)
		t.restedAt = min(max(t.restedAt, now), now+burst) + tired
	}
	return parcel, 0
}

// passingRush reports whether a link is busy for a reason that a price would not cure, and whose adverts would only
// add to it. The first link to heal takes all that waited, until the others are back a few seconds later.
func (r *Relay) passingRush(now time.Duration, l *link.Link) bool {
	return now-l.JoinedAt < healingTime || r.Links.Lag(now) > shortOfTime || r.Links.UplinkFull(now)
}

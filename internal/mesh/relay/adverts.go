package relay

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// A datagram costs a processor as much as a hundred adverts, and a field that is told often is told of levels that it
// is about to leave. So a link takes a burst of batches, and then only one in each gap.
const (
	burst     = 6
	quickGap  = 300 * time.Millisecond
	urgentGap = 100 * time.Millisecond
	// Even those of a burst are this far apart, which lets changes merge.
	leastGap = 20 * time.Millisecond

	// A heal or an election keeps every link of the network busy. So at the first sign of lag, what is left of a long
	// spell goes on a beat that all of a node's links share, in full datagrams. Urgent batches keep their own pace.
	firstLag  = 4 * time.Millisecond
	longBurst = 10
	beat      = time.Second

	// Better ways to landmarks have a quicker beat, which spreads a heal's mail over the links of the cut before its backlog leaves.
	betterBeat      = 200 * time.Millisecond
	betterGapPerLag = 20

	// The gaps grow with lag, until the processors have time to spare for mail. From 0.1 s of it, little but the tick is left.
	gapPerLag      = 60
	leastGapPerLag = 6
	longestLag     = 200 * time.Millisecond

	// A batch takes about this long on the wire at most, since mail waits behind it.
	advertAirtimeMS = 20
	leastBatch      = 300
	usualAdvert     = 12 // bytes

	// A link that loses more than this repeats its batches itself.
	lazyLoss = 0.15
	// Repairs run where links are dying. So an urgent batch also tests a link that has been quiet for this long.
	provenFor = 300 * time.Millisecond

	// While mail waits for a link, it sends this many bytes for each byte of adverts.
	mailPerAdvert = 3

	healingTime = 5 * time.Second
	shortOfTime = 50 * time.Millisecond // of lag
)

// A teller paces the adverts on one link.
type teller struct {
	telling              bool          // a batch that is not lazy is on its way, and no other may overtake it
	tellAt               time.Duration // the earliest time for the next
	owed                 int           // bytes of mail that go before the next, if any waits
	quick, urgent, spell bucket
}

// A bucket is a token bucket, kept as the time from which it has a token.
type bucket time.Duration

func (b *bucket) take(now, gap, burst time.Duration) {
	*b = bucket(max(time.Duration(*b), now-(burst-1)*gap) + gap)
}

// batch is the Owner of a parcel of adverts.
type batch struct {
	haste field.Haste
	rides bool   // on an answer or a ping
	lazy  []byte // its adverts, if the link will not send it again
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
	lag := min(r.Links.Lag(now), longestLag)
	turn, onBeat := t.turn(now, haste, lag, r.Fields.Dying(now))
	rides := r.ports[slot].ready == 0 && l.Offers(now, untold*usualAdvert)
	free := rides || haste&field.Overdue != 0 || haste&field.Routine != 0 && !r.Fields.Patient()
	if again = t.tellAt; !free {
		again = max(again, turn)
	}
	if again > now {
		return parcel, again
	}
	r.Fields.Lag = lag
	size := int(min(link.MaxParcel, max(leastBatch, int64(l.KbitPerS())*(advertAirtimeMS+lag.Milliseconds())/8)))
	if onBeat && l.Airtime(link.MaxParcel) <= 2*advertAirtimeMS*time.Millisecond {
		size = link.MaxParcel
	}
	room := min(size, 1+untold*field.MaxAdvert)
	b := r.Fields.Tell(slot, append(make([]byte, 0, room), parcelAdverts), size)
	if len(b) == 1 {
		return parcel, wire.Never
	}
	parcel = link.Parcel{Bytes: b, Owner: batch{haste: haste, rides: rides}}
	if (lag > shortOfTime || r.dispensable(now, l, haste)) && l.State() == link.Up && l.Loss() < lazyLoss {
		parcel.Lazy, parcel.Owner = true, batch{haste, rides, b[1:]}
	}
	t.telling, t.tellAt = !parcel.Lazy, now+leastGap+leastGapPerLag*lag
	t.owed = mailPerAdvert * (len(b) + link.Overhead)
	if untold, _ = r.Fields.Untold(slot); untold == 0 && turn <= t.tellAt { // waiting would make a full batch no fuller
		t.pay(now, haste, lag)
	}
	return parcel, 0
}

// turn is when pressing news may have a datagram of its own.
func (t *teller) turn(now time.Duration, haste field.Haste, lag time.Duration, dying bool) (at time.Duration, onBeat bool) {
	onBeat = lag >= firstLag && time.Duration(t.spell) > now-beat
	switch {
	case haste&field.Urgent != 0:
		return time.Duration(t.urgent).Truncate(urgentGap), onBeat // truncated, so that links share their alarms
	case haste&(field.Quick|field.Better) == field.Better:
		return (t.tellAt + max(betterBeat, betterGapPerLag*lag)).Round(betterBeat), true
	case haste&field.Quick == 0:
		return wire.Never, onBeat
	}
	if at = time.Duration(t.quick).Truncate(quickGap); onBeat {
		at = max(at, time.Duration(t.spell).Truncate(beat))
	}
	if dying {
		at = max(at, (t.tellAt + beat).Round(beat))
	}
	return at, onBeat || dying
}

func (t *teller) pay(now time.Duration, haste field.Haste, lag time.Duration) {
	switch {
	case haste&field.Urgent != 0:
		t.urgent.take(now, urgentGap+gapPerLag*lag, burst)
	case haste&field.Quick != 0:
		t.quick.take(now, quickGap+gapPerLag*lag, burst)
		if time.Duration(t.spell) < now+beat { // with no lag the beat is ignored, and no debt builds up
			t.spell.take(now, beat, longBurst)
		}
	}
}

// dispensable reports whether a batch that is lost may wait until that shows. On a crowded channel, waiting for answers is
// what keeps urgent ones out of the queue.
func (r *Relay) dispensable(now time.Duration, l *link.Link, haste field.Haste) bool {
	return haste&field.Urgent == 0 ||
		haste&field.Sole == 0 && l.HeardSince(now-provenFor) && r.Fields.Bypassed(l.Slot, l.ID) && r.Links.Crowding() == 0
}

// Lost takes a lazy batch back from its link.
func (c *carrier) Lost(now time.Duration, slot int, owner any) {
	c.Fields.Retell(now, slot, owner.(batch).lazy)
}

// passingRush reports whether a link is busy for a reason that a price would not cure, and whose adverts would only
// add to it. The first link to heal takes all that waited, until the others are back a few seconds later.
// But a busy name would put all its mail on a link that returns with no price.
func (r *Relay) passingRush(now time.Duration, l *link.Link) bool {
	return now-l.JoinedAt < healingTime && !r.samples.anyBusy(now) || r.Links.Lag(now) > shortOfTime
}

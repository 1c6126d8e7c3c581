package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// Any number of senders may go on trying the homes of a stub that are off, and many cannot tell that a very thin link is on
// their way. So the outer gate looks up a home that leaves its packets unanswered, and drops them while no anchor lists it.
// The directory may be wrong, so a few cross all the same.
const (
	darkAfter   = 3 // packets in a row
	darkLookGap = 10 * time.Second
	darkShare   = 50
	darkMemory  = 5 * time.Minute
)

// Listings say which nodes no anchor lists.
type Listings interface {
	// Doubt has a node looked up for the next 20 s.
	Doubt(now time.Duration, id wire.ID)
	Absent(id wire.ID) bool
}

// An addressee is a node beyond a gate that has sent nothing since some packets were queued for it.
type addressee struct {
	unanswered      int
	triedAt, lookAt time.Duration
}

type darkness struct {
	addressees map[wire.ID]addressee
	tries      Bucket
	lookAt     time.Duration // or 0
}

func (p *Packet) awaitsAnswer() bool { return p.Kind <= Keeping && !p.Leisurely }

// noteAddressee takes a packet that is being queued at a gate.
func (r *Relay) noteAddressee(now time.Duration, p *Packet) {
	d := &r.darkness
	a, known := d.addressees[p.To.ID]
	if r.Listings == nil || !p.awaitsAnswer() || r.Fields.World().Exit != 0 || !known && len(d.addressees) >= mostCrossers {
		return
	}
	if d.addressees == nil {
		d.addressees = map[wire.ID]addressee{}
	}
	a.unanswered, a.triedAt, d.lookAt = a.unanswered+1, now, cmp.Or(d.lookAt, now+darkLookGap)
	if d.addressees[p.To.ID] = a; a.unanswered == darkAfter {
		d.lookAt = now
	}
}

// forDarkHome reports whether a packet is to be dropped as its turn comes.
func (r *Relay) forDarkHome(now time.Duration, slot int, p *Packet) bool {
	d, id := &r.darkness, p.To.ID
	return p.gateSize > 0 && p.awaitsAnswer() && d.addressees[id].unanswered >= darkAfter && r.Listings.Absent(id) && !r.Reaches(Address{ID: id}) &&
		d.tries.Take(now, 1, 1, r.Links.At(slot).Airtime(p.wireSize())*darkShare) > 0
}

// lookUpDarkHomes keeps their look-ups open, so that the gate hears of a return as soon as the senders do.
func (r *Relay) lookUpDarkHomes(now time.Duration) {
	d := &r.darkness
	if d.lookAt == 0 || now < d.lookAt {
		return
	}
	d.lookAt = 0
	for _, id := range slices.Sorted(maps.Keys(d.addressees)) {
		a := d.addressees[id]
		if now >= a.triedAt+darkMemory {
			delete(d.addressees, id)
			continue
		}
		if d.lookAt = now + darkLookGap; a.unanswered >= darkAfter && now >= a.lookAt {
			a.lookAt = now + darkLookGap/2
			d.addressees[id] = a
			r.Listings.Doubt(now, id)
		}
	}
}

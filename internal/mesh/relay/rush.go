package relay

import "time"

// After an outage a stub's gate has many seconds of work, and each first letter needs it three times: for a record or a
// certificate, for an answer, and for its body. If the three waited alike, a letter would take three times the queue. So it
// waits as its exchange opens, in the order of coming, and its later steps go ahead. What holds up no letter goes last.
//
// journal/a-radio-after-an-outage.md has the measurements.
const (
	longestBrief = 100 // bytes; less than any record or certificate
	gateFraming  = 8   // a short packet's share of its parcel's headers

	// From this wait on, receipts do not even fill up other parcels.
	gateRush = 4 * time.Second
)

// gateCost takes the place of laneCost. The bodies that an outage has held up are in the backlog's lane.
var gateCost = [lanes]uint64{
	urgentLane: 1, briefLane: 1, backlogLane: 2, keeperLane: 4, copyLane: 4, bodyLane: 5, throngLane: 5, signalLane: 8, lookUpLane: 8,
	upkeepLane: 48, bulkLane: 48, receiptLane: 48,
}

func (r *Relay) sizeForGate(slot int, p *Packet) {
	if p.gateSize = 0; r.Fields.Parts(slot) {
		p.gateSize = r.ports[slot].phrases.exactSize(p) + gateFraming
	}
}

func (p *Packet) brief() bool {
	answers := p.Kind == Directory || p.Kind == Notice || p.Kind == Signal && !p.Leisurely
	return p.gateSize > 0 && answers && (min(p.gateSize, len(p.Payload)) <= longestBrief || p.Kind == Directory && p.Patient)
}

// opensExchange is true at a gate of a question that travels as a body, and of a record.
func (p *Packet) opensExchange() bool {
	return p.gateSize > 0 && (p.Kind == Body && !p.Old && p.text() <= longestQuestion || p.Kind == Directory && !p.Upkeep && !p.brief())
}

// waitsOutRush reports whether a packet stays out of the parcel that another has begun.
func (r *Relay) waitsOutRush(slot int, first, p *Packet) bool {
	return p.gateSize > 0 && p.lane() == receiptLane && first.lane() != receiptLane && r.wait(slot) >= gateRush
}

package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// evenIfGone is a flag of a look-up. It asks for any record of a node, though no page has that any more.
	evenIfGone = 64
	// So many of the nodes near by are asked at each try.
	recallNearBy = 16
)

// Recall asks once for such a record. A landmark that has begun since the node left lacks it. So besides the nearest ones,
// each try asks another of those beyond, and some more of the nodes near by, which may have the node's card.
func (l *lookups) Recall(now time.Duration, id wire.ID, try int) {
	asked := l.anchoring.holders(l.groupOf(id))
	if len(asked) > 0 {
		if further, ok := l.anchoring.furtherLandmark(now, id, asked, try); ok {
			asked = append(asked, further)
		}
	}
	for _, anchor := range l.anchoring.nearLandmarks() { // it may have been theirs
		if !slices.Contains(asked, anchor) {
			asked = append(asked, anchor)
		}
	}
	var nearBy []wire.ID
	for node := range l.relay.Fields.Small() {
		nearBy = append(nearBy, node)
	}
	slices.Sort(nearBy)
	for i := range min(recallNearBy, len(nearBy)) {
		asked = append(asked, nearBy[(try*recallNearBy+i)%len(nearBy)])
	}
	for _, to := range asked {
		l.sendQuestion(now, relay.Address{ID: to}, id, evenIfGone)
	}
}

// hearRecall leaves it to the asker to check the record.
func (d *Directory) hearRecall(now time.Duration, from relay.Address, id wire.ID) {
	var e entry
	if d.book != nil && d.book.records[id] != "" {
		e = d.book.entry(id, false)
		e.record = []byte(d.book.records[id])
	} else if l := d.relay.Links.Find(id); l != nil {
		e.record = (&Record{Certificate: l.Friend, Era: FirstEra}).appendClaim(nil)
	}
	if len(e.record) > 0 {
		d.sendFound(now, from, id, e, 0)
	}
}

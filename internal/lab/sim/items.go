package sim

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/report"
)

// An item is one packet in a frame on a medium or a thin link, with its share of the frame's bytes.
type item struct {
	cause string
	bytes int
}

// itemise must be called from within Transmit. It returns nothing for a link that has no meter.
func (s *station) itemise(p *port, packet []byte, size int) (items []item) {
	if p.out.Meter != nil || p.aerial != nil && p.aerial.Meter != nil {
		s.node.Itemise(packet, size, func(cause string, bytes int) { items = append(items, item{cause, bytes}) })
	}
	return items
}

// chargeItems counts the items of a frame that was sent.
func chargeItems(m *radio.Meter, now time.Duration, items []item) {
	if len(items) == 0 {
		return
	}
	m.Note(now, func(a *report.Air) {
		a.Charge(slices.MaxFunc(items, func(a, b item) int { return cmp.Compare(a.bytes, b.bytes) }).cause, report.Cost{Frames: 1})
		for _, i := range items {
			a.Charge(i.cause, report.Cost{Bytes: int64(i.bytes)})
		}
	})
}

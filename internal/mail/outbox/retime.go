package outbox

import (
	"cmp"
	"maps"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
)

// Retime moves the ages and deadlines of letters, before Open or after. One with a shared body is as old as its origin.
func (d Door) Retime(r maillog.Retiming, origin func(BodyID, mark.Mark) mark.Mark) {
	o := d.o
	for _, m := range sorts.Sorted(maps.Values(o.catalog.byNumber), byNumber) {
		if m.to == nil || m.unsettled == nil || !o.log.Retimes(r, origin(m.shared, o.lineup.placeOf(m)), m.home) {
			continue
		}
		m.accepted, m.due = m.accepted-r.By, max(0, m.due-r.By)
		if m.lapse == nil && m.IsSet() {
			o.timetable.deadlines.Set(m, m.due)
		}
	}
	for number, l := range o.withholding.replayed {
		if o.log.Retimes(r, origin(l.shared, cmp.Or(l.place, number)), l.home) {
			l.accepted, l.due = l.accepted-r.By, max(0, l.due-r.By)
		}
	}
}

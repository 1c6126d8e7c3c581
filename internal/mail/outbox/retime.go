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
		if m.to == nil || m.unsettled == nil || !o.log.Shift(r, origin(m.shared, o.lineup.placeOf(m)), m.home, &m.accepted, &m.due) {
			continue
		}
		if m.due = max(0, m.due); m.lapse == nil && m.IsSet() {
			o.timetable.deadlines.Set(m, m.due)
		}
	}
	for number, l := range o.withholding.replayed {
		o.log.Shift(r, origin(l.shared, cmp.Or(l.place, number)), l.home, &l.accepted, &l.due)
		l.due = max(0, l.due)
	}
	for _, c := range o.forgotten.cohorts { // each has keys of many records, and a key may be spent for too long but not too briefly
		c.until -= min(0, r.By)
	}
}

package state

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// Bequeath moves the rows of a table that were born while the log was last half open to another owner. A row that the
// heir has too is joined with hers. What finds no room stays, so the call can be repeated.
func (s *Store) Bequeath(now time.Duration, from, heir mail.Tray, table TableID) {
	x, era := s.index, s.log.Past.Vouches()
	p := x.partition(key{owner: from, table: table})
	if p == nil || era == 0 {
		return
	}
	older := func(birth stamp) bool { return s.log.Past.HalfEra(birth.at.Term) != era }
	for _, r := range p.byName.Items() {
		versions := slices.Collect(x.versions(r))
		i := slices.IndexFunc(versions, func(v *version) bool { return !x.torn(v) && !slices.ContainsFunc(x.births(v), older) })
		if i < 0 {
			continue
		}
		v := versions[i]
		value, ok := x.value(v, s.log.Read)
		if !ok || !s.log.Room(maillog.Ordinary, len(value)) {
			return
		}
		s.appendWhole(now, &write{key: key{heir, table, r.name}, class: v.class, bias: v.bias, births: x.births(v)}, value)
		s.writeDrops(now, []Key{{from, &Table{ID: table, Class: v.class}, r.name}})
	}
}

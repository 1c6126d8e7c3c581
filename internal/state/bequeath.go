package state

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Bequeath gives an heir what she has done under an owner that was deleted unknown to her: the deletions and the rows that the
// owner's tombstone has left. With no tombstone, those are only the ones from when the log was last half open.
// What finds no room stays, so the call can be repeated.
func (s *Store) Bequeath(now time.Duration, from, heir mail.Tray) {
	era, deleted := s.log.Past.Vouches(), s.HidesOwner(from, Beginning)
	hers := func(m mark.Mark) bool {
		return !s.HidesOwner(from, m) && (deleted || era != 0 && s.log.Past.HalfEra(m.Term) == era)
	}
	for _, t := range s.index.tombstones.within(Owner(from).span) {
		if t.scope != wholeOwner && hers(t.at) {
			s.repeatDeletion(now, t, heir)
		}
	}
	for _, p := range slices.Clone(s.index.owners[from]) {
		for _, r := range p.byName.Items() {
			if !s.moveRow(now, p, r, heir, hers) {
				return
			}
		}
	}
}

func (s *Store) repeatDeletion(now time.Duration, t *tombstone, heir mail.Tray) {
	again := *t
	again.owner = heir
	for other := range s.index.tombstones.over(again.key) {
		if other.span == again.span && other.at == t.at && len(other.boots) >= len(t.boots) || s.index.supersedes(other, &again) {
			return
		}
	}
	s.writeDeletions(now, []Range{{span: again.span, in: &Table{NoTexts: !t.purges}, like: &t.stamp, spared: t.spared}})
}

// moveRow reports whether there was room. Where the heir has that row too, hers stands, but a reader's cursors are joined.
func (s *Store) moveRow(now time.Duration, p *partition, r *row, heir mail.Tray, hers func(mark.Mark) bool) bool {
	x, from := s.index, p.key(r)
	versions := slices.Collect(x.versions(r))
	i := slices.IndexFunc(versions, func(v *version) bool {
		return !x.torn(v) && !slices.ContainsFunc(x.births(v), func(birth stamp) bool { return !hers(birth.at) })
	})
	if i < 0 {
		return true
	}
	v, to := versions[i], key{heir, from.table, from.name}
	if _, own := x.row(to); own == nil || from.table == Readers {
		value, ok := x.value(v, s.log.Read)
		if !ok || !s.log.Room(maillog.Ordinary, len(value)) {
			return false
		}
		s.appendWhole(now, &write{key: to, class: v.class, bias: v.bias, births: x.births(v)}, value)
	}
	s.writeDrops(now, []Key{{from.owner, &Table{ID: from.table, Class: v.class}, from.name}})
	return true
}

package migrate

import (
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/migrate/format1"
)

// An inventory is what the log or the old store has. A copy that adds nothing to it is no sign of a loss, and is not
// converted, whatever its parcels' marks say.
type inventory struct {
	generation uint64
	acked      format1.Cursor
	streams    map[identity.Name]*format1.Streams
	entries    map[format1.Position]bool
	shown      map[format1.Shown]bool
	progress   map[letter.Tag]progress // of each letter
}

type progress uint8

const (
	accepted progress = iota + 1
	unconfirmed
	settled
)

func progressOf(fate format1.Fate) progress {
	if fate == format1.Unconfirmed {
		return unconfirmed
	}
	return settled
}

func (v *inventory) note(tag letter.Tag, p progress) { put(&v.progress, tag, max(v.progress[tag], p)) }

func inventoryOfStore(m *format1.Mail) *inventory {
	v := &inventory{generation: m.Generation, acked: m.Acked, streams: m.Streams}
	for _, e := range m.Entries {
		put(&v.entries, e.At, true)
	}
	for _, shown := range m.Shown {
		put(&v.shown, shown, true)
	}
	for _, l := range m.Letters {
		v.note(tagOf(l.ID), accepted)
	}
	for _, o := range m.Outcomes {
		v.note(tagOf(o.ID), progressOf(o.Fate))
	}
	return v
}

func inventoryOfLog(s *survey) *inventory {
	v := &inventory{acked: s.acked, streams: s.streams}
	for _, c := range s.conversions {
		v.generation = max(v.generation, c.generation)
	}
	for _, e := range s.entries {
		put(&v.entries, e.at, true)
	}
	for shown := range s.shown {
		put(&v.shown, shown, true)
	}
	for tag := range s.origins {
		if s.sent(tag) {
			v.note(tag, accepted)
		}
	}
	for _, o := range s.outcomes {
		v.note(o.tag, progressOf(o.fate))
	}
	return v
}

func (v *inventory) includes(m *format1.Mail) bool {
	for from, streams := range m.Streams {
		if !v.streams[from].Includes(streams) {
			return false
		}
	}
	return m.Generation <= v.generation && v.acked.Includes(m.Acked) &&
		!slices.ContainsFunc(m.Entries, func(e format1.Entry) bool { return !v.entries[e.At] && !v.acked.Freed(&e, v.streams[e.From]) }) &&
		!slices.ContainsFunc(m.Shown, func(shown format1.Shown) bool { return !v.shown[shown] }) &&
		!slices.ContainsFunc(m.Letters, func(l format1.Letter) bool { return v.progress[tagOf(l.ID)] < accepted }) &&
		!slices.ContainsFunc(m.Outcomes, func(o format1.Outcome) bool { return v.progress[tagOf(o.ID)] < progressOf(o.Fate) })
}

// inventories are those of a whole store, and of what the log has converted.
func (c *Converter) inventories(s *survey) (list []*inventory) {
	if c.Old != nil {
		if old := c.Old.Read(); old.Damage == "" {
			list = append(list, inventoryOfStore(old.Mail(c.Self.Certificate.Name, c.Wall(), true)))
		}
	}
	if !s.latest.done.None() && s.latest.round == s.round { // one that was cut short may not have noted its doubt
		list = append(list, inventoryOfLog(s))
	}
	return list
}

// isStale reports whether a copy adds nothing to one of those. It uses the sample up.
func (c *Converter) isStale(copy *format1.Sample, inventories []*inventory) bool {
	m := copy.Mail(c.Self.Certificate.Name, c.Wall(), false)
	return copy.Intact() && slices.ContainsFunc(inventories, func(v *inventory) bool { return v.includes(m) })
}

func (c *Converter) sample(copy maillog.Copy) *format1.Sample {
	s := format1.NewSample(c.Self.Keys)
	for _, read := range copy.Parcels {
		s.AddParcel(read())
	}
	return s
}

// withoutStale leaves out the fetched copies that are stale.
func (c *Converter) withoutStale(copies []maillog.Copy, s *survey) []maillog.Copy {
	if len(copies) == 0 {
		return nil
	}
	inventories := c.inventories(s)
	return slices.DeleteFunc(copies, func(copy maillog.Copy) bool { return c.isStale(c.sample(copy), inventories) })
}

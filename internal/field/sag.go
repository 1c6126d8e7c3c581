package field

import "harborline.example/voltmesh/internal/wire"

// Prices lower a small field, so that its traffic turns aside before a hot link. But the field must still reach its
// anchors. So each voltage is told with its sag: how much higher it would be without prices. Current follows the
// voltage as it is, and the voltage without its sag decides how far the field is told. Landmarks' fields have no rim,
// and so no sag.
type sag uint8

const (
	sagStep = Neper / 2
	mostSag = 56 // steps; a field at its rim is still above None
	sagBits = 6
	// A level and its sag are packed as one number, with the sag above these bits.
	levelBits = 22
)

func (s sag) level() Level { return Level(s) * sagStep }

func pack(l Level, s sag) uint32 { return uint32(l) | uint32(s)<<levelBits }

func unpack(packed uint32) (Level, sag) {
	return Level(packed & (1<<levelBits - 1)), sag(packed >> levelBits & (1<<sagBits - 1))
}

// plain is the level that was said, without its sag.
func (w *row) plain() Level { return w.said + w.sag.level() }

// Sag is how far prices have lowered a small field at this node.
func (t *Table) Sag(id wire.ID) Level {
	if r, ok := t.find(id); ok {
		return t.rows[r].sag.level()
	}
	return 0
}

// voltage solves a field with prices and, if it is small and they matter, without them.
func (t *Table) voltage(r uint16) (level Level, s sag, highest Level) {
	var space [16]Level
	levels, sags := space[:0], false
	for _, c := range t.cellsOf(r) {
		levels, sags = append(levels, c.level()), sags || c.sag() != 0
	}
	level, highest = t.priced.kirchhoff(levels)
	if level == None || t.rows[r].id.Landmark() || !sags && t.priced.total == t.plain.total {
		return level, 0, highest
	}
	for i, c := range t.cellsOf(r) {
		levels[i] += c.sag().level()
	}
	plain, _ := t.plain.kirchhoff(levels)
	level = max(level, min(plain-mostSag*sagStep, highest-1))
	return level, sag(min(max(0, plain-level+sagStep/2)/sagStep, mostSag)), highest
}

// moved is how far a new solution is from what was said, with its sag or without.
func (w *row) moved(level Level, s sag) Level {
	priced, plain := level-w.said, level+s.level()-w.plain()
	return max(priced, -priced, plain, -plain)
}

package field

// A cell is one field on one link: flags, and the low bits of the friend's level. Cells are the largest part of a node's
// routing state. So what most nodes never hear of is kept apart, in planes: a sag, a limit, or a field that is over 250 nepers wide.
type cell uint16

const (
	told   cell = 1 << (15 - iota) // the friend may hold a level of ours
	stale                          // the friend needs our level
	asking                         // the friend needs our request for an epoch
	queued                         // the row is in the port's queue

	lowBits        = 12
	lowMask   cell = 1<<lowBits - 1
	levelBits      = 22 // the sag is above these
)

// A plane has a value for each cell. It takes no memory while all are zero.
type plane[T ~uint8 | ~uint16] []T

func (p plane[T]) at(i int) T {
	if i < len(p) {
		return p[i]
	}
	return 0
}

func (p *plane[T]) set(t *Table, i int, value T) {
	if i >= len(*p) && value != 0 {
		*p = append(make([]T, 0, cap(t.cells)), *p...)[:cap(t.cells)/len(t.ports)*len(t.ports)]
	}
	if i < len(*p) {
		(*p)[i] = value
	}
}

func (t *Table) cellsOf(r uint16) []cell { return t.cells[t.place(r, 0):][:len(t.ports)] }

func (t *Table) place(r uint16, slot int) int { return int(r)*len(t.ports) + slot }

// A reading is what a friend last said of its voltage in a field.
type reading struct {
	level Level
	sag   sag
}

func (f reading) plain() Level { return f.level + f.sag.level() }

func (t *Table) friend(r uint16, slot int) reading {
	i := t.place(r, slot)
	packed := uint32(t.cells[i]&lowMask) | uint32(t.high.at(i))<<lowBits
	return reading{t.rows[r].shortened(Level(packed & (1<<levelBits - 1))), sag(packed >> levelBits)}
}

func (t *Table) setFriend(r uint16, slot int, f reading, l limit) {
	i, packed := t.place(r, slot), uint32(t.rows[r].shortened(f.level))|uint32(f.sag)<<levelBits
	t.cells[i] = t.cells[i]&^lowMask | cell(packed)&lowMask
	t.high.set(t, i, uint16(packed>>lowBits))
	t.limits.heard.set(t, i, l)
}

// shortened turns a level into a small number, and back.
func (w *row) shortened(l Level) Level {
	if w.id.Landmark() && l != None {
		return Top + 1 - l
	}
	return l
}

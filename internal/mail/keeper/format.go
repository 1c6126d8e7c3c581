package keeper

import (
	"math"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
)

// Format is that of the logs which this program writes. An owner names it in each question, and its shelf remembers it.
const Format = 7

// tooNew reports whether the owner's program is older than its copies, as on a spare machine. It would skip the records
// that it does not know, open without them, and have them dropped. So it may read, which shows an old disk to be old, and
// nothing that it says is stored.
func (s *shelf) tooNew() bool { return s.session.format < s.label.format }

// withPhantom adds a batch that nobody has. The catch-up of every release waits for that before it changes anything, also
// at friends that know no formats.
func (l *label) withPhantom(held []Holding) []Holding {
	m := mark.Mark{Term: l.Term, Place: l.Highest.Place + 1, Boot: math.MaxUint32 - 1} // real boots are odd
	held = append(held, Holding{Run: mark.Run{Mark: m, Last: m.Place}})
	sorts.By(held, func(a, b Holding) int { return mark.ByBoot(a.Mark, b.Mark) })
	return held
}

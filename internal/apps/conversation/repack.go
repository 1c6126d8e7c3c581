package conversation

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/state"
)

// The tables can have more imported rows than the budget allows: 0.7 made no packs, and an import makes small ones if many
// conversations take turns. They are then packed with no book loaded, since there may be no memory for that. That shuts the page
// until friends have the drops. So it is not done for what an allowance covers, which a loaded book has already held.

// A repacking goes through the rows of one tray after another.
type repacking struct {
	trays []mail.Tray
	rows  []listedRow   // those of the first that are left, by conversation and turn
	until time.Duration // or 0 before it has had to wait for friends
}

// repackPatience is how long a slow link may keep the page shut for rows that are only somewhat too many. The import's end then allows them.
const repackPatience = 5 * time.Second

type listedRow struct {
	name string
	turn Turn
}

func (r listedRow) with() string { return r.name[:strings.IndexByte(r.name, '/')] }

// rowsThatFit is how many rows of the history the budget's memory allows.
func (s *Shelf) rowsThatFit() int { return int(min(s.budget.history.memory/receivedMemory, 1<<30)) }

func (s *Shelf) rows() (count int) {
	for _, tray := range s.tables.Owners(state.Lines) {
		count += s.tables.Len(tray, ownTexts[asLocal])
	}
	return count
}

// pastAllowances is the memory of the imported lines that no import has finished with.
func (s *Shelf) pastAllowances() (memory int64) {
	for _, tray := range s.tables.Owners(state.Lines) {
		b := &Book{shelf: s, tray: tray} // for its keys
		memory += max(0, b.imported().Memory-b.storedAllowance().Memory)
	}
	return memory
}

// beginRepacking reports whether one is due. The books must then be dropped.
func (s *Shelf) beginRepacking() bool {
	if s.rows() <= max(s.rowsThatFit(), s.repackedTo+s.rowsThatFit()/2) {
		return false
	} else if s.pastAllowances() <= s.budget.history.memory {
		s.repackedTo = s.rows()
		return false
	}
	s.repacking = &repacking{trays: s.tables.Owners(state.Lines)}
	s.wakeAt(0)
	return true
}

// repack does a step, and reports whether it was the last. A refusal ends it too, since the page must work on a full disk.
func (s *Shelf) repack(now time.Duration) (done bool) {
	r := s.repacking
	for len(r.trays) > 0 {
		b := &Book{shelf: s, tray: r.trays[0]} // for its keys
		if s.effort >= stepEffort {
			s.wakeAt(now + stepPause)
			return false
		} else if !s.mayWrite(now, asCopied) { // friends get the drops
			if r.until = cmp.Or(r.until, now+repackPatience); s.rows()/2 > s.rowsThatFit() {
				return false
			} else if now < r.until {
				s.wakeAt(r.until)
				return false
			}
			break
		}
		if r.rows == nil {
			r.rows = b.listRows()
		}
		var err error
		if r.rows, err = b.packFirst(now, r.rows); err != nil {
			break
		} else if len(r.rows) == 0 {
			r.trays, r.rows = r.trays[1:], nil
		}
	}
	s.repacking, s.repackedTo = nil, s.rows()
	return true
}

// listRows has the unread ones too, as no pack may reach across one. A text comes just before its facts.
func (b *Book) listRows() []listedRow {
	tables := b.shelf.tables
	rows := make([]listedRow, 0, tables.Len(b.tray, ownTexts[asLocal])+tables.Len(b.tray, ownTexts[asUnread]))
	for _, in := range []storage{asLocal, asUnread} {
		for info := range tables.List(b.key(in, "")) {
			if l, _, ok := parseName(info.Name); ok {
				rows = append(rows, listedRow{info.Name, l.turn})
			}
		}
	}
	sorts.By(rows, func(r, q listedRow) int {
		return cmp.Or(strings.Compare(r.with(), q.with()), r.turn.Compare(q.turn), strings.Compare(r.name, q.name))
	})
	return rows
}

// packFirst makes one pack of the first lines, or passes over one that cannot begin any. It returns the other rows.
func (b *Book) packFirst(now time.Duration, rows []listedRow) (rest []listedRow, _ error) {
	const mostDropped = state.MaxChange - state.MaxReservedValue - 2*state.MaxName // bytes
	s := b.shelf
	var p pack
	var c state.Change
	lines, dropped := 0, 0
	for len(rows) > 0 {
		l, own, fits := b.firstLine(rows)
		s.effort++
		bytes := len(own) * (len(own[0].name) + 64)
		if lines > 0 && (!fits || l.with != p.last.with || !p.hasRoomFor(&l) || dropped+bytes > mostDropped) {
			break
		} else if rows = rows[len(own):]; !fits {
			return rows, nil
		}
		var values [2][]byte // its text, and the time of its delivery
		for i, r := range own {
			row, _, err := s.tables.Get(b.key(asLocal, r.name))
			if err != nil {
				return nil, err
			}
			values[i], c.Drop = row.Value, append(c.Drop, b.key(asLocal, r.name))
		}
		deliveredAt, _ := binary.Uvarint(values[1])
		p.add(&l, values[0], deliveredAt)
		lines, dropped = lines+1, dropped+bytes
	}
	if lines < fewestInPack {
		return rows, nil
	}
	c.Put, c.Heir = []state.Put{p.row(b)}, true
	return rows, s.commit(now, c, asCopied, dropped, nil)
}

// firstLine returns it with its rows, and whether it may go into a pack. One that an erasure has spared may not, as that would hide the pack.
// Nor may one with copies, which the pack would lack.
func (b *Book) firstLine(rows []listedRow) (l line, own []listedRow, fits bool) {
	name := rows[0].name
	end := slices.IndexFunc(rows, func(r listedRow) bool { return r.name[:len(r.name)-1] != name[:len(name)-1] })
	if own = rows; end >= 0 {
		own = rows[:end]
	}
	l, form, _ := parseName(name)
	var f facts
	for _, r := range own[1:] {
		f |= facts(r.name[len(r.name)-1]) & lasting
	}
	k := b.key(asLocal, name)
	info, found := b.shelf.tables.Stat(k)
	l.size = int32(info.Size)
	alone := len(own) == 1+int(l.digest.direction()) // two branches of a log may each have stored it
	local := found && info.Class == state.Local
	return l, own, local && alone && form&factForm == 0 && isImported(info.Born) && l.fitsAPack(f) && !b.shelf.tables.Hides(k, state.Beginning)
}

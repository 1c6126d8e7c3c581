package state

import (
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
)

// A half-open store has only the rows that were written since its node's loss. Any older row may have been changed or
// deleted at a friend that has yet to answer, so it is dormant until the node is whole. Then all merge as usual.

// Whole returns nil, unless the log is half open. The absence of a row or a tombstone then proves nothing, and a caller
// that would act on it gives this error instead.
func (s *Store) Whole(now time.Duration) error {
	if closed := s.log.Unfinished(now); closed != nil {
		return closed
	}
	return nil
}

// HearOld takes a record from before the loss that a half-open log has in hand. They may come in any order, and twice.
func (s *Store) HearOld(logged maillog.Record) {
	if logged.Mark.Place > maxPlace {
		return
	}
	s.index.of(logged.Mark) // so that new births and deletions are known to be later
	if kind := logged.Data[0]; kind == kindRow+2*byte(Reserved) || kind == kindTombstone || kind == kindDrop {
		if r := decode(logged.Mark, logged.Data); r != nil {
			s.old.apply(logged, r)
			s.noteOld(r)
		}
	}
}

func (s *Store) noteOld(r record) {
	switch r := r.(type) {
	case *write:
		s.heardOld[key{owner: r.owner, table: r.table}]++
	case *deletion:
		s.heardOld[key{owner: r.owner, table: r.table}]++
	}
}

// HeardOld counts the writes and deletions from before the loss that have come for an owner's table. Whoever keeps an index
// of those must make it again when that has grown.
func (s *Store) HeardOld(owner mail.Tray, table TableID) int {
	return s.heardOld[key{owner: owner, table: table}]
}

// InheritOld is HearOld for a record of an earlier format. See [Store.Inherit].
func (s *Store) InheritOld(logged maillog.Record, owner mail.Tray, table TableID, name string, value []byte) {
	s.old.inherit(logged.Mark, logged.Home, key{owner, table, name}, value)
}

// Dormant returns the Reserved rows from before the loss whose names begin with that of a key, as far as they are in hand
// and nothing has taken their place. They may be out of date. A Put with Renew issues one again.
func (s *Store) Dormant(prefix Key) (rows []Row) {
	if !s.log.HalfOpen() {
		return nil
	}
	for _, x := range [...]*index{s.old, s.index} {
		for p, r := range x.rowsIn(Prefix(prefix).span) {
			got, found, _ := x.read(prefix.Table, r, s.log.Read)
			k := Key{p.owner, prefix.Table, r.name}
			_, awake, _ := s.Get(k)
			if found && !awake && !s.Hides(k, got.Born) {
				rows = append(rows, got)
			}
		}
	}
	sorts.Stable(rows, func(a, b Row) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(rows, func(a, b Row) bool { return a.Name == b.Name })
}

// BeforeLoss returns a Reserved row as a half-open store has it in hand, whatever has been written since. It may be out of date.
func (s *Store) BeforeLoss(k Key) (_ Row, found bool) {
	_, r := s.old.row(k.stored())
	got, found, _ := s.old.read(k.Table, r, s.log.Read)
	return got, found && !s.Hides(k, got.Born)
}

// madeLater reports whether a mark is of a half-open term, and later than one of another boot. That is sure while its own boot runs.
// After that the clocks and the disks must agree: its term has the higher number, and the log has just left it. That the log
// went on from it without the other shows nothing, as a catch-up prefers a branch that was whole to a later one.
func (s *Store) madeLater(m, other mark.Mark) bool {
	past := s.log.Past
	era := past.HalfEra(m.Term)
	return era != 0 && (m.Boot == s.log.Boot() || other.Term < m.Term && era == past.Vouches())
}

// asleep reports whether a row grants something, and a friend that has yet to answer may know of its deletion.
func (s *Store) asleep(table *Table, row *Row) bool {
	return table.Bias == DeleteWins && s.log.HalfOpen() && (row.Born == Beginning || !s.log.Past.Own(row.Born.Term))
}

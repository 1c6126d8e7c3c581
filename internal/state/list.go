package state

import (
	"iter"
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

// An Info describes a row without its value, so it needs no disk. After a fork it is of the version that ranks highest.
type Info struct {
	Name  string
	Class Class
	Size  int // of its value
	Born  mark.Mark
}

// Stat is like Get.
func (s *Store) Stat(k Key) (_ Info, found bool) {
	_, r := s.index.row(k.stored())
	return s.index.info(r)
}

// List is like Scan.
func (s *Store) List(prefix Key) iter.Seq[Info] {
	return func(yield func(Info) bool) {
		for _, r := range s.index.rowsIn(Prefix(prefix).span) {
			if info, found := s.index.info(r); found && !yield(info) {
				return
			}
		}
	}
}

func (x *index) info(r *row) (_ Info, found bool) {
	var last *version
	for v := range x.versions(r) {
		if !x.torn(v) && (last == nil || x.rank(last).Less(x.rank(v))) {
			last = v
		}
	}
	if last == nil {
		return Info{}, false
	}
	return Info{r.name, last.class, last.quotaBytes(""), x.births(last)[0].at}, true
}

// Owners returns those that have rows in any of the tables, in order.
func (s *Store) Owners(tables ...TableID) []mail.Tray {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.index.owners)), func(owner mail.Tray) bool {
		return !slices.ContainsFunc(s.index.owners[owner], func(p *partition) bool { return slices.Contains(tables, p.table) })
	})
}

// Head names this moment of this boot. It is another after each write.
func (s *Store) Head() mark.Mark { return s.log.Head() }

// Order returns a key by which marks sort as the inbox lists its entries, also after a fork.
func (s *Store) Order(m mark.Mark) mark.Mark { return s.log.Key(m) }

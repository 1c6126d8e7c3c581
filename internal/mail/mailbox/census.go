package mailbox

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/state"
)

// A census follows the people's table, so that no call costs more for those who have left.
type census struct {
	cursor state.Cursor
	held   map[string]bool    // the names that somebody has, or had until the row was dropped
	noted  map[mail.Tray]bool // those whom v0.6 removed, with no tombstone
}

// census is up to date, unless it fails.
func (p People) census(now time.Duration) (*census, error) {
	const step = 256
	c := &p.box.census
	if p.box.state == nil {
		return &census{}, p.box.log.Closed(now)
	}
	for {
		rows, next, err := p.box.state.Changes(0, peopleTable, c.cursor, step)
		if err != nil {
			return &census{}, err
		}
		if next.Edition != c.cursor.Edition {
			c.held, c.noted = map[string]bool{}, map[mail.Tray]bool{}
		}
		for _, row := range rows {
			t := p.holder(p.read(row))
			if delete(c.held, row.Name); t.Tray.Personal() {
				c.held[row.Name] = true
			}
			for _, tray := range t.left {
				if !p.hasTombstone(tray) {
					c.noted[tray] = true
				}
			}
		}
		if c.cursor = next; len(rows) < step {
			return c, nil
		}
	}
}

// present returns the tenancies of those who have names, by name.
func (p People) present(now time.Duration) (all []tenancy, _ error) {
	c, err := p.census(now)
	for _, name := range slices.Sorted(maps.Keys(c.held)) {
		if t, _ := p.tenancy(now, name); t.Tray.Personal() {
			all = append(all, t)
		}
	}
	return all, err
}

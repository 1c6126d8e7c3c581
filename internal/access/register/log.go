package register

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/state"
)

// Nothing is ever deleted from the table. A revocation must say so itself, since the folder may have the pass though the log has not.
var table = &state.Table{
	ID: state.Passes, Class: state.Reserved,
	Merge: func(older, newer []byte) []byte { return slices.Concat(older, newer) },
	Quota: state.Quota{Rows: math.MaxInt, Bytes: math.MaxInt, Tombstones: math.MaxInt},
}

// Learn takes what is new in the tables, and reports whether anything may have changed. It is quick if nothing has,
// and must come before each answer from the log.
func (r *Register) Learn(tables *state.Store, now time.Duration, date time.Time) (changed bool, _ error) {
	rows, next, err := tables.Changes(0, table, r.cursor, math.MaxInt)
	whole := tables.Whole(now) == nil
	if next.Edition != r.cursor.Edition || whole != (r.sinceLoss == nil) {
		clear(r.logged)
		if r.stale, r.sinceLoss = true, nil; !whole {
			r.sinceLoss = map[access.Pass]bool{}
		}
	}
	looks := !whole && (r.stale || now.Truncate(time.Second) != r.lookedAt) // they turn up with no sign
	if err != nil || next == r.cursor && !r.stale && !looks {
		return false, err
	}
	r.heard = r.heard || whole
	for _, row := range rows {
		r.take(row, !whole && row.Born != state.Beginning)
	}
	if changed = next != r.cursor || r.stale; looks {
		for _, row := range tables.Dormant(state.Key{Table: table}) {
			changed = r.take(row, false) || changed
		}
	}
	if r.cursor, r.stale, r.lookedAt = next, false, now.Truncate(time.Second); changed && r.loaded {
		if whole {
			r.ruleOnEarly()
		}
		r.number(date)
	}
	return changed, nil
}

func (r *Register) take(row state.Row, sinceLoss bool) (isNew bool) {
	for pass, e := range entriesIn(string(row.Value)) {
		if had := r.entries[pass]; r.origins[pass] == issued && had.serial < e.serial { // the log had it before this process
			r.origins[pass] = found
			delete(r.latest, had.place)
		}
		had := r.logged[pass]
		r.logged[pass] = had.join(e)
		if r.add(pass, e); e.revoked && !labelled(e.place) && r.entries[pass].serial == 0 { // so it must not become its label's latest
			r.entries[pass] = entry{revoked: true, place: gone}
		}
		if isNew = isNew || r.logged[pass] != had; sinceLoss {
			r.sinceLoss[pass] = true
		}
	}
	return isNew
}

func (r *Register) ruleOnEarly() {
	for pass, from := range r.origins {
		if _, listed := r.logged[pass]; from != early {
			continue
		} else if r.logged[unlisted].revoked && !listed && r.entries[pass].serial == 0 {
			r.Revoke(pass)
		} else {
			r.origins[pass] = found
		}
	}
}

// number leaves only the latest pass of each label in force. So a new token shuts out one that this folder has never had, as
// after a restore. Serials go by the date too, which puts them above those that the log lacks for now.
func (r *Register) number(date time.Time) {
	highest, labels := map[string]uint32{}, []access.Pass{}
	for pass, e := range r.entries {
		if labelled(e.place) {
			counted := r.entries[access.DigestOf("place "+e.place).Pass()] // where v0.6 kept the highest
			highest[e.place], labels = max(highest[e.place], e.serial, counted.serial), append(labels, pass)
		}
	}
	turn := func(pass access.Pass) origin { // those that have left come first, and each label's latest last
		if r.latest[r.entries[pass].place] == pass {
			return issued
		}
		return r.origins[pass]
	}
	sorts.By(labels, func(a, b access.Pass) int { return cmp.Or(cmp.Compare(turn(a), turn(b)), cmp.Compare(a, b)) })
	seconds := date.Unix() - time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	for _, pass := range labels {
		e := r.entries[pass]
		switch outranked := e.serial < highest[e.place]; {
		case e.serial == 0 && !e.revoked && r.Dormant(pass): // a friend may have its serial
		case e.serial == 0 || outranked && r.latest[e.place] == pass:
			if r.latest[e.place] != pass && !e.revoked {
				delete(r.latest, e.place)
			}
			e.serial = min(max(highest[e.place]+1, uint32(min(max(0, seconds), 1<<30))), math.MaxInt32)
			r.entries[pass], highest[e.place] = e, e.serial
		case outranked && r.origins[pass] == found:
			r.Revoke(pass)
		}
	}
}

// Unlogged returns a change with some of what the log lacks, if it lacks anything. It follows Learn.
func (r *Register) Unlogged() (c state.Change, due bool) {
	const mostInAChange = 64
	for _, pass := range slices.Backward(slices.Sorted(maps.Keys(r.entries))) { // unlisted comes after the list
		e, from := r.entries[pass], r.origins[pass]
		had, logged := r.logged[pass]
		listed := from == issued || from == found && r.entries[unlisted].revoked
		if pass == unlisted && r.sinceLoss != nil { // the list is not complete until the early ones are ruled on
			continue
		}
		if e.serial > had.serial || e.revoked && !had.revoked || listed && !logged {
			put := state.Put{Key: state.Key{Table: table, Name: strconv.FormatUint(uint64(pass), 36)}, Value: []byte(e.line(pass))}
			if from != issued {
				put.Born = state.Beginning
			}
			c.Put = append(c.Put, put)
		}
	}
	return state.Change{Put: c.Put[:min(len(c.Put), mostInAChange)]}, c.Put != nil
}

// Logged reports whether the tables are known to lack nothing.
func (r *Register) Logged(tables *state.Store) bool {
	_, next, err := tables.Changes(0, table, r.cursor, 1)
	_, due := r.Unlogged()
	return err == nil && next == r.cursor && !r.stale && !due
}

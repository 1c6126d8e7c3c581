// Package register remembers which tokens, forwards and links are revoked, so that no old copy of the folder brings one back.
//
// The owner edits the folder, also while the node is stopped, so the folder says what she wants now. The register has one rule
// for that: a pass that has left the folder never returns. It keeps each as a row in the node's tables, which have copies at
// friends. A file has the same lines, for while the log is closed and to show what has left since the last run.
// Like the node, the package has no clock, lock or I/O.
package register

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/state"
)

// Nothing is ever deleted from the table. A revocation must say so itself, since the folder may have the pass though the log has not.
var table = &state.Table{
	ID: state.Passes, Class: state.Reserved,
	Merge: func(older, newer []byte) []byte { return slices.Concat(older, newer) },
	Quota: state.Quota{Rows: math.MaxInt, Bytes: math.MaxInt, Tombstones: math.MaxInt},
}

// unlisted stands for the passes that left the folder before it had a register. Once it is revoked, the log lists all that
// are in force, and so can refuse any other that an early copy brings.
const unlisted access.Pass = 0

// An origin says how a pass came into this folder.
type origin uint8

const (
	elsewhere origin = iota // it never has, so its absence revokes nothing
	early                   // with a copy from before the register, and the log has yet to rule on it
	found                   // at a start, or with a copy
	issued                  // while this process ran, so nobody else can have revoked it
)

// A Folder is one reading of a node's folder.
type Folder struct {
	Places map[access.Pass]string
	// Unread reports whether a place may have a pass all the same.
	Unread func(place string) bool
	// Early are those that may have come with a copy from before the register.
	Early []access.Pass
	// File is what [Register.Text] last returned there, or nil if that cannot be read.
	File *string
	// Late says that an earlier release has run there, which had no register.
	Late bool
}

// A Register belongs to one process. It must see the folder before all else.
type Register struct {
	entries map[access.Pass]entry
	origins map[access.Pass]origin
	latest  map[string]access.Pass // by label, the last that this process has seen issued
	loaded  bool                   // the file is among the entries

	logged map[access.Pass]entry
	cursor state.Cursor
	stale  bool // something has changed that the log has not been asked about

	// sinceLoss is nil unless the log is half open. It has the passes that were issued since then.
	sinceLoss map[access.Pass]bool
	lookedAt  time.Duration // for rows from before the loss
}

// New returns one that knows nothing.
func New() *Register {
	return &Register{entries: map[access.Pass]entry{}, origins: map[access.Pass]origin{}, latest: map[string]access.Pass{}, logged: map[access.Pass]entry{}}
}

func (r *Register) add(pass access.Pass, e entry) { r.entries[pass] = r.entries[pass].join(e) }

// See revokes each pass that has left the folder.
func (r *Register) See(f Folder) {
	arrival := found
	if r.loaded && f.File != nil {
		arrival = issued
	}
	if f.File != nil {
		r.load(*f.File, f.Places)
	}
	if f.Late {
		r.add(unlisted, entry{revoked: true, place: gone})
	}
	for pass, place := range f.Places {
		switch _, known := r.entries[pass]; {
		case r.origins[pass] != elsewhere:
		case slices.Contains(f.Early, pass):
			r.origins[pass] = early
		case known:
			r.origins[pass] = found
		default:
			if r.origins[pass] = arrival; arrival == issued {
				r.latest[place] = pass
			}
		}
		if e := r.entries[pass]; !e.revoked {
			r.entries[pass] = entry{serial: e.serial, place: place}
		}
	}
	for pass := range r.origins {
		if e := r.entries[pass]; f.Places[pass] == "" && !f.Unread(e.place) {
			r.Revoke(pass)
		}
	}
	r.stale = true
}

// load takes the whole file only once. If it has other lines later, a copy has been unpacked, of which only a part may have been read.
func (r *Register) load(text string, present map[access.Pass]string) {
	for pass, e := range entriesIn(text) {
		if r.loaded && (present[pass] == "" || r.origins[pass] != elsewhere) {
			continue
		}
		if r.add(pass, e); e.place == Early {
			r.origins[pass] = early
		} else if e.place != unknown && !e.revoked {
			r.origins[pass] = found
		}
	}
	r.loaded = true
}

// Revoke is for good. A label keeps its revoked passes, since they shut out its earlier ones.
func (r *Register) Revoke(pass access.Pass) {
	e := r.entries[pass]
	if e.revoked = true; !labelled(e.place) || r.origins[pass] == early && e.serial == 0 {
		e.place = gone
	}
	r.entries[pass] = e
	delete(r.origins, pass)
}

// Revoked reports whether a pass is void, though the folder may have it.
func (r *Register) Revoked(pass access.Pass) bool { return r.entries[pass].revoked }

// Spend reports whether a ticket may be traded, and revokes it. A browser whose answer was lost asks again with the same claim.
func (r *Register) Spend(t access.Ticket, claim string) (allowed bool) {
	if allowed = !r.Revoked(t.Pass()) || r.Revoked(t.Claimed(claim)); allowed {
		r.Revoke(t.Pass())
		r.Revoke(t.Claimed(claim))
	}
	return allowed
}

// Dormant reports whether a pass is from before the loss of a node that is half open. A friend that has yet to answer may
// know that it is revoked.
func (r *Register) Dormant(pass access.Pass) bool {
	return r.sinceLoss != nil && !r.sinceLoss[pass] && r.origins[pass] != issued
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
			counted := r.entries[access.DigestOf("place "+e.place).Pass()] // where 0c78beb7 kept the highest
			highest[e.place], labels = max(highest[e.place], e.serial, counted.serial), append(labels, pass)
		}
	}
	turn := func(pass access.Pass) origin { // those that have left come first, and each label's latest last
		if r.latest[r.entries[pass].place] == pass {
			return issued
		}
		return r.origins[pass]
	}
	slices.SortFunc(labels, func(a, b access.Pass) int { return cmp.Or(cmp.Compare(turn(a), turn(b)), cmp.Compare(a, b)) })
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

// Text is for the file. It is not ok before the file has been read, which it would otherwise replace with less.
func (r *Register) Text() (_ string, ok bool) {
	var text strings.Builder
	for _, pass := range slices.Sorted(maps.Keys(r.entries)) {
		e, from := r.entries[pass], r.origins[pass]
		if from == early && !e.revoked {
			e.place = Early
		}
		if e.revoked || from != elsewhere {
			text.WriteString(e.line(pass))
		}
	}
	return text.String(), r.loaded
}

// WithRestored returns a file's text with passes that a restore is about to write, at ByHand or Early.
func WithRestored(text string, passes []access.Pass, place string) string {
	r := New()
	r.load(text, nil)
	for _, pass := range passes {
		if _, known := r.entries[pass]; !known {
			text += entry{place: place}.line(pass)
		}
	}
	return text
}

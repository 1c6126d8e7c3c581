// Package register remembers which tokens, forwards and links are revoked, so that no old copy of the folder brings one back.
//
// The owner edits the folder, also while the node is stopped, so the folder says what she wants now. The register has one rule
// for that: a pass that has left the folder never returns. It keeps each as a row in the node's tables, which have copies at
// friends. A file has the same lines, for while the log is closed and to show what has left since the last run.
// Like the node, the package has no clock, lock or I/O.
package register

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/state"
)

// unlisted stands for the passes that left the folder before it had a register. Once it is revoked, the log lists all that
// are in force, and so can refuse any other that an early copy brings.
const unlisted access.Pass = 0

const (
	// passCost is about the memory that a pass takes for good, here and in the node's tables.
	passCost = 512
	// fullLine ends the file of a full register, for commands that do not know the node's memory.
	fullLine = "# full\n"
)

// ErrFull refuses what would need a further revocation. One that is due never fails.
var ErrFull = errors.New("used links and revoked tokens fill the node's memory: give it more and restart it, or use a token that it has, such as the one in its file api.token")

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
	Memory int64 // for all passes, or 0 for no limit

	entries map[access.Pass]entry
	origins map[access.Pass]origin
	latest  map[string]access.Pass // by label, the last that this process has seen issued
	loaded  bool                   // the file is among the entries

	logged map[access.Pass]entry
	cursor state.Cursor
	stale  bool // something has changed that the log has not been asked about
	heard  bool // a whole log has been read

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

// Full reports whether no token may be added, and no new ticket traded.
func (r *Register) Full() bool { return r.Memory > 0 && int64(len(r.entries))*passCost >= r.Memory }

// SaysFull is Full for the register that wrote a file.
func SaysFull(text string) bool { return strings.Contains(text, fullLine) }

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
	return r.sinceLoss != nil && !r.Fresh(pass)
}

// Fresh reports whether a pass is too new for any friend to know of its revocation.
func (r *Register) Fresh(pass access.Pass) bool {
	return r.sinceLoss[pass] || r.origins[pass] == issued
}

// HeardAll reports whether it has learnt from a log that was whole.
func (r *Register) HeardAll() bool { return r.heard }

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
	if r.Full() {
		text.WriteString(fullLine)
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

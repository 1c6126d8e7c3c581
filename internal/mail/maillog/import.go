package maillog

import (
	"iter"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// This file lets a log be filled from another store before its users have it.

// kindLater begins a batch of imported records.
const kindLater = FirstKind - 1

// doubtful is the term in which earlier releases imported a store that might lack something. It is below the term of
// every catch-up.
var doubtful = mark.Term(0).Next(1, 0)

// Beginning returns the first record of the own log of a node that has a store to import.
func Beginning() []byte { return (&state{importing: true}).encode() }

// Importing reports whether the log began with [Beginning], and has not been told of the end.
func (l *Log) Importing() bool { return l.state.importing }

// Imported tells it.
func (l *Log) Imported() {
	l.state.importing, l.restate = false, l.restate || l.state.importing
}

type importer struct {
	parcels   []*batch  // that a catch-up has fetched; the first trim after it drops them
	uncopied  mark.Mark // see someKept
	refilled  bool
	holdCause string // why the log counts as closed, although records may be appended
}

// A Copy is the parcels that were fetched from one friend.
type Copy struct {
	Marks   mark.Set
	Parcels []func() []byte
}

// Fetched returns the copies that are on the node's disk.
func (l *Log) Fetched() (copies []Copy) {
	holders := map[uint32]int{}
	for _, b := range l.parcels {
		if _, known := holders[b.Boot]; !known {
			holders[b.Boot], copies = len(copies), append(copies, Copy{})
		}
		c := &copies[holders[b.Boot]]
		c.Marks.Add(b.Run)
		c.Parcels = append(c.Parcels, func() []byte { return l.body(b) })
	}
	return copies
}

// oldCopy is what a friend holds of the imported store.
type oldCopy struct {
	parcels  mark.Set
	uncopied mark.Mark // see someKept
	peek     *Peek     // that is under way
}

// takeParcels notes those among all that the friend holds, and returns the rest.
func (f *friend) takeParcels(held []keeper.Holding) []keeper.Holding {
	f.parcels, f.peek = nil, nil
	return slices.DeleteFunc(held, func(h keeper.Holding) bool {
		if keeper.IsParcel(h.Mark) {
			f.parcels.Add(h.Run)
		}
		return keeper.IsParcel(h.Mark)
	})
}

// Offered yields the parcels that friends hold now, and would drop if they were refilled.
func (l *Log) Offered() iter.Seq2[identity.Name, mark.Run] {
	return func(yield func(identity.Name, mark.Run) bool) {
		for _, f := range l.roster.friends {
			for _, run := range f.parcels {
				if f.answered && !f.whole && !yield(f.name, run) {
					return
				}
			}
		}
	}
}

// Friends are as the settings have them.
func (l *Log) Friends() []identity.Name { return l.names }

// stillImporting reports whether a friend has had nothing but parcels, and the node's own disk is not empty. Such a
// friend is as good as a whole one. What the imported store may lack is for the importer to judge.
func (c *catchUp) stillImporting(answer *keeper.Message) bool {
	return answer.Unused && len(answer.Held) > 0 && (c.found.state.importing || len(c.found.list) > 0)
}

// Refilled reports whether some friend has said, in this boot, that it has had a whole copy of the log.
func (l *Log) Refilled() bool { return l.refilled }

// Unheard counts the friends that have not answered this boot, and those that have.
func (l *Log) Unheard() (unheard, heard int) {
	for _, f := range l.roster.friends {
		heard += int(wire.Bit(f.met, 1))
	}
	return len(l.roster.friends) - heard, heard
}

// needsParcels reports whether a friend has parcels that are being read, or without which some batch would have fewer copies.
func (c *copier) needsParcels(f *friend) bool {
	return f.peek != nil || len(f.parcels) > 0 && c.row.someKept(&f.uncopied, func(b *batch) bool { return b.holders&f.bit == 0 && !c.spread(b) })
}

// CopiedThrough reports whether a mark is Kept, and friends have every batch that is. No mark stands in for one.
func (l *Log) CopiedThrough(m mark.Mark) bool {
	return l.Reached(Kept, m) && !l.someKept(&l.uncopied, func(b *batch) bool { return !l.Copied(Home{b}) })
}

// someKept reports whether there is such a batch among those that are Kept. It first tries the key that it found last.
// It looks for the latest, since old batches are copied in order.
func (r *row) someKept(found *mark.Mark, such func(*batch) bool) bool {
	kept := r.batches[:r.after(Kept)]
	if i := r.search(*found); i < len(kept) && such(kept[i]) {
		return true
	}
	for _, b := range slices.Backward(kept) {
		if such(b) {
			*found = b.key
			return true
		}
	}
	return false
}

// Convertible reports whether records may be appended, whether or not the log is held.
func (l *Log) Convertible() bool { return l.phase == open }

// Hold keeps the log closed to its other users, for that cause, and neither trims nor copies it. So no friend is
// refilled, and gives up its old copy, before the log has all that replaces that. The empty cause ends it.
func (l *Log) Hold(cause string) { l.holdCause, l.dirty = cause, l.dirty || cause != l.holdCause }

// AppendLater adds a record of which friends have parcels. So a mark stands in for its batch at once, and that is copied
// behind all new ones. The record gets a new mark, or one that [Log.Reserve] has returned.
func (l *Log) AppendLater(now time.Duration, reserved mark.Mark, data []byte) Record {
	if b := l.filling; b == nil || !b.later || !l.joined && len(b.body) >= batchSize {
		l.filling = nil
		l.Append(now, []byte{kindLater}).Home.batch.later = true
	}
	if reserved.None() {
		l.Join()
		return l.Append(now, data)
	}
	b := l.filling
	l.grow(b, appendRecord(b.body, reserved, b.Mark, data))
	l.joined = false
	return Record{Mark: reserved, Data: data, Home: Home{b}}
}

// Reserve keeps the mark after the last one for a record that is written later, as if that had been carried forward.
func (l *Log) Reserve(now time.Duration) mark.Mark {
	l.Join()
	return l.Append(now, []byte{kindTick}).Mark
}

// WrittenAt is the time of day at which a record came to lie where it does, or zero if that was not believable.
func (l *Log) WrittenAt(home Home) time.Time {
	if wall := readHeader(wire.NewReader(l.body(home.batch)), home.batch.Mark).wall; wire.Plausible(wall) {
		return wall
	}
	return time.Time{}
}

// Written reports whether all that was appended is Durable. It then frees the bodies, which are on the disk.
func (l *Log) Written() bool {
	if !l.idle() {
		return false
	}
	for i := len(l.batches) - 1; i >= 0 && l.batches[i].body != nil; i-- {
		l.batches[i].body = nil
	}
	return true
}

// WindClock sets an empty log's clock to that reading, so that it can tell of times before the log began.
func (l *Log) WindClock(now, reading time.Duration) {
	if len(l.batches) == 0 {
		l.atBoot += max(0, reading-l.Clock(now))
	}
}

// CaughtUp reports whether the log has ever caught up.
func (l *Log) CaughtUp() bool { return l.head.Term > doubtful }

// Distrust has the log catch up, which fetches all parcels.
func (l *Log) Distrust(now time.Duration, cause string) { l.close(now, cause) }

// FetchParcels is Distrust for a log that a friend has answered, and that has no sign of a loss of its own.
func (l *Log) FetchParcels(now time.Duration, cause string) {
	l.close(now, cause)
	l.sign = sign{soundLacks: l.lacks}
}

// firstRefill is what a catch-up with no sign knows of friends that have not had all of the log yet. They are a
// doubt only if some friend shows that the log was not sound after all.
type firstRefill struct {
	unrefilled identity.Name
	refuted    bool
}

// asGoodAsWhole weighs an answer in that way.
func (c *catchUp) asGoodAsWhole(f *friend, answer *keeper.Message) bool {
	if c.sign.soundLacks == nil {
		return answer.Whole
	}
	if answer.AdmitsLoss() {
		c.unrefilled = f.name
	}
	lacked := func(h keeper.Holding) bool { return !keeper.IsParcel(h.Mark) && c.sign.soundLacks(h.End()) }
	if c.refuted = c.refuted || c.sign.soundLacks(answer.Highest) || slices.ContainsFunc(answer.Held, lacked); c.refuted && c.unrefilled != "" {
		c.doubts("%s never had a whole copy", c.unrefilled)
	}
	return answer.Whole || !c.refuted
}

// OwnRoom reports whether the node's disk has room for that much. It may take nearly all of the reserve, which comes
// back when the imported store goes.
func (l *Log) OwnRoom(size int) bool {
	const margin = 32 << 10
	r := l.host.Room()
	return !l.failing && r.Free+r.Reserve >= int64(l.unsynced+size+margin)
}

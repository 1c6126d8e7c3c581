package copies

import (
	"iter"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// oldCopy is what a friend holds of the imported store.
type oldCopy struct {
	parcels  mark.Set
	uncopied mark.Mark // see batch.Row.SomeKept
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
func (fs *Friends) Offered() iter.Seq2[identity.Name, mark.Run] {
	return func(yield func(identity.Name, mark.Run) bool) {
		for _, f := range fs.roster.friends {
			for _, run := range f.parcels {
				if f.answered && !f.whole && !yield(f.name, run) {
					return
				}
			}
		}
	}
}

// stillImporting reports whether a friend has had nothing but parcels, and the node's own disk is not empty. Such a
// friend is as good as a whole one. What the imported store may lack is for the importer to judge.
func (c *catchUp) stillImporting(answer *keeper.Message) bool {
	return answer.Unused && len(answer.Held) > 0 && (c.own.Importing || len(c.Found.List) > 0)
}

// Refilled reports whether some friend has said, in this boot, that it has had a whole copy of the log.
func (fs *Friends) Refilled() bool { return fs.refilled }

// Unheard counts the friends that have not answered this boot, and those that have.
func (fs *Friends) Unheard() (unheard, heard int) {
	for _, f := range fs.roster.friends {
		heard += int(wire.Bit(f.met, 1))
	}
	return len(fs.roster.friends) - heard, heard
}

// needsParcels reports whether a friend has parcels that are being read, or without which some batch would have fewer copies.
func (c *Copier) needsParcels(f *friend) bool {
	return f.peek != nil || len(f.parcels) > 0 && c.row.SomeKept(&f.uncopied, func(b *batch.Batch) bool { return b.Holders&f.bit == 0 && !c.WellCopied(b) })
}

// Writable reports whether records may be appended to a whole log, whether or not it is held.
func (g *Guard) Writable() bool { return g.phase == open }

// Hold keeps the log closed to its other users, for that cause, and neither trims nor copies it. So no friend is
// refilled, and gives up its old copy, before the log has all that replaces that. The empty cause ends it.
func (g *Guard) Hold(cause string) {
	g.holdCause, g.friends.dirty = cause, g.friends.dirty || cause != g.holdCause
}

// Distrust has the log catch up, which fetches all parcels.
func (g *Guard) Distrust(now time.Duration, cause string) { g.close(now, cause) }

// FetchParcels is Distrust for a log that a friend has answered, and that has no sign of a loss of its own.
func (g *Guard) FetchParcels(now time.Duration, cause string) {
	g.close(now, cause)
	g.sign = sign{soundLacks: g.lacks}
}

// firstRefill is what a catch-up with no sign knows of friends that have not had all of the log yet. They are a
// doubt only if some friend shows that the log was not sound after all.
type firstRefill struct {
	soundLacks func(mark.Mark) bool // see sign
	unrefilled identity.Name
	refuted    bool
}

// asGoodAsWhole weighs an answer in that way.
func (c *catchUp) asGoodAsWhole(f *friend, answer *keeper.Message) bool {
	if c.soundLacks == nil {
		return answer.Whole
	}
	if answer.AdmitsLoss() {
		c.unrefilled = f.name
	}
	lacked := func(h keeper.Holding) bool { return !keeper.IsParcel(h.Mark) && c.soundLacks(h.End()) }
	if c.refuted = c.refuted || c.soundLacks(answer.Highest) || slices.ContainsFunc(answer.Held, lacked); c.refuted && c.unrefilled != "" {
		c.Doubts("%s never had a whole copy", c.unrefilled)
	}
	return answer.Whole || !c.refuted
}

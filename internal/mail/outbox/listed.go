package outbox

import (
	"harborline.example/voltmesh/internal/mail/feed"
)

// A change of state can be listed, lost with a disk, and written anew. A lapse is listed before it has any copy, so a
// cursor names the letters whose lapses it has had, until it has their outcomes. Where that does not settle it, the
// reader is warned.

// nameOf goes by the id, which a letter keeps when it leaves a siding, or is lost and offered again.
func (r *reporter) nameOf(m *message) feed.Name { return feed.NameOf(r.log, r.o.id(m)) }

// hasHadLapse reports whether the last that a reader has heard of a letter's id is that it is unconfirmed.
func (r *reporter) hasHadLapse(m *message, lapsed *feed.Names) bool {
	byNumber := feed.NameOf(r.log, string(r.o.lineup.placeOf(m).Append(nil, none))) // as v0.6 named it
	return lapsed.Has(r.nameOf(m)) || lapsed.Has(byNumber)
}

// mayRepeat reports whether a reader may have had a letter's outcome, or the lapse that it is about to get, in a stretch
// that the log has lost.
func (r *reporter) mayRepeat(m *message, lapse bool, c *feed.Cursor, lapsed *feed.Names) bool {
	accepted := r.log.Key(r.o.lineup.placeOf(m))
	if !c[finals].KnownFrom(r.log, accepted) || r.mayRepeatForAuthor(m, &c[finals]) {
		return true
	}
	switch {
	case !lapse || !lapsed.Incomplete(r.log):
		return false
	case m.tag.Keyed(): // it may have had another number, which is lost or lies on another branch of the log
		return !c[lapses].KnownFrom(r.log, none) || r.log.Past.Spliced(m.number.Term)
	}
	return !c[lapses].KnownFrom(r.log, accepted)
}

// mayRepeatForAuthor is for a letter that an Author may have written before, as it does again if the log loses the first.
func (r *reporter) mayRepeatForAuthor(m *message, read *feed.Trail) bool {
	if !m.tag.Keyed() || read.KnownFrom(r.log, none) {
		return false
	}
	since := r.o.author.Since(m.to.name, m.tag.Key())
	return !since.None() && !read.KnownFrom(r.log, r.log.Key(since))
}

// noteListed keeps a cursor's names true. A possible repeat drops no name, as that may be of the very next lapse.
// Nor does any lapse while the reader has had some that the log has lost, since those may be listed again.
func (r *reporter) noteListed(m *message, series int, repeat bool, c *feed.Cursor, lapsed *feed.Names) {
	switch {
	case series == finals && lapsed.Empty(): // spares most outcomes a hash
	case series == finals:
		lapsed.Remove(r.nameOf(m))
	case repeat || !c[lapses].KnownFrom(r.log, none):
		lapsed.AddIfRoom(r.log, r.nameOf(m))
	default:
		lapsed.Add(r.log, r.nameOf(m))
	}
}

package outbox

import (
	"harborline.example/voltmesh/internal/mail/feed"
)

// A change of state can be listed, lost with a disk, and written anew. A lapse is listed before it has any copy, so a
// cursor names the letters whose lapses it has had, until it has their outcomes. Where that does not settle it, the
// reader is warned.

// nameOf goes by the id, which a letter keeps when it leaves a siding, or is lost and offered again.
func (o *Outbox) nameOf(m *message) feed.Name { return feed.NameOf(o.log, o.id(m)) }

// hasHadLapse reports whether the last that a reader has heard of a letter's id is that it is unconfirmed.
func (o *Outbox) hasHadLapse(m *message, lapsed *feed.Names) bool {
	byNumber := feed.NameOf(o.log, string(o.placeOf(m).Append(nil, none))) // as 0c78beb7 named it
	return lapsed.Has(o.nameOf(m)) || lapsed.Has(byNumber)
}

// mayRepeat reports whether a reader may have had a letter's outcome, or the lapse that it is about to get, in a stretch
// that the log has lost.
func (o *Outbox) mayRepeat(m *message, lapse bool, c *feed.Cursor, lapsed *feed.Names) bool {
	accepted := o.log.Key(o.placeOf(m))
	if !c[finals].KnownFrom(o.log, accepted) || o.mayRepeatForAuthor(m, &c[finals]) {
		return true
	}
	switch {
	case !lapse || !lapsed.Incomplete(o.log):
		return false
	case m.tag.Keyed(): // it may have had another number, which is lost or lies on another branch of the log
		return !c[lapses].KnownFrom(o.log, none) || o.log.Past.Spliced(m.number.Term)
	}
	return !c[lapses].KnownFrom(o.log, accepted)
}

// mayRepeatForAuthor is for a letter that an Author may have written before, as it does again if the log loses the first.
func (o *Outbox) mayRepeatForAuthor(m *message, read *feed.Trail) bool {
	if !m.tag.Keyed() || read.KnownFrom(o.log, none) {
		return false
	}
	since := o.author.Since(m.to.name, m.tag.Key())
	return !since.None() && !read.KnownFrom(o.log, o.log.Key(since))
}

// noteListed keeps a cursor's names true. A possible repeat drops no name, as that may be of the very next lapse.
// Nor does any lapse while the reader has had some that the log has lost, since those may be listed again.
func (o *Outbox) noteListed(m *message, series int, repeat bool, c *feed.Cursor, lapsed *feed.Names) {
	switch {
	case series == finals && lapsed.Empty(): // spares most outcomes a hash
	case series == finals:
		lapsed.Remove(o.nameOf(m))
	case repeat || !c[lapses].KnownFrom(o.log, none):
		lapsed.AddIfRoom(o.log, o.nameOf(m))
	default:
		lapsed.Add(o.log, o.nameOf(m))
	}
}

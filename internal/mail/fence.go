package mail

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// A fence lets a boot vouch for an era without hearing every friend.
//
// What a node takes while most of its friends do not know its keepers is hidden from a boot that hears only those
// friends. So the node takes it under a hidden era, and has senders rename their letters first. A boot that has not
// heard every friend has them renamed too, because a late copy of a hidden message may still bear the old name.
// Either way the node still owns the old era: it knows all that was taken under that name.
type fence struct {
	begun        []era // by this boot
	published    era
	hidden       era
	hiddenRoster uint64 // the roster that the hidden era is for
	paused       []post.Datagram
}

// beginEra makes a new era. The caller writes the lineage.
func (b *Box) beginEra(kind era) era {
	b.random = b.random.Derive("era")
	e := readEra(wire.NewReader(b.random[:]))&^hiddenEra | kind
	b.begun = union(maxEras, b.begun, []era{e})
	return e
}

// publishEra tells other nodes of this boot's era. If it has an older one, that does until a crash cannot lose the new.
func (b *Box) publishEra(now time.Duration) {
	if b.published = b.self.era; b.owns(b.past.era) {
		b.published = b.past.era
		b.await(now, &b.kept, func(time.Duration, error) { b.published = b.self.era })
	}
}

// owns reports whether the node knows all that was taken under that name.
func (b *Box) owns(e era) bool { return slices.Contains(b.self.owned, e) }

// ownsFor is owns, for one sender. The node's own letters are not fenced, because a lost disk would take their new
// names with the rest. So a boot that is in doubt cannot vouch for them.
func (b *Box) ownsFor(from identity.Name, e era) bool {
	return b.owns(e) && (from != b.name || b.sure(b.history) || slices.Contains(b.begun, e))
}

// hiding reports whether mail is taken under the hidden era alone.
func (b *Box) hiding() bool {
	trace := b.store.Trace()
	return !trace.Known && b.hidden != 0 && b.hiddenRoster == trace.Roster
}

// takes reports whether a message that names that era may enter the inbox now.
func (b *Box) takes(from identity.Name, e era) bool {
	switch {
	case from == b.name:
		return b.ownsFor(from, e)
	case b.hiding():
		return e == b.hidden
	}
	return b.store.Trace().Known && b.owns(e) && (b.history.Final || slices.Contains(b.begun, e))
}

// eraFor is the era that a sender should name.
func (b *Box) eraFor(from identity.Name) era {
	if from != b.name && b.hiding() {
		return b.hidden
	}
	return b.self.era
}

// pause puts a piece by while the roster is on its way to the friends, and reports whether it did.
// If the roster will not reach enough of them, it sees to it that there is an era to take the piece under.
func (b *Box) pause(d post.Datagram) bool {
	switch trace := b.store.Trace(); {
	case trace.Known || d.From == b.name || b.hiding():
	case trace.Expected:
		if len(b.paused) < maxEarly {
			b.paused = append(b.paused, d)
		}
		return true
	default:
		b.hidden, b.hiddenRoster = b.beginEra(hiddenEra), trace.Roster
		b.updateLineage(b.history)
	}
	return false
}

// unpause takes the pieces that were put by, once the roster's fate is clear.
func (b *Box) unpause(now time.Duration) {
	if b.store.Trace().Expected {
		return
	}
	paused := b.paused
	b.paused = nil
	for _, d := range paused {
		b.Receive(now, d)
	}
}

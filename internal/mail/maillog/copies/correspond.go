package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/wire"
)

// On a shared channel no friend is quicker than another, and each packet costs more than a short batch. So copies go to
// the friends with whom the node has last exchanged mail, where they and their replies share packets with that.

// Corresponds says that a datagram of mail goes to that name, or has come from it.
func (fs *Friends) Corresponds(now time.Duration, name identity.Name) {
	if f := fs.roster.friend(name); f != nil {
		f.correspondedAt = now
	}
}

// costOnAir ranks the friends on a shared channel: first those that have had the batch's body, and then the latest
// correspondents. Ties fall alike throughout a boot, so that copies for the same two friends share frames.
func (c *Copier) costOnAir(f *friend, b *batch.Batch, spared int) time.Duration {
	const step = 10 * time.Millisecond // under a second for all friends
	cost := f.mediumWait + time.Duration(c.roster.laterCorrespondents(f))*step + time.Duration(wire.Mix(uint64(c.boot)^f.bit<<32)%uint64(step))
	if spared == 0 && !c.hasLetterFor(f, b) && !slices.ContainsFunc(f.shares, func(sh share) bool { return sh.batch == b }) {
		cost += time.Second
	}
	return cost
}

// onAir returns the friend of that name if it is on a shared channel, or nil.
func (r *roster) onAir(name identity.Name) *friend {
	if f := r.friend(name); f != nil && f.shared && f.sparing() {
		return f
	}
	return nil
}

// hasLetterFor reports whether a batch has a body that can go to that friend as an enclosure.
func (c *Copier) hasLetterFor(f *friend, b *batch.Batch) bool {
	return slices.ContainsFunc(c.passagesFrom(b.Place), func(p passage) bool { return p.place == b.Place && p.to == f })
}

// hasLetterOnAir reports whether it has one for any friend.
func (c *Copier) hasLetterOnAir(b *batch.Batch) bool {
	return slices.ContainsFunc(c.passagesFrom(b.Place), func(p passage) bool { return p.place == b.Place && p.to != nil })
}

// laterCorrespondents counts the friends on a shared channel that have corresponded since that one.
func (r *roster) laterCorrespondents(f *friend) (n int) {
	for _, other := range r.friends {
		if other.shared && other.correspondedAt > f.correspondedAt {
			n++
		}
	}
	return n
}

package mail

import (
	"slices"
	"time"

	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/wire"
)

// A boot that cannot hear its keepers does not know whether its disk is old. But only mail that a client has read can
// arrive twice, and each cursor carries a testimony of how far the node had come. If the disk covers those that
// clients bring back, they have read nothing that it lacks. That is their word on every era that the boot claims.
type testimony struct {
	mark keeper.Mark // of the last entry, outcome or lineage that could be read
	sure bool        // that boot lacked nothing that had been read before it
}

func (t testimony) append(b []byte) []byte { return wire.AppendBool(t.mark.Append(b), t.sure) }

func readTestimony(r *wire.Reader) testimony { return testimony{keeper.ReadMark(r), r.Bool()} }

type witnesses struct {
	readable    keeper.Mark // never ahead of the disk
	markIsSure  bool
	testimonies []testimony   // of earlier boots
	witnessAt   time.Duration // when every client that is running has had time to bring its own
	witnessed   bool
}

// testify is what a cursor of this boot says. Only a reader of the inbox can be sure what has been read.
func (b *Box) testify(inbox bool) testimony {
	unmerged := b.history.Fetches == 0 && !b.history.Fetching // else its mark may come before what makes it sure
	return testimony{b.readable, inbox && (b.markIsSure || unmerged && b.clientsAgree())}
}

// hearTestimony notes what a client's cursor says, also while the node is catching up.
func (b *Box) hearTestimony(t testimony) {
	if b.store.Earlier(t.mark) && len(b.testimonies) < maxTestimonies && !slices.Contains(b.testimonies, t) {
		if b.testimonies = append(b.testimonies, t); b.phase != catchingUp && (b.onlyLooksNew() || b.clientsObject()) {
			b.updateLineage(b.history)
		}
	}
}

// onlyLooksNew reports whether a client has known the node before, although no disk has.
func (b *Box) onlyLooksNew() bool { return b.past.rank == 0 && len(b.testimonies) > 0 }

// clientsObject reports whether a client has seen the node further on than its disk is.
func (b *Box) clientsObject() bool {
	return len(b.testimonies) == maxTestimonies || slices.ContainsFunc(b.testimonies, func(t testimony) bool { return !b.store.Covers(t.mark) })
}

func (b *Box) clientsAgree() bool {
	return !b.clientsObject() && slices.ContainsFunc(b.testimonies, func(t testimony) bool { return t.sure })
}

// attested is the eras for which the clients have vouched. They are not owned while a friend may yet bring back an
// entry, whose receipt may be on its way. So a letter is refused only once its sender has renamed it, and doubts that.
func (b *Box) attested() eras {
	if !b.witnessed {
		return nil
	}
	return b.self.claimed
}

// weighTestimony lets the clients vouch for the disk, and returns when it is next needed.
func (b *Box) weighTestimony(now time.Duration) (next time.Duration) {
	if b.witnessed || b.phase != open || b.history.Complete && !b.self.doubt {
		return wire.Never
	}
	if now < b.witnessAt {
		return b.witnessAt
	}
	if b.witnessed = !b.history.Fetching && b.clientsAgree(); b.witnessed {
		b.self.rank++ // so that it is written
		b.updateLineage(b.history)
	}
	return wire.Never
}

// markReadable has cursors testify to the facts that have just been written, once those are durable.
func (b *Box) markReadable(now time.Duration) {
	m := b.store.Mark()
	b.await(now, &b.durable, func(time.Duration, error) { b.readable = b.readable.Later(m) })
}

// markLineage is markReadable for the lineage, which says whether the boot is sure.
func (b *Box) markLineage() {
	sure := !b.self.doubt || b.witnessed
	b.markReadable(0)
	b.await(0, &b.durable, func(time.Duration, error) { b.markIsSure = sure })
}

package mail

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/identity"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// A fence lets a boot vouch for an era without hearing every friend.
//
// A node takes mail under one era at a time, which this boot began, and never goes back to an earlier one. Senders
// rename letters that name another, so whoever knows of the new era knows all that was taken under the old.
//
// Mail under a plain era is shown only while most friends know the roster, so half of them will find it. Otherwise it
// is taken under a hidden era, which lasts for one roster, and which only that roster's keepers can vouch for.
type fence struct {
	begun         eras // by this boot
	first, plain  era  // the latest of that kind
	current       era  // 0 until it is needed
	currentRoster uint64
	published     era
	announced     era    // is published, or soon will be
	closed        closed // as the disk said at boot

	trace       keeper.Trace // as last seen
	backed      bool         // most friends are in reach, and know the roster
	backedSince time.Duration
	renamedBy   time.Duration // far senders that were told of the hidden era have had time to use it
	waiting     []earlyRequest
}

// shiftEra closes the current era for a new one of that kind, or for none.
func (b *Box) shiftEra(kind era) {
	if b.current, b.currentRoster = 0, b.store.Trace().Roster; kind != 0 {
		b.current = b.latestEra().next(kind)
		b.begun = joinEras(maxEras, b.begun, eras{b.current})
	}
	if b.current.plain() {
		b.plain = b.current
	}
	b.updateLineage(b.history)
}

// raiseFence begins the boot's first era.
func (b *Box) raiseFence(now time.Duration) {
	seed := b.random.Derive("era")
	b.first = readEra(wire.NewReader(seed[:]))/eraFamily*eraFamily + plainEra
	b.plain, b.current, b.begun, b.backedSince = b.first, b.first, eras{b.first}, now
	b.updateLineage(b.history)
	b.publishEra(now)
}

// publishEra tells other nodes of the plain era, once a lost disk cannot take it along.
func (b *Box) publishEra(now time.Duration) {
	e := b.plain
	b.announced = e
	b.await(now, &b.kept, func(time.Duration, error) {
		if b.store.Copies() > 1 {
			b.published = e
		} else {
			b.published, b.announced = cmp.Or(b.published, allEras), 0
		}
	})
}

// watchRoster keeps the era fit for the friends in reach, and returns when it is next needed. The plain era is closed
// as soon as a restart could be blind, and not only when mail comes, so that the disk can then vouch for it.
func (b *Box) watchRoster(now time.Duration) (next time.Duration) {
	if b.phase == catchingUp || b.store.Friendless() {
		return wire.Never
	}
	trace := b.store.Trace()
	if b.current.hidden() && trace.Roster != b.currentRoster {
		b.shiftEra(0)
	}
	if backed := trace.InReach && (trace.Known || trace.Expected); backed != b.backed {
		b.backed, b.backedSince = backed, now
	}
	if trace != b.trace {
		b.trace = trace
		b.reviewAllHeld()
	}
	switch {
	case b.backed == b.current.plain() && (!b.backed || b.announced == b.plain):
	case now < b.backedSince+eraPatience:
		return b.backedSince + eraPatience
	case !b.backed:
		b.shiftEra(0)
	case b.current.hidden() && now < b.renamedBy:
		return b.renamedBy
	case trace.Known:
		if !b.current.plain() {
			b.shiftEra(plainEra)
		}
		b.publishEra(now)
	}
	return wire.Never
}

// expectRename keeps a hidden era open for a far sender that is about to be told of it. Each new name takes a round
// trip, and a second one would cost it the 30 seconds.
func (b *Box) expectRename(now time.Duration, hops int, named era) {
	if hops >= farHops && b.current.hidden() && named != b.current && (!b.backed || now < b.backedSince+4*renamePatience) {
		b.renamedBy = now + renamePatience
	}
}

// owns reports whether the node knows all that was shown under that name.
func (b *Box) owns(e era) bool { return b.self.owned.has(e) }

// ownsFor is owns, for one sender. The node's own letters are not fenced, because a lost disk would take their new
// names with the rest. So a boot that is in doubt cannot vouch for them, nor one that lacks what a client has seen,
// which may have been shown while few friends were in reach.
func (b *Box) ownsFor(from identity.Name, e era) bool {
	return b.owns(e) && (from != b.name || b.sure(b.history) && (b.history.Final || !b.clientsObject()) || b.begun.has(e))
}

// takes reports whether a message that names that era may enter the inbox now.
func (b *Box) takes(from identity.Name, e era) bool {
	switch trace := b.store.Trace(); {
	case from == b.name:
		return b.ownsFor(from, e)
	case e.hidden():
		return e == b.current && trace.Roster == b.currentRoster
	case e == allEras: // no boot can vouch for that name without a majority, and no receipt has yet offered another
		return b.current == b.first && trace.Known && b.history.Final && b.owns(e)
	default:
		return e == b.current && e != 0 && trace.Known
	}
}

// eraFor is the era that a sender should name. If it has just been closed, the next request begins another.
func (b *Box) eraFor(from identity.Name) era {
	if from == b.name {
		return b.plain
	}
	return b.latestEra()
}

func (b *Box) latestEra() era { return b.begun[len(b.begun)-1] }

// An earlyRequest has been put by.
type earlyRequest struct {
	post.Datagram
	named era
}

// tooEarly reports whether a request must wait: while the roster is on its way to the friends, or while clients may yet
// speak for an era that is not owned.
func (b *Box) tooEarly(now time.Duration, from identity.Name, named era) bool {
	return from != b.name && (now < b.witnessAt && !b.owns(named) || !b.takes(from, b.current) && b.store.Trace().Expected)
}

// putBy keeps a request that is too early, and reports whether it is. Otherwise it sees to it that there is an era to
// take mail under.
func (b *Box) putBy(now time.Duration, d post.Datagram, named era) bool {
	switch trace := b.store.Trace(); {
	case b.tooEarly(now, d.From, named):
		if len(b.waiting) < maxEarly {
			b.waiting = append(b.waiting, earlyRequest{d, named})
		}
		return true
	case d.From == b.name || b.takes(d.From, b.current):
	case trace.Known && trace.InReach:
		b.shiftEra(plainEra)
	default:
		b.shiftEra(hiddenEra)
	}
	return false
}

// takeUp handles the requests that were put by, once the roster's fate is clear. It returns when it is next needed.
func (b *Box) takeUp(now time.Duration) (next time.Duration) {
	if b.store.Trace().Expected {
		return wire.Never
	}
	waiting := b.waiting
	b.waiting = nil
	for _, q := range waiting {
		if b.tooEarly(now, q.From, q.named) {
			b.waiting = append(b.waiting, q)
		} else {
			b.Receive(now, q.Datagram)
		}
	}
	if len(b.waiting) > 0 && now < b.witnessAt {
		return b.witnessAt
	}
	return wire.Never
}

package copies

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// With no sign that it is behind, a node opens when all friends have answered, or after one of these times. The
// first does not end the wait for a friend whose link is up.
const (
	openAfterAnswer = 2 * time.Second
	openAfterBoot   = 10 * time.Second
)

// hearCallersFor is how long a restored node listens for friends that are newer than its backup. Each calls sooner.
const hearCallersFor = 12 * time.Second

type phase uint8

const (
	starting phase = iota // nothing contradicts the disk so far
	open
	behind
	halfOpen // and still behind; see half.go
	draining // likewise, and about to pause
	cloned
)

// A stance is what a guard lets the other parts see of itself.
type stance struct {
	phase  phase
	life   uint32         // changes at each boot, and each time that the log closes
	origin disk.Origin    // until it has opened
	keeper *keeper.Keeper // the node's, once it has been briefed
}

// A Guard opens a log that nothing contradicts, closes it at a sign that it is behind, and has it catch up.
type Guard struct {
	host    Host
	secrets *Secrets
	random  *rand.Rand
	boot    uint32
	row     *batch.Row
	disk    *local.Disk
	state   *local.State // the disk's
	friends *Friends
	roster  *roster // theirs
	copier  *Copier

	adopt   func(time.Duration, *past.Findings) // see Owner
	dismiss func()

	stance
	openings  int           // in this boot
	openAt    time.Duration // at the latest
	proofAt   time.Duration // see askForProof
	lookAt    time.Duration // when it must advance with no news
	holdCause string        // why the log counts as closed, although records may be appended
	unproven  bool          // the disk may be another node's; see unproven.go

	noWitnesses []identity.Name // friends given up at a first start; see witness.go

	era   mark.Term     // in which it last opened, or was to
	eraAt time.Duration // this boot has been open in no other since then

	closedAt time.Duration // while it is behind, it has not been open since then; see sighting.go

	sign         sign
	catchUp      *catchUp // while behind, once the disk has been read
	caughtUp     bool     // in this boot
	copyIsLatest bool     // a friend that stayed on has shown that of a copied folder, before a pause
	knewOfIt     bool     // the loss, from its start on; see past.Sign
	forsaken     bool     // the absent disk; see disk.Write.Provisional

	lodged mark.Term // the last half-open term that this boot has made
	pause

	notices      *identity.Notices
	noticesUntil time.Duration // see ExpectNotices
}

// Start takes the friends in the settings, and what the disk has. It does not call the office.
func (g *Guard) Start(now time.Duration, friends []identity.Name, found *local.Scan) {
	g.makeLog(now, found)
	g.era, g.eraAt, g.closedAt = g.state.Term.Era, now, now-g.disk.Age(now)
	g.unproven = g.origin.Unproven && len(g.row.Batches) > 0 && !g.state.Importing
	g.friends.SetFriends(now, friends)
	g.friends.recall(g.origin.Holders)
	if g.origin.MayHaveRun {
		g.state.Circumstances, g.disk.Restate = g.state.Circumstances|local.MayHaveRun, true
	}
	switch {
	case g.origin.Suspect != "":
		g.closeAtBoot(now, g.origin.Suspect)
	case g.ownsHalf() && g.disk.Unmended(found):
		g.closeAtBoot(now, "the store was damaged")
	case g.state.Cause != "":
		if g.halfAt = now + halfOpenAfter; g.ownsHalf() {
			g.halfAt = now
		}
		g.phase, g.roster.everyone, g.sign.AtBoot = behind, true, g.state.Began(local.KnownAtBoot)
		if g.disk.Unmended(found) { // a later state may be lost
			g.state.Sightings = nil
		} else if g.state.Began(local.Sound) {
			g.sign.soundLacks = g.eraLacks
		}
		g.host.Say("still catching up from all friends, because " + g.state.Cause)
	case g.disk.Unmended(found):
		g.closeAtBoot(now, "the store was damaged")
	case g.disk.Regained(found):
		g.closeAtBoot(now, "a damaged part of the store can be read again")
	case slices.ContainsFunc(g.row.Batches, func(b *batch.Batch) bool { return b.Hollow }):
		g.closeAtBoot(now, "an earlier catch-up left some of its history at them")
	}
}

func (g *Guard) makeLog(now time.Duration, found *local.Scan) {
	g.adopt(now, found.Findings)
	g.copier.restart(g.state.Alone)
}

// Behind reports whether the log is closed to catch up.
func (g *Guard) Behind() bool { return g.phase == behind }

// Provisional is for [disk.Write].
func (g *Guard) Provisional() bool { return g.phase == behind && g.origin.Unmounted && !g.forsaken }

// Open reports whether the log may be read and written.
func (g *Guard) Open() bool { return g.Working() && g.holdCause == "" }

// Starting reports whether the log has yet to open, with no sign so far that it is behind.
func (g *Guard) Starting() bool { return g.phase == starting }

// InEraFor is how long this boot has been open in no other era. A catch-up within the era does not begin that again.
func (g *Guard) InEraFor(now time.Duration) time.Duration { return now - g.eraAt }

// Openings counts the times that the log has opened in this boot. After each, its records must be replayed.
func (g *Guard) Openings() int { return g.openings }

// Brief tells the node's keeper what the log knows of losses on its disk, and stores what the keeper knows.
func (g *Guard) Brief(k *keeper.Keeper) {
	g.keeper = k
	k.SetEpoch(g.state.Epoch, g.life)
	var needed int64
	if c := g.catchUp; c != nil && c.stage == asking {
		needed = c.lacking + c.lacking/8 // for its framing
	}
	k.SetNeeded(needed)
	k.SetAbsent(g.phase == behind && g.origin.Unmounted, g.origin.Hidden)
	known := g.state.Erasures
	if g.state.Epoch != 0 || g.state.Term.Era != 0 { // it has lost a disk, or its name has had other keys
		known = keeper.AllErased
	}
	if all := k.NoteErasures(known); all != known {
		g.state.Erasures, g.disk.Restate = all, true
	}
	if t := k.Tombstones(); t != g.state.Tombstones {
		g.state.Tombstones, g.disk.Restate = t, true
	}
	if s := k.Strays(); s != g.state.Strays {
		g.state.Strays, g.disk.Restate = s, true
	}
}

// Strays are those that the node's keeper last had.
func (g *Guard) Strays() keeper.Strays { return g.state.Strays }

// Tombstones are those that the node's keeper last had.
func (g *Guard) Tombstones() keeper.Tombstones { return g.state.Tombstones }

// Advance takes in what has happened. The log may open, and records may reach further levels.
func (g *Guard) Advance(now time.Duration) {
	if g.friends.dirty = g.friends.dirty || now >= g.lookAt; !g.friends.dirty {
		return
	}
	if g.roster.halfOpen = g.HalfOpen(); g.roster.watch(now) {
		g.friends.recount()
	}
	if g.phase == starting && !g.needsAWitness() {
		g.openAt = min(g.openAt, now+openAfterBoot) // from the first call, as reading the disk may have taken long
		if now >= g.opensAt() {
			g.phase, g.openings, g.origin, g.unproven = open, g.openings+1, disk.Origin{}, false
			if g.state.Began(local.MayHaveRun) {
				g.state.Circumstances, g.disk.Restate = 0, true
			}
		}
	}
	if g.CatchingUp() {
		g.advanceCatchUp(now)
	}
	if g.Working() {
		g.copier.raise(now)
	}
	g.copier.watchTold()
}

// opensAt is when a start ends, if no further friend is heard.
func (g *Guard) opensAt() time.Duration {
	at := max(g.openAt, g.dialsEnd())
	switch fs := g.friends; {
	case g.roster.those(func(f *friend) bool { return !f.met }) == 0:
		return 0
	case !fs.heard || fs.lagging:
	case g.roster.those(func(f *friend) bool { return !f.met && f.up }) == 0:
		at = min(at, fs.heardAt+openAfterAnswer)
	default:
		at = min(at, max(g.openAt, fs.heardAt+openAfterBoot))
	}
	return max(g.proofAt, at)
}

// seekStragglers has the last few friends that a start waits for asked through the mesh, since only their links may be
// down. It returns when to look again.
func (g *Guard) seekStragglers(now time.Duration) time.Duration {
	const few, after = 2, openAfterAnswer / 8 // by then most links that work are up
	unmet := g.roster.those(func(f *friend) bool { return !f.met })
	if g.roster.stragglers = 0; g.phase != starting || !g.friends.heard || bits.OnesCount64(unmet) > few {
		return wire.Never
	}
	if at := g.friends.heardAt + after; now < at {
		return at
	}
	g.roster.stragglers = unmet
	return wire.Never
}

// Flush sends what is due, and returns when Advance must next be called. It takes [Copier.HoldsOff] as the users last saw it.
func (g *Guard) Flush(now time.Duration, heldOff, replaying bool) (next time.Duration) {
	if !g.friends.dirty {
		return g.lookAt
	}
	g.lookAt = wire.Never
	switch {
	case g.phase == starting && !g.needsAWitness():
		g.lookAt = g.opensAt()
	case g.Open():
		if g.lookAt = g.copier.flush(now, replaying); g.copier.holdsOff != heldOff {
			g.lookAt = now + 1 // for the users to see that
		}
	case g.catchUp != nil && !g.unproven:
		if g.lookAt = g.catchUp.next(); now < g.openHalfAt(g.catchUp) {
			g.lookAt = min(g.lookAt, g.openHalfAt(g.catchUp))
		}
	}
	if g.HalfOpen() {
		g.lookAt = min(g.lookAt, g.lookAgainHalf(now))
	}
	if g.Working() {
		g.lookAt = min(g.lookAt, g.copier.raiseAt())
	}
	g.friends.dirty = false
	g.lookAt = min(g.lookAt, g.seekStragglers(now), g.talk(now))
	return g.lookAt
}

// Busy ends a flush. It reports whether Advance must be called again at once.
func (g *Guard) Busy() bool {
	g.friends.dirty = g.friends.dirty || g.disk.Scanning()
	return g.friends.dirty
}

// talk sends what each session has, and returns when it is next needed.
func (g *Guard) talk(now time.Duration) (next time.Duration) {
	next = wire.Never
	if g.phase == cloned || g.phase == behind && g.catchUp == nil {
		return next
	}
	for _, f := range g.roster.friends {
		if next = min(next, g.takeUp(now, f)); g.roster.wanted(now, f) {
			next = min(next, g.friends.talkTo(now, f))
		}
		next = min(next, f.watchAt(now), g.call(now, f))
	}
	return next
}

// JustBefore reports whether a mark is of the term before this one, and each cursor can show whether it passed it there.
func (g *Guard) JustBefore(m mark.Mark) bool {
	return g.state.Term.JustBefore(m, g.knewOfIt)
}

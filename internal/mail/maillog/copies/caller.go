package copies

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// A friend that was added after a backup, while all others were off, is on no list but its own. It calls with that.
// Only the list is under the node's seal. So the caller's mark decides nothing but whether an open log looks into it.

// callGap is how often a friend that is out of touch is called through the mesh.
const callGap = time.Minute

// call returns when it is next needed. The link's own calls take an address, and a frame that holds one whole.
func (g *Guard) call(now time.Duration, f *friend) (next time.Duration) {
	if f.up || g.keeper == nil {
		return wire.Never
	}
	if at := max(f.heardAt, f.calledAt) + callGap; now < at {
		return at
	}
	frame := keeper.Frame{Kind: keeper.Stale, Proof: g.keeper.Proof(f.name)}
	if payload := frame.Encode(); frame.Proof != nil && len(payload) <= post.MaxPayload {
		g.friends.office.Unanswered(now, f.name) // a restored node has a new place in the mesh
		g.friends.office.Send(now, f.name, post.Upkeep, payload)
	}
	if f.calledAt = now; f.seenOff || !f.met {
		g.friends.repeatFarewell(now, f.name)
	}
	return now + callGap
}

// Called takes what a member that is not in the settings says that it holds.
func (g *Guard) Called(now time.Duration, name identity.Name, held keeper.State) {
	list, _ := g.secrets.signedMark(held.Friends)
	asked, retired := g.secrets.readList(list)
	if !slices.Contains(asked, name) || g.phase == cloned || g.catchUp != nil && g.catchUp.stage == agreed {
		return
	}
	if g.CatchingUp() && g.sign.AtBoot && !g.state.Began(local.Restored) { // only data/ was lost, so it can only be a former friend
		if c := g.catchUp; c != nil && g.roster.friend(name) == nil && len(c.callers) <= mostAsked {
			c.callers[name] = caller{highest: held.Highest, retired: retired[name]}
		}
		return
	}
	if !g.CatchingUp() {
		t := &g.state.Term
		known := slices.Contains(g.friends.former, name) || retired[name].Less(g.friends.retired[name]) || g.putsOff(name, held.Highest)
		if !g.friends.Heard() || known || len(g.roster.friends) == mostAsked || !g.lacks(held.Highest) && !t.Unseen(held.Highest) {
			return
		}
		g.close(now, string(name)+", which is not in the settings, holds mail that this node's disk lacks")
	}
	g.friends.askCaller(now, name, retired[name])
}

// repeatFarewell is for a name that may have been retired. It may have been off then, and must not pass its copy off as the latest.
func (fs *Friends) repeatFarewell(now time.Duration, name identity.Name) {
	if at := fs.retired[name]; fs.stance.phase == open && !at.None() && fs.roster.answering != 0 {
		fs.office.Send(now, name, post.Upkeep, (&keeper.Frame{Kind: keeper.Stranger, Erased: at}).Encode())
	}
}

func (fs *Friends) askCaller(now time.Duration, name identity.Name, retired mark.Mark) {
	if unknown := fs.roster.friend(name) == nil; fs.befriend(now, name, true) {
		f := fs.roster.friend(name)
		f.caller = f.caller || unknown
		f.nameAt(retired)
		fs.dirty = true
	}
}

// A caller has been removed from the settings. It gets no link, unless it may hold what the friends lack.
type caller struct {
	highest mark.Mark // that it holds
	retired mark.Mark // by its own list
	needed  bool
}

// heedsACaller is for a catch-up that has all that its friends hold.
func (c *catchUp) heedsACaller() (heeds bool) {
	for name, from := range c.callers {
		m := from.highest
		if from.needed = !m.None() && !c.Found.Marks.Has(m) && !m.Less(c.floor) && !from.retired.Less(c.retired[name]); from.needed {
			c.callers[name], heeds = from, true
		}
	}
	return heeds
}

func (fs *Friends) askNeededCallers(now time.Duration, c *catchUp) {
	for _, name := range slices.Sorted(maps.Keys(c.callers)) {
		if from := c.callers[name]; from.needed {
			delete(c.callers, name)
			fs.askCaller(now, name, from.retired)
			fs.dirty = true
		}
	}
}

// Asks reports whether a catch-up has a use for that name.
func (g *Guard) Asks(name identity.Name) bool {
	f := g.roster.friend(name)
	return g.CatchingUp() && f != nil && !f.excused()
}

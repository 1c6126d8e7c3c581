package copies

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/stream"
	"harborline.example/voltmesh/internal/wire"
)

// GiveUp lets a node that is behind do without a friend that it waits for, in this catch-up.
func (g *Guard) GiveUp(now time.Duration, name identity.Name) error {
	f := g.roster.friend(name)
	if f != nil && g.phase == starting && g.needsAWitness() {
		g.giveUpWitness(now, f)
		return nil
	}
	if f == nil || !g.awaits(f) && !f.givenUp {
		return fmt.Errorf("%w: %s", mail.ErrNotAwaited, name)
	}
	if !f.givenUp && g.heldUpByDisk(now) {
		return fmt.Errorf("%w: %s may be in reach, and this node's own disk takes no writes: mend that first", mail.ErrNotAwaited, name)
	}
	if !slices.Contains(g.state.GivenUp, name) { // a revoked friend is otherwise given up only until it has new keys
		g.state.GivenUp, g.disk.Restate = append(g.state.GivenUp, name), true
	}
	if !f.givenUp {
		g.doWithout(now, f)
		g.host.Say(fmt.Sprintf("%s is given up: what it alone held is lost", name))
	}
	return nil
}

// doWithout leaves what a friend has yet to send for a later catch-up. One that is still sending gets a respite, unless it
// has paused or is nearly done. Neither is believed in two catch-ups in a row.
func (g *Guard) doWithout(now time.Duration, f *friend) {
	const nearlyDone = 5 * time.Second
	if c := g.catchUp; c != nil {
		c.Lapse(f.name)
		slow := now <= f.heardAt+5*margin+f.transit(stream.Fragment) && f.wait(now, int(c.lacking)) > nearlyDone
		if f.met && f.goneAt == wire.Never && (slow || g.state.Term.GaveUp(f.name)) {
			f.respite.begin(f)
		}
	}
	f.givenUp = true
	g.chooseAgain(now)
	g.friends.renew(now, f)
}

// reprieve is for a given-up friend that answers for the first time. It reports whether that is in time to count.
// One that was given up though it had answered is not asked again, as it may only be too slow, unless no other can
// keep new mail.
func (g *Guard) reprieve(f *friend) bool {
	if g.catchUp != nil && g.catchUp.stage == asking && slices.Contains(g.state.GivenUp, f.name) {
		f.givenUp = false
		g.host.Say(string(f.name) + " is back, and so is asked after all")
	}
	return !f.givenUp
}

// seekKeeper has given-up friends asked again while no other is in reach. Their answers count only before a choice, so
// one that no friend is there to store is dropped.
func (g *Guard) seekKeeper(now time.Duration) {
	c := g.catchUp
	g.roster.lacksKeeper = c != nil && c.stage != agreed && g.roster.present == 0 && c.absent() != 0
	if g.roster.lacksKeeper && c.stage != asking && g.roster.those(func(f *friend) bool { return f.givenUp && f.up && !f.storeless }) != 0 {
		g.chooseAgain(now)
	}
}

// endReprieves gives such a friend up again once it stops answering.
func (g *Guard) endReprieves(now time.Duration) {
	for _, name := range g.state.GivenUp {
		if f := g.roster.friend(name); f != nil && g.awaits(f) && g.roster.present&f.bit == 0 {
			g.doWithout(now, f)
		}
	}
}

// heldUpByDisk reports whether friends may be silent only because a catch-up has no room to ask them for more. One with no
// link may be in reach through the mesh.
func (g *Guard) heldUpByDisk(now time.Duration) bool { return g.CatchingUp() && g.disk.Stuck(now) }

func (g *Guard) awaits(f *friend) bool {
	if g.HalfOpen() && g.catchUp.absent()&f.bit != 0 { // it must store the whole term
		return true
	}
	return g.CatchingUp() && (g.catchUp == nil && !f.excused() || g.catchUp != nil && g.catchUp.awaits(f))
}

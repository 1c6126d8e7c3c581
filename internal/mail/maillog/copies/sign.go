package copies

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A sign is why the node is behind.
type sign struct {
	past.Sign
	safe  bool // it was Safe before anyone was shown it
	again bool // it came after a catch-up, which has therefore missed something

	soundLacks func(mark.Mark) bool // set if there is no sign, and only parcels or batches of earlier eras are wanted
}

// lacks is false for earlier terms. Only their batches, and no mark alone, can give a further catch-up more to keep.
func (g *Guard) lacks(m mark.Mark) bool {
	return m.Term > g.row.Head.Term || m.Term == g.row.Head.Term && m.Place > 0 && !g.disk.Boots.LeadsTo(m, g.row.Head)
}

// Misses reports whether a mark may be of a lost branch, and whether every friend has had its say on that.
func (g *Guard) Misses(m mark.Mark) (misses, asked bool) {
	return m.Boot != g.boot && g.lacks(m), g.roster.those(func(f *friend) bool { return !f.met && !f.dropped }) == 0
}

// Vouch takes a mark that this node is known to have made, and reports whether the log has it. If not, the node is
// behind from now on. A half-open log only pauses for a term that it does not know of, and goes on above that.
func (g *Guard) Vouch(now time.Duration, m mark.Mark, safe bool, witness string) (has bool) {
	if !g.lacks(m) {
		return true
	}
	if g.HalfOpen() && m.Term > g.row.Head.Term { // that is from before the loss, or the friends will show otherwise
		if !g.doubtCopy(now) { // no friend can show that once the term is higher
			g.aim = raiseTerm
			g.pauseNow(now)
		}
		g.above = m.Term
		return false
	}
	g.Contradict(now, witness)
	g.sign.Mark, g.sign.safe, g.sign.ShownTo = m, safe, g.boot
	return false
}

// VouchTicket is like Vouch, for a mark from another node. It ignores a forged one.
func (g *Guard) VouchTicket(now time.Duration, t mark.Ticket, witness string) (has bool) {
	return !g.lacks(t.Mark) || g.secrets.Ticket(t.Mark) == t && g.Vouch(now, t.Mark, false, witness)
}

// Contradict is for a proof that the log has lost something. The node is behind from now on.
func (g *Guard) Contradict(now time.Duration, witness string) {
	g.close(now, witness+" knows of mail that this node's disk lacks")
	g.sign = sign{again: g.caughtUp}
}

func (g *Guard) stopAsClone(now time.Duration, f *friend) {
	g.phase, g.catchUp = cloned, nil
	g.dismiss()
	g.disk.Abandon()
	g.friends.renew(now, f)
	g.host.Say(fmt.Sprintf("this node is cloned: %s has heard from another copy with the same key; mail stops until one is switched off and this one restarts", f.name))
}

// close writes down that the node is behind. The copies that it holds for friends may be old too, so its epoch changes.
func (g *Guard) close(now time.Duration, cause string) {
	if g.Working() {
		g.origin.Holders = g.Holders()
	}
	if g.pause = (pause{halfAt: now + halfOpenAfter}); g.ownsHalf() {
		g.sign = sign{}
	}
	g.state.Cause, g.state.Epoch, g.state.Tombstones, g.disk.Restate = cause, g.random.Uint64(), "", true
	if g.state.Circumstances &= local.Restored | local.Copied; !g.CatchingUp() {
		g.state.GivenUp = nil
	}
	g.phase, g.life, g.catchUp, g.copyIsLatest = behind, g.random.Uint32()|1, nil, false
	g.dismiss()
	g.disk.ResetAge(now)
	g.forgetSightings(now)
	g.disk.Abandon()
	g.roster.everyone, g.friends.dirty = true, true
	for _, f := range g.roster.friends {
		f.dropped, f.givenUp = false, slices.Contains(g.state.GivenUp, f.name)
	}
	g.friends.renewAll(now)
	g.host.Say("catching up from all friends, because " + cause)
}

// closeAtBoot is for a store that knows it may not be the latest. The driver says so only until the log has been written.
func (g *Guard) closeAtBoot(now time.Duration, cause string) {
	if g.origin.Resumed && g.state.Cause != "" { // it is the same catch-up, so whoever was given up stays so
		g.phase = behind
	}
	epoch, tombstones, moved := g.state.Epoch, g.state.Tombstones, local.MovedWhole
	if g.state.Cause != "" { // a disk that was behind when it stopped is no better for a move
		moved &= g.state.Circumstances
	}
	if g.close(now, cause); g.origin.Whole && cause == g.origin.Suspect { // its friends' copies have lost nothing
		g.state.Epoch, g.state.Tombstones, g.state.Circumstances = epoch, tombstones, g.state.Circumstances|moved
	}
	g.sign.AtBoot, g.state.Circumstances = true, g.state.Circumstances|local.KnownAtBoot
	if g.origin.Restored {
		g.state.Circumstances |= local.Restored
	} else if g.origin.Copied {
		g.state.Circumstances |= local.Copied
	}
}

// Restored reports whether the node is catching up with settings that may lack a friend, also since an earlier boot.
func (g *Guard) Restored() bool { return g.CatchingUp() && g.state.Began(local.Restored) }

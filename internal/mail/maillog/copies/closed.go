package copies

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog/local"
)

const mountIt = ": mount it, or unmount any that covers it. If it is gone for good, delete data.mounted in the node's folder"

// Closed says why the log is not open, and whom it waits for.
func (g *Guard) Closed(now time.Duration) *mail.Closed {
	if g.Open() {
		return nil
	}
	return g.describe(now)
}

func (g *Guard) describe(now time.Duration) *mail.Closed {
	closed := &mail.Closed{Cause: g.state.Cause, Behind: g.CatchingUp(), Pausing: g.Behind() && g.Pausing()}
	switch {
	case g.phase == open:
		return &mail.Closed{Cause: g.holdCause}
	case g.phase == cloned:
		return &mail.Closed{Cause: "another copy of this node is running with the same key", Cloned: true}
	case g.unproven && g.phase == behind && g.roster.those(func(f *friend) bool { return !f.met && !f.excused() }) == 0:
		return &mail.Closed{Cause: unprovenCause}
	case g.catchUp != nil && g.catchUp.crowds:
		return &mail.Closed{Behind: true, Cause: "the disk of data/ is not mounted, and its mail would fill the disk of the node's folder" + mountIt}
	case g.catchUp != nil && g.catchUp.friendless():
		closed.Cause += `, and it has no friend to ask: add one that it had, or give a revoked one's new certificate to "voltmesh announce"`
	case g.catchUp != nil && g.catchUp.listenUntil != 0 && g.state.Began(local.Restored):
		closed.Cause += ", and it listens some seconds for friends that are newer than its backup"
	case g.catchUp != nil && g.catchUp.listenUntil != 0 && g.state.Began(local.Copied):
		closed.Cause += ", and it listens some seconds for friends that are newer than the copy"
	case g.catchUp != nil && slices.ContainsFunc(g.roster.friends, g.catchUp.mayBeOutdated):
		closed.Cause += ", and only former friends have its latest known copies, which may be old: connect any friend that it made later. " +
			"If it made none, give those up, and it goes on with their copies"
	case g.catchUp != nil && g.catchUp.awaitsDisk() && g.origin.Hidden:
		closed.Cause = "a disk is mounted over the data/ that the node last ran on, and " + g.catchUp.Doubt + ": stop the node, unmount that disk, and run the " +
			"node for a minute with its friends connected. Then stop it, and do not kill it, before you mount the disk again. Or, if you have done so already or have copied that data/ to the disk, delete data.unmounted in the node's folder"
	case g.catchUp != nil && g.catchUp.awaitsDisk():
		closed.Cause = "the disk of data/ is not mounted, and " + g.catchUp.Doubt + mountIt
	case g.phase == behind && g.origin.Unmounted && !g.origin.Hidden:
		closed.Cause += ", and the disk of data/ is not mounted (if that is gone for good, delete data.mounted in the node's folder)"
	case g.needsAWitness() && len(g.roster.friends) == 0:
		closed.Cause = `its folder may be an image from before its first run: add a friend. If it has never run and is to work alone, give its own name to "voltmesh friend give-up"`
	case now >= g.StallsAt():
		closed.Cause = "its folder may be an image from before its first run, which any one friend can tell. If it has never run, give its friends up"
	case closed.Cause == "" && g.phase == starting && g.dialsEnd() > g.openAt-openAfterBoot+longestSilence:
		closed.Cause = mail.CallingInTurn
	case closed.Cause == "":
		closed.Cause = mail.JustStarted
	}
	if g.catchUp != nil && g.catchUp.unfit != 0 {
		closed.Cause += fmt.Sprintf("; its disk has no room for the %d MB that friends still hold, so have every reader and forward take its new mail, or make room",
			g.catchUp.unfit/1e6+1)
	}
	if g.heldUpByDisk(now) {
		closed.Cause += "; its own disk takes no writes, so mend that or make room on it"
	}
	for _, f := range g.roster.friends {
		if g.phase == starting && !f.met && g.mayWitness(f) || g.awaits(f) && !(g.unproven && f.met) && !g.heldUpByDisk(now) {
			awaited := mail.Silent{Name: f.name, For: now - f.heardAt}
			if g.catchUp != nil && g.catchUp.mayBeOutdated(f) && g.roster.present&f.bit != 0 { // it has nothing more to say
				awaited.For = 0
			}
			closed.WaitingFor = append(closed.WaitingFor, awaited)
		}
	}
	return closed
}

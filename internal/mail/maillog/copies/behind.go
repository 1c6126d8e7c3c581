package copies

import (
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// advanceCatchUp begins once the disk knows that the node is behind, and opens once it has the new term.
func (g *Guard) advanceCatchUp(now time.Duration) {
	if g.catchUp == nil && (g.disk.Idle() || g.disk.Scanning()) {
		found := g.disk.ScanStep()
		if found == nil {
			return
		}
		g.friends.askFormer(now)
		g.catchUp, g.row.Batches = newCatchUp(g.roster, found.Findings, g.state.Term, g.sign), nil
		g.catchUp.own = found.State
		if g.catchUp.moved = g.state.Began(local.MovedWhole) && !g.disk.Unmended(found); g.origin.Uncopied {
			g.catchUp.Doubts("it may have mail that no friend knows of")
		}
		g.catchUp.borrows = g.origin.Unmounted && !g.origin.Hidden
		if g.origin.Hidden { // a disk that is only late would be mounted over a node that has not noted its end
			g.catchUp.absentEnd = parseEnd(g.origin.End)
		}
		if g.catchUp.unmounted = g.origin.Unmounted; g.state.Began(local.Restored) {
			if g.catchUp.listenUntil = now + hearCallersFor; !g.catchUp.moved { // else its own disk has all that any friend has
				g.catchUp.restored = true
				g.catchUp.Doubts("its backup may lack a newer friend")
			}
		}
	}
	c := g.catchUp
	if c != nil && c.stage == asking {
		g.friends.review(c, g.notices)
		g.doubtSettings(now)
		if g.makeRoom(now, c) {
			return
		}
	}
	g.giveUpRevoked(now)
	g.endReprieves(now)
	switch {
	case c == nil, g.unproven:
	case c.stage != agreed:
		g.friends.post(now, c.advance(moment{now, g.disk.Unsynced(), g.disk.Idle(), g.host.Room().Free, g.roster.list, g.newTerm}))
		if c.forsakes && !g.forsaken {
			g.forsaken, g.disk.Restate = true, true
		}
		if g.friends.askNeededCallers(now, c); c.stage == agreed {
			g.state.Term, g.state.Cause, g.row.Places, g.row.Marked, g.disk.Restate = c.Proposal, "", [batch.Levels]uint64{}, mark.Mark{}, true
			if g.state.Circumstances, g.state.GivenUp, g.state.Sightings = 0, nil, nil; c.uncopied() {
				g.row.Marked.Term = c.Proposal.ID
			}
		}
	case g.disk.Idle():
		if found := g.disk.ScanStep(); found != nil {
			g.reopen(now, found)
		}
	default:
		g.disk.StopScan()
	}
}

// Seconds is the time of day as terms count it, or 0 if that is not plausible.
func (g *Guard) Seconds() uint32 {
	if wall := g.host.Wall(); wire.Plausible(wall) {
		return uint32(wall.Unix() - earliestWall)
	}
	return 0
}

// newTerm counts the second, so that terms rise even if the last is lost at every friend. Where it may be, this node's
// clock may be behind as well, so the friends' clocks count too.
func (g *Guard) newTerm(above mark.Term) mark.Term {
	count := g.Seconds()
	if c := g.catchUp; !c.reminded {
		count = max(count, c.seconds)
	}
	return above.Next(uint64(count), g.random.Uint64())
}

func (g *Guard) reopen(now time.Duration, found *local.Scan) {
	if doubt := g.catchUp.Doubt; doubt != "" {
		g.host.Say("caught up, but some history may be lost: " + doubt)
	} else {
		g.host.Say("caught up, with nothing lost of what the friends that it asked were given")
	}
	if g.era != g.state.Term.Era {
		g.era, g.eraAt = g.state.Term.Era, g.closedAt
	}
	g.knewOfIt = g.sign.AtBoot
	g.phase, g.openings, g.catchUp, g.sign, g.origin = open, g.openings+1, nil, sign{}, disk.Origin{}
	g.friends.heard, g.caughtUp, g.roster.everyone = true, true, false
	g.makeLog(found)
	g.friends.SetFriends(now, g.friends.names)
	for _, f := range g.roster.friends {
		f.givenUp, f.retired, f.named = false, false, mark.Mark{}
	}
	g.friends.renewAll(now)
	g.copier.lostCopies = true
}

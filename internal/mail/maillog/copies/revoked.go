package copies

import (
	"slices"
	"time"
)

// Nothing marks the end of a friend's notices, and its link may be slow and not yet measured.
const noticesEndAfter = 12 * time.Second

// ExpectNotices says how long more notices may soon come from a friend that has others.
func (g *Guard) ExpectNotices(until time.Duration) { g.noticesUntil = max(g.noticesUntil, until) }

// giveUpRevoked lets a catch-up do without friends that can never answer. But a node's notices may be as old as its backup,
// and the name may have new keys since. So that is taken back until the catch-up has chosen, which waits for notices.
func (g *Guard) giveUpRevoked(now time.Duration) {
	c, byItself := g.catchUp, func(f *friend) bool { return f.givenUp && !slices.Contains(g.state.GivenUp, f.name) }
	for _, f := range g.roster.friends {
		switch revoked := g.notices.Revoked(f.name); {
		case revoked && g.awaits(f):
			f.givenUp = true
			g.ExpectNotices(now)
			g.host.Say(string(f.name) + " is revoked, and so is given up")
		case !revoked && byItself(f) && (c == nil || c.stage < proposing):
			f.givenUp = false
			g.host.Say(string(f.name) + " has new keys, and so is asked after all")
		default:
			continue
		}
		g.chooseAgain(now)
		g.friends.renew(now, f)
	}
	if end := g.noticesUntil + noticesEndAfter; c != nil && now < end && slices.ContainsFunc(g.roster.friends, byItself) {
		c.listenUntil = max(c.listenUntil, end)
	}
}

package maillog

import (
	"slices"
	"time"
)

// Nothing marks the end of a friend's notices, and its link may be slow and not yet measured.
const noticesEndAfter = 12 * time.Second

// ExpectNotices says how long more notices may soon come from a friend that has others.
func (l *Log) ExpectNotices(until time.Duration) { l.noticesUntil = max(l.noticesUntil, until) }

// giveUpRevoked lets a catch-up do without friends that can never answer. But a node's notices may be as old as its backup,
// and the name may have new keys since. So that is taken back until the catch-up has chosen, which waits for notices.
func (l *Log) giveUpRevoked(now time.Duration) {
	c, byItself := l.catchUp, func(f *friend) bool { return f.givenUp && !slices.Contains(l.state.givenUp, f.name) }
	for _, f := range l.roster.friends {
		switch revoked := l.notices.Revoked(f.name); {
		case revoked && l.awaits(f):
			f.givenUp = true
			l.ExpectNotices(now)
			l.host.Say(string(f.name) + " is revoked, and so is given up")
		case !revoked && byItself(f) && (c == nil || c.stage < proposing):
			f.givenUp = false
			l.host.Say(string(f.name) + " has new keys, and so is asked after all")
		default:
			continue
		}
		l.chooseAgain(now)
		l.renew(now, f)
	}
	if end := l.noticesUntil + noticesEndAfter; c != nil && now < end && slices.ContainsFunc(l.roster.friends, byItself) {
		c.listenUntil = max(c.listenUntil, end)
	}
}

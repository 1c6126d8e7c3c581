package maillog

import (
	"slices"
	"time"
)

// ExpectNotices says how long more notices may soon come from a friend that has others.
func (l *Log) ExpectNotices(until time.Duration) { l.noticesUntil = until }

// giveUpRevoked lets a catch-up do without friends that can never answer. But a node's notices may be as old as its backup,
// and the name may have new keys since. So that is taken back until the catch-up has chosen, which waits for notices.
func (l *Log) giveUpRevoked(now time.Duration) {
	c := l.catchUp
	for _, f := range l.roster.friends {
		switch revoked := l.notices.Revoked(f.name); {
		case revoked && l.awaits(f):
			f.givenUp = true
			l.host.Say(string(f.name) + " is revoked, and so is given up")
		case !revoked && f.givenUp && !slices.Contains(l.state.givenUp, f.name) && (c == nil || c.stage < proposing):
			f.givenUp = false
			l.host.Say(string(f.name) + " has new keys, and so is asked after all")
		default:
			continue
		}
		l.chooseAgain(now)
		l.renew(now, f)
	}
	if c != nil && now < l.noticesUntil && slices.ContainsFunc(l.roster.friends, func(f *friend) bool { return f.givenUp }) {
		c.listenUntil = max(c.listenUntil, l.noticesUntil)
	}
}

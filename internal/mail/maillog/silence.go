package maillog

import (
	"slices"
	"time"
)

// Unanswered reports whether a friend whose link is up has left this boot's questions unanswered for long. It relays and
// keeps nothing, so whoever waits for [Log.Heard] may wait for good.
func (l *Log) Unanswered(now time.Duration) bool {
	return slices.ContainsFunc(l.roster.friends, func(f *friend) bool { return f.up && !f.met && now >= f.movedAt+silentAfter })
}

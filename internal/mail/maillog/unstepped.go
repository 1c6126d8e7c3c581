package maillog

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// LatestTimeOfDay is TimeOfDay, or what that would be if it had not been set back since this boot began.
func (l *Log) LatestTimeOfDay(now time.Duration) time.Duration {
	if !wire.Plausible(l.bootWall) {
		return l.TimeOfDay()
	}
	return max(l.TimeOfDay(), time.Duration(l.bootWall.UnixNano())+l.Uptime(now))
}

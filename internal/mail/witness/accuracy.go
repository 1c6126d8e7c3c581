package witness

import (
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// Accuracy is [maillog.Log.Accuracy] for a record of that age, or better if friends have timed every restart since.
// The log's clock is as far out for it as for the note of its boot. Friends' clocks drift, so they can vouch only for so much.
func (c *Clocks) Accuracy(now time.Duration, made mark.Mark, home maillog.Home, age time.Duration) wire.Accuracy {
	accuracy := c.log.Accuracy(made, home)
	if accuracy == wire.Exact {
		return accuracy
	}
	c.refresh(now)
	for _, n := range c.notes {
		if n.known && !c.log.Fresh(n.mark) && n.mark.Boot == made.Boot && n.mark.Term == made.Term && c.log.KeptIn(n.mark) == c.log.KeptIn(made) {
			timed := c.since(c.log.Clock(now), n)
			least, most := min(timed.least, timed.most), max(timed.least, timed.most) // they cross if a friend has slept
			accuracy = min(accuracy, wire.AccuracyOf(c.ownCount(now, n), least, most, wire.AgeSlack+age/20))
		}
	}
	return accuracy
}

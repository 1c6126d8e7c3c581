package maillog

import (
	"time"

	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/wire"
)

// A board with no battery starts with a date that is behind, and stays so until something sets it. A step within a boot is
// such a setting, and is believed. Any other date is behind if the log's clock has had a later one for the same reading.

// A dating is what the dates of the batches say of the moment at which the log's clock read 0.
type dating struct {
	believed, last time.Time
	lastBoot       uint32
}

func (d *dating) note(boot uint32, reading time.Duration, wall time.Time) {
	zero := wall.Add(-reading)
	if stepped := boot == d.lastBoot && zero.Sub(d.last).Abs() > clockTolerance; wire.Plausible(wall) && (stepped || zero.After(d.believed)) {
		d.believed = zero
	}
	d.last, d.lastBoot = zero, boot
}

func datingOf(list []*past.Finding) (d dating) {
	for _, f := range list {
		d.note(f.Boot, f.Clock-f.Rare().Skew, f.Wall)
	}
	return d
}

// DateIsBehind reports whether the time of day has gone back by over a minute at a restart, and has not been set since.
func (l *Log) DateIsBehind(now time.Duration) bool {
	return l.host.Wall().Before(l.dating.believed.Add(l.Clock(now) - time.Minute))
}

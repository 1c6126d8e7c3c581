package handover

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

const (
	kindRuns = 4*maillog.FirstKind + 8 // the start and the length of each
	mostRuns = 8
	// A run is noted each time that it has grown by half since the last handover, and by this.
	leastGrowth = 8 * time.Second
)

// A run is a stretch of the log's clock that a monotonic clock has counted.
type run struct{ from, length time.Duration }

func (r run) end() time.Duration { return r.from + r.length }

// A Log is the part of [maillog.Log] that Runs uses.
type Log interface {
	Clock(now time.Duration) time.Duration
	Uptime(now time.Duration) time.Duration
	Fresh(mark.Mark) bool
	Room(maillog.Need, int) bool
	AppendLazily(now time.Duration, data []byte) maillog.Record
}

// Runs knows when the node was running, as no time of day can have falsified that. It is an index of an open log.
type Runs struct {
	Log Log

	earlier []run // boots, in order
	record  mark.Mark
	cost    int
	noted   time.Duration // the log's clock at this boot's last record
}

// Replay takes one record, and ignores those of other users.
func (r *Runs) Replay(record maillog.Record) {
	if record.Data[0] != kindRuns || record.Home.Skew() != 0 || record.Mark.Less(r.record) {
		return
	}
	r.earlier, r.record, r.cost = readRuns(record.Data[1:]), record.Mark, len(record.Data)+maillog.RecordOverhead
	if r.Log.Fresh(record.Mark) {
		r.earlier = r.earlier[:max(0, len(r.earlier)-1)]
	}
}

func readRuns(data []byte) (runs []run) {
	for r := wire.NewReader(data); r.Len() > 0; {
		if next := (run{wire.Millis(r), wire.Millis(r)}); r.Err() == nil {
			runs = add(runs, next)
		}
	}
	return runs
}

// add makes room by moving the second run back to the end of the first. No time since any moment grows by that.
func add(runs []run, next run) []run {
	if runs = slices.Clone(runs); len(runs) == mostRuns {
		runs[0].length += runs[1].length
		runs = slices.Delete(runs, 1, 2)
	}
	from := max(0, next.from)
	if len(runs) > 0 {
		from = max(from, runs[len(runs)-1].end())
	}
	return append(runs, run{from, max(0, next.end()-from)})
}

func (r *Runs) present(now time.Duration) run {
	return run{r.Log.Clock(now) - r.Log.Uptime(now), r.Log.Uptime(now)}
}

// Since is how long the node has surely run since the log's clock had that reading.
func (r *Runs) Since(now, reading time.Duration) time.Duration {
	present := r.present(now)
	ran := max(0, present.end()-max(present.from, reading))
	for _, run := range r.earlier {
		ran += max(0, min(run.end(), present.from)-max(run.from, reading))
	}
	return ran
}

// Start is the reading before which nothing is known.
func (r *Runs) Start(now time.Duration) time.Duration {
	if len(r.earlier) > 0 {
		return r.earlier[0].from
	}
	return r.present(now).from
}

// Advance takes the reading at the last handover, or 0. It returns when it is next needed.
func (r *Runs) Advance(now, handover time.Duration) (next time.Duration) {
	if handover == 0 {
		return wire.Never
	}
	present := r.present(now)
	from := max(present.from, handover)
	noted := max(r.noted, from)
	if r.Since(now, handover)-(present.end()-noted) > Doubt+mail.MaxDeadline { // that covers any letter
		return wire.Never
	}
	if wait := noted + max(leastGrowth, (noted-from)/2) - present.end(); wait > 0 {
		return now + wait
	}
	if r.noted = present.end(); r.Log.Room(maillog.Ordinary, 0) {
		data := []byte{kindRuns}
		for _, run := range add(r.earlier, present) {
			data = wire.AppendMillis(wire.AppendMillis(data, run.from), run.length)
		}
		r.record, r.cost = r.Log.AppendLazily(now, data).Mark, len(data)+maillog.RecordOverhead
	}
	return now + leastGrowth
}

// Live implements [maillog.User].
func (r *Runs) Live() int { return r.cost }

// Carry implements [maillog.User].
func (r *Runs) Carry(record maillog.Record) []byte {
	if record.Data[0] == kindRuns && record.Mark == r.record {
		return record.Data
	}
	return nil
}

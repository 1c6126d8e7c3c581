package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	// Nothing tells a process that the time of day has stepped. It has this long to see that and write it down.
	stepNoticedWithin = 5 * time.Second
	// A clock that is further than this from the truth can't be believed.
	believableError = 5 * 365 * 24 * time.Hour
	// A node that restarts with such a clock knows how long it ran only from what it last wrote down. It writes
	// at least once in this share of a deadline, or in a second.
	readingsPerDeadline = 8
	longestUnwritten    = 5 * time.Minute
)

// deadlineSlack says how much sooner or later than the true time a sender may take a deadline to fall, for a
// message that it held between two times. A running node has a monotonic clock, and gets no slack at all. One that
// was off can only compare two times of day, so a step that it had no chance to note passes for time spent off.
func (l *life) deadlineSlack(first, last, deadline time.Duration) (early, late time.Duration) {
	if len(l.steps) == 0 {
		return 0, 0
	}
	started := first
	for _, off := range l.off {
		if off.To < first || off.From > last {
			continue
		}
		var clockError time.Duration
		doubted := false
		for _, step := range l.steps {
			if step.At > min(off.To, forever-resumeWithin)+resumeWithin {
				break
			}
			clockError += step.Step
			if step.At >= first && !l.noted(step.At) {
				early, doubted = early+min(max(0, step.Step), deadline), doubted || step.Step < 0
			}
			doubted = doubted || step.At <= off.To && clockError.Abs() > believableError && !l.stepsBetween(step.At, off.From)
		}
		if doubted && off.To != forever {
			// It wrote nothing while it was paused, full or catching up just before.
			from := min(max(l.absent.Next(off.From).From, started), off.From)
			late += off.To - from + min(max(time.Second, deadline/readingsPerDeadline), longestUnwritten)
		}
		started = off.To
	}
	return early, late
}

// noted reports whether the node had the chance to write down what happened at a time, and kept what it wrote.
func (l *life) noted(at time.Duration) bool {
	return l.absent.UpThrough(at, at+stepNoticedWithin) && l.lost(at, at+stepNoticedWithin) == forever
}

func (l *life) stepsBetween(after, before time.Duration) bool {
	return slices.ContainsFunc(l.steps, func(step scenario.Fault) bool { return step.At > after && step.At < before })
}

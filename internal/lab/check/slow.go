package check

import (
	"math"
	"slices"
	"sort"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// This file excuses nothing. It picks out the lateness that large bodies on slow or long ways account for, so that
// other lateness stands out.

// A body crosses to its sender's keepers, to its destination and to the keepers there, one after another.
// A node that restarts may have to fetch its copy as well.
const crossings = 4

// A sender can't know what a path holds, so it starts with about this many bytes in a round trip.
const firstWindow = 8000

// Each case takes a search of the graph, so only so many are looked at. The rest are simply late.
const mostSortedOut = 200

func (j *judge) sortsOut() bool {
	j.sortedOut++
	return j.sortedOut <= mostSortedOut
}

// slowRow reports whether crossings account for a row that was refused, or that waited from since until end.
func (j *judge) slowRow(row int, since, end time.Duration) bool {
	switch m, r := &j.messages[row], j.s.Traffic[row]; {
	case m.answer == history.Busy:
		return j.crossingTime(r, since, end) > resumeWithin
	case m.answer == history.CatchingUp || !m.answer.Refused():
		return j.crossingsExplain(r, since, end)
	}
	return false
}

// crossingsExplain reports whether a wait from since until end overran resumeWithin by no more than crossingTime.
func (j *judge) crossingsExplain(r scenario.Row, since, end time.Duration) bool {
	extra := j.crossingTime(r, since, end)
	due := since + resumeWithin + extra
	return extra > 0 && (end <= due || !j.joined.throughout(r.From, r.To, since, due))
}

// crossingTime is what the mail that was open at either end of a row, between two times or just before, needs for its
// crossings.
// It is zero unless one crossing takes a second.
func (j *judge) crossingTime(r scenario.Row, since, end time.Duration) time.Duration {
	var longest time.Duration
	widest, roundTrip := j.widestPath(r.From, r.To, since, end), j.roundTrip(r.From, r.To)
	for _, node := range []int{r.From, r.To} {
		slowest, bytes := widest, 0
		for _, e := range j.edges[node] {
			if j.s.Links[e.Link].Usable() {
				slowest = min(slowest, j.acknowledgedRate(e.Link, since, end))
			}
		}
		for _, row := range j.rowsAt()[node] {
			m := &j.messages[row]
			if (m.answer == history.Accepted || m.unsure) && m.offered < end && m.settled > since-resumeWithin {
				bytes += wireBytes(j.s.Traffic[row].Bytes)
			}
		}
		longest = max(longest, time.Duration(float64(bytes)/max(1, slowest)*float64(time.Second)),
			time.Duration(bytes/firstWindow)*roundTrip)
	}
	if longest < time.Second {
		return 0
	}
	return crossings * longest
}

// acknowledgedRate is the bytes a second that cross a link and are known to have, at its worst between two times.
func (j *judge) acknowledgedRate(link int, since, end time.Duration) float64 {
	l := j.s.Links[link]
	calm, worst := l.Loss, l.Loss
	for _, f := range j.airs[link] {
		if f.At > end {
			break
		}
		if f.At <= since {
			worst = calm
		}
		worst = max(worst, min(f.Air.Loss, scenario.MaxPathLoss))
	}
	l.Loss = worst
	return goodput(l) * (1 - l.Loss)
}

// widestPath is the rate of the slowest link on the best path, with no link down.
func (j *judge) widestPath(from, to int, since, end time.Duration) float64 {
	if from == to {
		return math.Inf(1)
	}
	rates := make([]float64, len(j.s.Links))
	for link := range rates {
		rates[link] = j.acknowledgedRate(link, since, end)
	}
	steps := slices.Compact(slices.Sorted(slices.Values(append(rates, 0))))
	tooWide := sort.Search(len(steps), func(i int) bool {
		return !spread(j.edges, from, func(e scenario.Edge) bool { return rates[e.Link] >= steps[i] })[to]
	})
	return steps[max(0, tooWide-1)]
}

// roundTrip is the mean time there and back by the quickest path, resends included, with no link down.
func (j *judge) roundTrip(from, to int) time.Duration {
	_, took := j.paths().Shortest(from, to, dawn, func(l *scenario.Link) time.Duration {
		return time.Duration(2 * float64(l.Delay) / (1 - l.Loss) / (1 - l.Loss))
	})
	if took == forever {
		return 0
	}
	return took
}

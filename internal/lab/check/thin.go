package check

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A passage is how a row's ends were joined at its time.
type passage uint8

const (
	apart       passage = iota
	clearPath           // by links that are not thin
	firstMinute         // only with a thin one, which has not been so for a minute
	later
)

// measureThin reports what media and thin links carried, and how the mail fared that needed them.
func (j *judge) measureThin(eligible samples) {
	channels := j.s.Channels()
	if len(channels) == 0 {
		return
	}
	passages := j.passages()
	by := groupsOf(j, eligible, func(row int) passage { return passages[row] })
	t := &report.Thin{
		Crossing:            groupsOf(j, eligible, func(row int) bool { return passages[row] >= firstMinute })[true],
		CrossingFirstMinute: by[firstMinute], CrossingLater: by[later], Clear: by[clearPath], SinceUp: j.sinceUp(),
	}
	if j.r.Thin = t; len(j.h.Measures.Channels) == 0 {
		return
	}
	var all [3]report.Air
	var allRoom [3]time.Duration
	for i, c := range channels {
		air, room := j.h.Measures.Channels[i], [3]time.Duration{}
		for p := range air {
			room[p] = (c.Marks[p+1] - c.Marks[p]) * time.Duration(c.Ways())
			all[p], allRoom[p], air[p].Causes = all[p].Plus(air[p]), allRoom[p]+room[p], nil
		}
		shown := report.Channel{Name: c.Name, KbitPerS: c.KbitPerS, FaultS: c.Marks[1].Seconds(), Periods: periods(air, room)}
		if c.Medium != nil {
			shown.Modem = c.Medium.Modem.String()
		}
		t.Channels = append(t.Channels, shown)
	}
	t.All, t.Crossings = periods(all, allRoom), j.laterCrossings(channels, passages)
	t.BytesPerCrossing = ratio(float64(t.All.Later.Mail.Bytes), float64(t.Crossings))
}

// sinceUp times the short letters that arrived by a thin link, from their offers or from the end of their last outage.
func (j *judge) sinceUp() report.Group {
	var all samples
	for row, r := range j.s.Traffic {
		arrived := j.messages[row].arrived
		if arrived == forever || r.Bytes > eligibleBytes || !j.timed(r) {
			continue
		}
		up := r.At
		for at := r.At; at < arrived; {
			joined, until := j.joined.state(r.From, r.To, at)
			if at = until; !joined && until <= arrived {
				up = until
			}
		}
		if j.needsThin(row, up) && j.joined.throughout(r.From, r.To, up, up+onTimeWithin) {
			all = append(all, sample{row, max(0, arrived-up)})
		}
	}
	if len(all) == 0 {
		return report.Group{}
	}
	slices.SortFunc(all, func(a, b sample) int { return cmp.Compare(a.delay, b.delay) })
	return report.Group{Offered: len(all), Eligible: len(all), P50Ms: new(all.quantile(500)), P99Ms: new(all.quantile(990))}
}

func periods(air [3]report.Air, room [3]time.Duration) report.Periods {
	return report.Periods{Before: report.NewPeriod(air[0], room[0]), FirstMinute: report.NewPeriod(air[1], room[1]), Later: report.NewPeriod(air[2], room[2])}
}

// needsThin reports whether a row's ends lack a path with no thin link in the moments from that time on.
func (j *judge) needsThin(row int, at time.Duration) bool {
	r := j.s.Traffic[row]
	return j.joinedWide != nil && !j.joinedWide.throughout(r.From, r.To, at, at+onTimeWithin)
}

func (j *judge) passages() []passage {
	wide := *j.s
	wide.Links = slices.Clone(j.s.Links)
	for i := range wide.Links {
		if l := &wide.Links[i]; j.s.IsThin(l) {
			l.Loss = 1 // so that it is part of no path
		}
	}
	j.joinedWide = newReach(&wide, j.edges, j.timeline, 0, scenario.MaxHops)
	passages := make([]passage, len(j.s.Traffic))
	for row, r := range j.s.Traffic {
		switch last := r.At + onTimeWithin; {
		case !j.needsThin(row, r.At):
			passages[row] = clearPath
		case !j.joined.throughout(r.From, r.To, r.At, last):
		case r.At < scenario.AfterFault || j.joinedWide.first(true, r.From, r.To, r.At-scenario.AfterFault, r.At) < r.At:
			passages[row] = firstMinute
		default:
			passages[row] = later
		}
	}
	return passages
}

// laterCrossings counts, for each accepted message that needed a thin link, the fewest channels that it had to cross in their
// last period.
func (j *judge) laterCrossings(channels []scenario.Channel, passages []passage) (crossings int) {
	last := map[int]scenario.Span{} // by link
	for _, c := range channels {
		for _, link := range c.Links {
			last[link] = scenario.Span{From: c.Marks[2], To: c.Marks[3]}
		}
	}
	// A pair's way is found once, which keeps a large scenario quick.
	ways := map[[2]int][]int{}
	for row, r := range j.s.Traffic {
		if passages[row] < firstMinute || j.messages[row].answer != history.Accepted {
			continue
		}
		ends := [2]int{min(r.From, r.To), max(r.From, r.To)}
		if _, known := ways[ends]; !known {
			path, _ := j.paths().Shortest(r.From, r.To, r.At+onTimeWithin, func(l *scenario.Link) time.Duration {
				if j.s.IsThin(l) {
					return scenario.MaxHops
				}
				return 1
			})
			ways[ends] = slices.DeleteFunc(path, func(link int) bool { return !j.s.IsThin(&j.s.Links[link]) })
		}
		for _, link := range ways[ends] {
			if r.At >= last[link].From && r.At < last[link].To {
				crossings++
			}
		}
	}
	return crossings
}

package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// A node waits this long for a second friend's copy, after the first has said that it has one.
const secondCopyWithin = 2 * time.Second

// copyTime is long enough for a node to give a friend its whole log: its mail crosses their link once as mail and once
// as a copy, in either direction, at the worst that the link ever is while it is part of a path.
func (j *judge) copyTime(node int, e scenario.Edge) time.Duration {
	l := j.worstOf(e.Link)
	bytes := 2 * float64(j.lives[node].bytes+j.lives[e.Friend].bytes)
	return time.Duration(min(bytes/max(1, goodput(l)*(1-l.Loss)), scenario.MaxTime.Seconds()) * float64(time.Second))
}

// cramped reports whether a node's log may outgrow its share of a friend's room. A log grows to twice its live records
// before it is trimmed, the trim writes those a third time, and the last of a share is kept for urgent mail.
func (j *judge) cramped(node int, e scenario.Edge) bool {
	room := j.s.Nodes[e.Friend].CopyBytes
	return room > 0 && int64(j.lives[node].bytes) > room/int64(len(j.edges[e.Friend]))/4
}

// mayHaveOnlyMarked reports whether, at a time, some of a node's log may have been on no friend's disk for lack of
// room: some friend has been short of it, and none has been able to take everything since.
func (j *judge) mayHaveOnlyMarked(node int, at time.Duration) bool {
	shortUntil := dawn
	for _, e := range j.edges[node] {
		if j.cramped(node, e) {
			shortUntil = at
		}
		for _, full := range j.lives[e.Friend].full {
			if full.From <= at {
				shortUntil = max(shortUntil, min(full.To, at))
			}
		}
	}
	return shortUntil != dawn && !slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool {
		length := resumeWithin + j.copyTime(node, e)
		return j.couldCopy(node, e, length, shortUntil-length-1, at-1)
	})
}

// worstOf gives a link the highest loss and delay that it ever has.
func (j *judge) worstOf(link int) scenario.Link {
	l := j.s.Links[link]
	for _, f := range j.airs[link] {
		air := f.Air
		l.Loss, l.Delay = max(l.Loss, min(air.Loss, scenario.MaxPathLoss)), max(l.Delay, air.Delay)
		if air.Reorder > 0 {
			l.Delay = max(l.Delay, air.Delay+air.Hold)
		}
	}
	return l
}

func disturbancesOf(s *scenario.Scenario) map[int][]scenario.Fault {
	airs := map[int][]scenario.Fault{}
	for _, f := range s.Faults {
		if f.Action == scenario.Disturb || f.Action == scenario.Calm {
			airs[f.Target] = append(airs[f.Target], f)
		}
	}
	return airs
}

// couldCopy reports whether a node could write to a friend for a length of time without a break, between two times.
func (j *judge) couldCopy(node int, e scenario.Edge, length, from, until time.Duration) bool {
	if !j.s.Links[e.Link].Usable() || j.cramped(node, e) {
		return false
	}
	outages := j.timeline.Links[e.Link].Union(slices.Concat(j.lives[e.Friend].full, j.lives[node].failing, j.lives[node].unsigned))
	for from <= until-length {
		next := outages.Next(from)
		if next.From >= from+length {
			return true
		}
		from = next.To
	}
	return false
}

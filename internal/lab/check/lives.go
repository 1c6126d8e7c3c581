package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// keepers is the number of friends whose disks must go too, before mail may be gone.
const keepers = 2

// A life is what the faults did to one node.
type life struct {
	absent scenario.Outages // down, or started and not known to have caught up
	losses []scenario.Span  // each rollback, wipe or damage, at To, may have erased what was written since From
	off    scenario.Outages // killed
	full   scenario.Outages // its disk
	unread scenario.Outages // its client neglects the inbox
	steps  []scenario.Fault // of its clock
}

// traceLives uses the times at which faults were really applied where that is fairer to the node: a process that
// the lab started late could not have answered sooner, and one that it killed late went on writing.
func (j *judge) traceLives() {
	applied := make([]time.Duration, len(j.s.Faults))
	for i, f := range j.s.Faults {
		applied[i] = f.At
	}
	var lag summary
	for _, a := range j.h.Applied {
		if j.h.Faults != len(j.s.Faults) {
			break // faults were listed after the run, so the indices have moved
		}
		applied[a.Fault] = max(applied[a.Fault], a.At)
		lag.add(milliseconds(a.At - j.s.Faults[a.Fault].At))
	}
	j.r.FaultLagMaxMs = lag.max()

	accepts := make([][]time.Duration, len(j.s.Nodes))
	for _, o := range j.h.Offers {
		if v := j.s.Traffic[o.Row].From; o.Answer == history.Accepted && len(j.timeline.Nodes[v]) > 0 {
			accepts[v] = append(accepts[v], o.Answered)
		}
	}
	// A node that accepts mail has caught up. Without that sign, it has until delivery must have resumed.
	caughtUp := func(v int, since time.Duration) time.Duration {
		if i, _ := slices.BinarySearch(accepts[v], since); i < len(accepts[v]) {
			return min(accepts[v][i], since+resumeWithin)
		}
		return since + resumeWithin
	}
	j.lives = make([]life, len(j.s.Nodes))
	spells := func(begin, end scenario.Action) []scenario.Outages {
		return j.s.Spells(len(j.s.Nodes), func(f scenario.Fault) (bool, bool) { return f.Action == begin || f.Action == end, f.Action == begin })
	}
	off, full, unread := spells(scenario.Kill, scenario.Start), spells(scenario.FillDisk, scenario.FreeDisk), spells(scenario.Neglect, scenario.Attend)
	for v := range j.lives {
		j.lives[v] = life{off: off[v], full: full[v], unread: unread[v]}
		slices.Sort(accepts[v])
	}
	booting := make([]bool, len(j.s.Nodes))
	snapshot := make([]time.Duration, len(j.s.Nodes))
	for i, f := range j.s.Faults {
		if f.Action.OnLink() {
			continue
		}
		v, l := f.Target, &j.lives[f.Target]
		last := len(l.absent) - 1
		switch f.Action {
		case scenario.Kill, scenario.Pause:
			stillAbsent := last >= 0 && l.absent[last].To >= f.At
			if booting[v] = f.Action == scenario.Kill || booting[v] && stillAbsent; stillAbsent {
				l.absent[last].To = forever
			} else {
				l.absent = append(l.absent, scenario.Span{From: f.At, To: forever})
			}
		case scenario.Start, scenario.Resume:
			if last >= 0 && booting[v] {
				l.absent[last].To = caughtUp(v, applied[i])
			} else if last >= 0 {
				l.absent[last].To = applied[i]
			}
		case scenario.Snapshot:
			snapshot[v] = f.At
		case scenario.Rollback:
			l.losses = append(l.losses, scenario.Span{From: snapshot[v], To: applied[i]})
		case scenario.Wipe, scenario.Damage:
			l.losses = append(l.losses, scenario.Span{From: dawn, To: applied[i]})
		case scenario.StepClock:
			l.steps = append(l.steps, f)
		}
	}
	// A change of state is written down before it is shown, so a node with a full disk may show none.
	for v := range j.lives {
		l := &j.lives[v]
		for _, spell := range l.full {
			if spell.To != forever {
				spell.To = caughtUp(v, spell.To)
			}
			l.absent = l.absent.Union(scenario.Outages{spell})
		}
	}
}

// due is when the node has had failWithin to act, without a break, since a time.
func (l *life) due(since time.Duration) time.Duration {
	for since != forever {
		next := l.absent.Next(since)
		if next.From > since+failWithin {
			return since + failWithin
		}
		since = next.To
	}
	return forever
}

// lost finds the first time that the node's disk lost something that it wrote between two times, or forever.
func (l *life) lost(first, last time.Duration) time.Duration {
	for _, loss := range l.losses {
		if loss.From <= last && loss.To >= first {
			return loss.To
		}
	}
	return forever
}

// erasedAt reports whether the scenario erased every copy of what a node wrote between two times: its disk went,
// and so did those of its keepers, if it had friends in reach. A node that may have been alone is given
// resumeWithin to notice that a friend is back.
func (j *judge) erasedAt(node int, first, last time.Duration, maybeAlone bool) bool {
	down := j.timeline.Nodes[node].Next(first)
	if down.From <= first && down.To <= last { // it wrote nothing until it was back
		first = down.To
		down = j.timeline.Nodes[node].Next(first)
	}
	lost := j.lives[node].lost(first, last)
	if lost == forever {
		return false
	}
	if down.From > first {
		last = min(last, down.From-1)
	}
	notice := first
	if maybeAlone {
		notice -= resumeWithin
	}
	inReach, gone := 0, 0
	for _, e := range j.edges[node] {
		outages, copied := j.timeline.Links[e.Link].Union(j.lives[e.Friend].full), last
		switch {
		case !j.s.Links[e.Link].Usable():
			continue
		case outages.UpThrough(notice, last):
		case upFor(outages, resumeWithin, first, lost):
			copied = lost
		default:
			continue
		}
		if inReach++; j.lives[e.Friend].lost(first, copied) != forever {
			gone++
		}
	}
	return gone >= min(inReach, keepers)
}

// upFor reports whether there is an unbroken stretch of the given length between two times.
func upFor(outages scenario.Outages, length, from, until time.Duration) bool {
	for from <= until-length {
		next := outages.Next(from)
		if next.From > from+length {
			return true
		}
		from = next.To
	}
	return false
}

package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A life is what the faults did to one node.
type life struct {
	absent   scenario.Outages // down, unable to write, or started and not known to have caught up
	stopped  scenario.Outages // likewise, but it is enough that it is half open
	behind   scenario.Outages // from each loss until its 30 s begin
	unsigned scenario.Outages // likewise, but after an image until it must have had a sign
	losses   []loss
	giveUps  []giveUp
	erasures []history.Erasure // if the disks were read
	off      scenario.Outages  // killed
	failing  scenario.Outages  // its disk takes no write
	full     scenario.Outages  // its disk takes no new body, or no write
	unread   scenario.Outages  // its client neglects the inbox
	steps    []scenario.Fault  // of its clock
	accepts  []time.Duration   // when it answered an offer with 202 and was not half open, in order
	// firstLook is when its client starts to read. What it finds then may have come at any earlier time.
	firstLook time.Duration
	// Its client was sure to see outcomes, and its inbox, until these times. Each machine of a run stops by itself.
	outcomesUntil, inboxUntil time.Duration
	bytes                     int // on a link, of all the mail that it sends or is sent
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

	accepts, whole := make([][]time.Duration, len(j.s.Nodes)), make([][]time.Duration, len(j.s.Nodes))
	for _, o := range j.h.Offers {
		if v := j.s.Traffic[o.Row].From; o.Answer == history.Accepted && len(j.timeline.Nodes[v]) > 0 {
			accepts[v] = append(accepts[v], o.Answered)
			if !o.Partial {
				whole[v] = append(whole[v], o.Answered)
			}
		}
	}
	// A node that accepts mail has opened. Without that sign, it has until delivery must have resumed.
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
	off, unread := spells(scenario.Kill, scenario.Start), spells(scenario.Neglect, scenario.Attend)
	full, failing := spells(scenario.FillDisk, scenario.FreeDisk), spells(scenario.FailDisk, scenario.MendDisk)
	for v := range j.lives {
		j.lives[v] = life{off: off[v], failing: failing[v], full: full[v].Union(failing[v]), unread: unread[v], firstLook: dawn}
		j.lives[v].outcomesUntil, j.lives[v].inboxUntil = j.h.End, j.h.End
		if j.h.Clients.Of(v) == scenario.NoClient {
			j.lives[v].firstLook = min(j.s.FirstLook(), j.h.End)
		}
		slices.Sort(accepts[v])
		slices.Sort(whole[v])
		j.lives[v].accepts = whole[v]
	}
	for _, w := range j.h.Measures.Watches {
		for _, v := range w.Nodes {
			j.lives[v].outcomesUntil, j.lives[v].inboxUntil = min(w.Outcomes, j.h.End), min(w.Inboxes, j.h.End)
		}
	}
	if j.disksRead() {
		for _, e := range j.h.Measures.Disks.Erasures {
			j.lives[e.Node].erasures = append(j.lives[e.Node].erasures, e)
		}
	}
	for _, r := range j.s.Traffic {
		j.lives[r.From].bytes += wireBytes(r.Bytes)
		j.lives[r.To].bytes += wireBytes(r.Bytes)
	}
	booting := make([]bool, len(j.s.Nodes))
	snapshot, killed := make([]time.Duration, len(j.s.Nodes)), make([]time.Duration, len(j.s.Nodes))
	for i, f := range j.s.Faults {
		if f.Action.OnLink() {
			continue
		}
		v, l := f.Target, &j.lives[f.Target]
		last := len(l.absent) - 1
		switch f.Action {
		case scenario.Kill, scenario.Pause:
			stillAbsent := last >= 0 && l.absent[last].To >= f.At
			booting[v], killed[v] = f.Action == scenario.Kill || booting[v] && stillAbsent, f.At
			if stillAbsent {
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
		case scenario.Rollback, scenario.RollbackImage:
			l.losses = append(l.losses, loss{Span: scenario.Span{From: snapshot[v], To: applied[i]}, killed: killed[v], image: f.Action == scenario.RollbackImage})
		case scenario.Wipe, scenario.Damage:
			l.losses = append(l.losses, loss{Span: scenario.Span{From: dawn, To: applied[i]}, killed: killed[v], backup: f.Backup})
		case scenario.GiveUp:
			l.giveUps = append(l.giveUps, giveUp{link: f.Link, at: applied[i]})
		case scenario.StepClock:
			l.steps = append(l.steps, f)
		}
	}
	for v := range j.lives {
		j.traceLosses(v)
	}
	for v := range j.lives {
		l := &j.lives[v]
		// A change of state is written down before it is shown. A full disk has its reserve for that.
		for _, spell := range l.failing {
			if spell.To != forever {
				spell.To = caughtUp(v, spell.To)
			}
			l.absent = l.absent.Union(scenario.Outages{spell})
		}
		l.stopped = l.absent
		l.absent = l.absentAfter(dawn)
	}
}

// absentAfter is absent, for mail that depends on no loss before a time.
func (l *life) absentAfter(since time.Duration) scenario.Outages {
	absent := l.stopped
	for _, loss := range l.losses {
		until := loss.caughtUp
		i, _ := slices.BinarySearch(l.accepts, loss.To)
		if i < len(l.accepts) && !loss.image { // on an image, it may accept mail before it has had a sign
			until = min(until, l.accepts[i])
		}
		if loss.To >= since {
			absent = absent.Union(scenario.Outages{{From: loss.killed, To: until}})
		}
	}
	return absent
}

// senderOf is the life of a row's sender, as far as that row depends on it.
func (j *judge) senderOf(row int) *life {
	l, m := j.lives[j.s.Traffic[row].From], &j.messages[row]
	if m.partial == m.answered {
		l.absent = l.absentAfter(m.answered)
	}
	return &l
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

// unseen reports whether what the node's client saw at a time may have been waiting for it since long before.
func (l *life) unseen(at time.Duration) bool { return at <= l.firstLook+failWithin }

package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A demand is what one row asks of each cut that it must cross.
type demand struct {
	offered  bool          // its ends were joined at its time
	accepted bool          // or may have been
	stranded bool          // it was still waiting when its first 30 s of a path began
	joins    time.Duration // the queue of accepted mail: then, or at its time
	arrived  time.Duration
}

func (j *judge) findDemands() []demand {
	demands := make([]demand, len(j.messages))
	for row, r := range j.s.Traffic {
		m, d := &j.messages[row], &demands[row]
		d.offered = j.joined.throughout(r.From, r.To, r.At, r.At)
		d.accepted, d.joins, d.arrived = m.answer == history.Accepted || m.unsure, r.At, m.arrived
		if !d.accepted || m.arrived <= r.At+onTimeWithin {
			continue
		}
		gone := min(m.arrived, m.left, r.At+r.Deadline, m.cancel.To) // from the outbox
		since := earliest(r.At, j.h.End, j.path(r.From, r.To), clearOf(j.lives[r.From].behind, j.lives[r.To].behind))
		if d.stranded = r.At < since && since < gone; d.stranded {
			d.joins = since
		} else {
			d.accepted = d.offered
		}
	}
	return demands
}

// queues are the spells of the two perfect queues in front of one cut.
type queues struct {
	// The first takes all that is offered while its ends are joined. It holds 30 s of work at most, since senders refuse the rest.
	floods []flood
	// The second takes all that was accepted, with no cap: a sender that is cut off cannot know of the others.
	backlogs []backlog
}

// A flood is a time in which the first queue was never empty.
type flood struct {
	scenario.Span
	peak time.Duration
}

// A backlog is a time in which the second queue was never empty, and had at least a second of stranded mail.
type backlog struct {
	scenario.Span
	closed time.Duration // the last time in it that the cut opened again, or dawn
	moved  time.Duration // when the first of its stranded messages arrived
	gone   time.Duration // when the last of all its messages did
	round  time.Duration // what the cut needs for the largest message of each pair of ends
}

// A load is a change at a cut: a row that comes to it, or a change of its capacity.
type load struct {
	at              time.Duration
	bytes, capacity float64
	ends            [2]int
	*demand         // of a row that was accepted
}

// leastCapacity, in bytes a second, allows for rounding in a sum of links. A cut with less is closed.
const leastCapacity = 1

// play takes the rows that cross the edge of a set of nodes, outwards or inwards, through both queues.
func (o *overload) play(members []int, inside func(int) bool, out bool, rows []int) queues {
	var links []load
	shared := map[int][]int{} // links, by their medium
	for _, v := range members {
		for _, e := range o.edges[v] {
			l, sender := &o.s.Links[e.Link], v
			if !out {
				sender = e.Friend
			}
			switch {
			case inside(e.Friend):
			case o.s.MediumOf(l, sender) != nil:
				shared[l.Medium] = append(shared[l.Medium], e.Link)
			default:
				links = append(links, o.linkLoads(e.Link, goodput(*l))...)
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(shared)) {
		links = append(links, o.channelLoads(&o.s.Media[number-1], shared[number])...)
	}
	return o.playRows(links, rows, func(r *scenario.Row) (bytes float64, copied bool) {
		return float64(wireBytes(r.Bytes)), len(members) == 1 && r.From == members[0]
	})
}

// linkLoads gives a cut that capacity while a link is up.
func (o *overload) linkLoads(link int, rate float64) []load {
	loads := []load{{at: 0, capacity: rate}}
	for _, outage := range o.timeline.Links[link] {
		loads = append(loads, load{at: outage.From, capacity: -rate}, load{at: outage.To, capacity: rate})
	}
	return loads
}

// playRows takes the changes of a cut's capacity. cost says what a row asks of the cut, and whether its sender's copies cross too.
func (o *overload) playRows(links []load, rows []int, cost func(*scenario.Row) (bytes float64, copied bool)) queues {
	offered, accepted := slices.Grow(slices.Clone(links), len(rows)+1), slices.Grow(links, len(rows)+1)
	demands := o.demands()
	for _, row := range rows {
		r, d := &o.s.Traffic[row], &demands[row]
		bytes, copied := cost(r)
		l := load{at: r.At, bytes: bytes}
		if d.offered && copied && o.linksUp(r.From, r.At) > 1 {
			// Two friends get a copy, and only one of those can also be the letter.
			offered = append(offered, load{at: r.At, bytes: 2 * l.bytes})
		} else if d.offered {
			offered = append(offered, l)
		}
		if l.at, l.ends, l.demand = d.joins, [2]int{r.From, r.To}, d; d.accepted {
			accepted = append(accepted, l)
		}
	}
	return queues{playFloods(inOrder(offered)), playBacklogs(inOrder(accepted))}
}

func (o *overload) linksUp(node int, at time.Duration) (up int) {
	for _, e := range o.edges[node] {
		if o.timeline.Links[e.Link].UpAt(at) {
			up++
		}
	}
	return up
}

func inOrder(loads []load) []load {
	slices.SortFunc(loads, func(a, b load) int { return cmp.Compare(a.at, b.at) })
	return append(loads, load{at: forever})
}

func crossing(bytes, capacity float64) time.Duration {
	return time.Duration(min(bytes/capacity, scenario.MaxTime.Seconds()) * float64(time.Second))
}

func playFloods(loads []load) (floods []flood) {
	var capacity, waiting float64
	var current flood
	end := func(at time.Duration) {
		if current.To, waiting = at, 0; current.peak >= backlogForRefusal {
			floods = append(floods, current)
		}
	}
	for i := 0; loads[i].at != forever; {
		now, offered := loads[i].at, 0.0
		for ; loads[i].at == now; i++ {
			capacity, offered = capacity+loads[i].capacity, offered+loads[i].bytes
		}
		if capacity < leastCapacity {
			if waiting > 0 {
				end(now)
			}
			continue
		}
		if waiting == 0 {
			current = flood{Span: scenario.Span{From: now}}
		}
		waiting = min(waiting+offered, capacity*resumeWithin.Seconds())
		current.peak = max(current.peak, crossing(waiting, capacity))
		if empty := now + crossing(waiting, capacity); empty <= loads[i].at {
			end(empty)
		} else {
			waiting -= capacity * (loads[i].at - now).Seconds()
		}
	}
	return floods
}

func playBacklogs(loads []load) (backlogs []backlog) {
	var capacity, waiting, stranded, round float64
	var current backlog
	var counts, closed bool
	var largest map[[2]int]float64
	for i := 0; loads[i].at != forever; {
		now := loads[i].at
		if waiting == 0 {
			current, stranded, round, counts, closed = backlog{Span: scenario.Span{From: now}, closed: dawn, moved: forever}, 0, 0, false, false
			largest = map[[2]int]float64{}
		}
		for ; loads[i].at == now; i++ {
			l := &loads[i]
			if capacity, waiting = capacity+l.capacity, waiting+l.bytes; l.demand == nil {
				continue
			}
			if more := l.bytes - largest[l.ends]; more > 0 {
				round, largest[l.ends] = round+more, l.bytes
			}
			if current.gone = max(current.gone, l.arrived); l.stranded {
				stranded, current.moved = stranded+l.bytes, min(current.moved, l.arrived)
			}
		}
		if capacity < leastCapacity {
			stranded, closed = waiting, true
			continue
		}
		if closed {
			current.closed, closed = now, false
		}
		current.round = max(current.round, crossing(round, capacity))
		counts = counts || crossing(min(stranded, waiting), capacity) >= backlogForRefusal
		if current.To = now + crossing(waiting, capacity); current.To > loads[i].at {
			waiting -= capacity * (loads[i].at - now).Seconds()
		} else if waiting = 0; counts {
			backlogs = append(backlogs, current)
		}
	}
	if current.To = forever; waiting > 0 && closed { // the cut never opens again
		current.closed = forever
		backlogs = append(backlogs, current)
	}
	return backlogs
}

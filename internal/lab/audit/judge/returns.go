package judge

import (
	"net/http"
	"slices"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// A friend that was given up may return with the last copy of some mail. The node's disk is then old, so it catches up again.

// returns gives the time in which a node may do so, for each friend that it gave up. That begins when their link can be
// up again. It ends once the node has closed and opened, and at the latest when all its links have been up for 30 s.
func (j *judge) returns(node string) (times []span) {
	allLinked := func(from record.Time) bool {
		return len(j.inReach(node, from, from+resumeWithin)) == len(j.friends[node])
	}
	for _, friend := range j.friends[node] {
		call, gone := j.givenUp[[2]string{node, friend}]
		if !gone {
			continue
		}
		back := span{from: j.surelyDown[pair(node, friend)].nextUp(call.from)}
		back.to = min(never, j.first(back.from, never, allLinked)+resumeWithin)
		closed := j.firstUnavailable(node, back.from)
		for _, l := range j.Listings {
			if l.Node == node && l.Begun > closed {
				back.to = min(back.to, l.At)
			}
		}
		times = append(times, back)
	}
	return times
}

// firstUnavailable is when a node first answered 503 after a time, or never.
func (j *judge) firstUnavailable(node string, since record.Time) record.Time {
	first := never
	note := func(by string, status int, done record.Time) {
		if by == node && status == http.StatusServiceUnavailable && done >= since {
			first = min(first, done)
		}
	}
	for _, o := range j.Oddities {
		note(o.Node, o.Status, o.Done)
	}
	for _, l := range j.Letters {
		for _, c := range l.Calls {
			note(l.From, c.Status, c.Done)
		}
	}
	return first
}

// mayFetch reports whether a node may have been doing so during a call.
func (j *judge) mayFetch(node string, begun, done record.Time) bool {
	return slices.ContainsFunc(j.returns(node), func(back span) bool { return back.from <= done && begun <= back.to })
}

// broughtBack reports whether no disk in reach had a letter when its outcome fell due, and that came with such a catch-up.
func (j *judge) broughtBack(f *fate, due, came record.Time) bool {
	erased := j.erased(f.From, f.accepted.Begun, f.accepted.Done, f.accepted.Copies-1, f.accepted.Copies > 1)
	return erased <= due && came != never && j.mayFetch(f.From, came-failWithin, came)
}

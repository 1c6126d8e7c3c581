package judge

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// The figures in the design of mail.
const (
	keepers     = 2                // the friends that hold each change, if that many answer
	opensWithin = 10 * time.Second // after its start, a node with no sign of an old disk
)

// A loss erased, at its end, what a node had written since its start.
type loss struct {
	span
	image  bool        // it left no sign on the machine
	unseen bool        // and the friends that hold something newer may all have been dark, so the node may open on it
	start  record.Time // of the next boot
	owes   record.Time // when promise 8 lets the node's 30 s begin
	opens  record.Time // by when it had caught up, or should have
}

// followLosses works out when each loss was over. The faults decide that. A node that lists its inbox sooner, and so
// says that it has caught up, only brings it forward.
func (w *world) followLosses(n *record.Network) {
	var opened []record.Time
	for node, losses := range w.losses {
		for i := range losses {
			l := &losses[i]
			l.start = never
			if k, _ := slices.BinarySearch(w.starts[node], l.to); k < len(w.starts[node]) {
				l.start = w.starts[node][k]
			}
			dark := len(w.friends[node]) - len(w.inReach(node, l.start, l.start+opensWithin))
			dark += len(w.missing(node, *l, -never, never, l.start+opensWithin, false))
			l.unseen = l.image && dark >= min(keepers, len(w.inReach(node, l.from-resumeWithin, w.killed(node, *l)-1)))
			if n.Clients[node] == record.Cursor && slices.ContainsFunc(n.States, func(s record.State) bool {
				return s.Node == node && l.from+readWithin < s.At && s.At < l.to
			}) {
				l.unseen = false // its client brings a cursor that is ahead, from the moment of the start
			}
			l.owes = w.first(l.start, never, func(from record.Time) bool { return w.hearsEnough(node, l.to, from) })
			l.opens = min(never, l.owes+resumeWithin)
			for _, listing := range n.Listings {
				if listing.Node == node && listing.At > l.to && listing.At < l.opens && !l.unseen {
					l.owes, l.opens = min(l.owes, listing.At), listing.At
				}
			}
			opened = append(opened, l.owes)
		}
	}
	w.repairs = append(w.repairs, opened...)
	slices.Sort(w.repairs)
}

// killed is when the outage of a loss began.
func (w *world) killed(node string, l loss) record.Time {
	if i := slices.IndexFunc(w.nodes[node], func(s span) bool { return s.from <= l.to && l.to <= s.to }); i >= 0 {
		return w.nodes[node][i].from
	}
	return l.to
}

// waits reports whether a node owes nothing yet at a time, because it lost its disk.
func (w *world) waits(node string, at record.Time) bool {
	return slices.ContainsFunc(w.losses[node], func(l loss) bool { return l.to <= at && at < l.owes })
}

// lost finds the first loss of something that a node may have written between two times.
func (w *world) lost(node string, from, to record.Time) (loss, bool) {
	if i := slices.IndexFunc(w.losses[node], func(l loss) bool { return l.from <= to && from <= l.to }); i >= 0 {
		return w.losses[node][i], true
	}
	return loss{}, false
}

// missing gives, in order, when each friend's copy of what a node wrote between two times went, if that was by a
// third. A friend's loss does not count if the node had 30 s to refill it before its own. Copied says that some
// friend is known to have taken it at the time.
func (w *world) missing(node string, own loss, from, to, by record.Time, copied bool) (times []record.Time) {
	for _, friend := range w.friends[node] {
		away := slices.ContainsFunc(w.links[pair(node, friend)], func(s span) bool { return s.from+time.Second < from && to < s.to-time.Second })
		longAway := slices.ContainsFunc(w.surelyDown[pair(node, friend)], func(s span) bool { return s.from+resumeWithin < from && to < s.to })
		if away && len(w.inReach(node, from, to)) > 0 || longAway && copied {
			continue // the copies went to others
		}
		gone := never
		if call, ok := w.givenUp[[2]string{node, friend}]; ok && (call.to > own.to || call.to >= from && w.firstJoined(node, friend, call.to, own.to) == never) {
			gone = call.from
		}
		for _, l := range w.losses[friend] {
			if l.from <= to && from <= l.to && w.firstJoined(node, friend, l.to, own.to) == never {
				gone = min(gone, l.to)
			}
		}
		if gone <= by && gone != never {
			times = append(times, gone)
		}
	}
	slices.Sort(times)
	return times
}

// erased finds when the last copy went of what a node wrote between two times and that many friends held, or never.
// What it wrote alone is at a friend once a link has been up for 30 s.
func (w *world) erased(node string, from, to record.Time, copies int, copied bool) record.Time {
	for _, own := range w.losses[node] {
		if own.from > to || from > own.to {
			continue
		}
		if copies <= 0 && w.first(to, own.to, func(t record.Time) bool { return len(w.inReach(node, t, t+resumeWithin)) > 0 }) == never {
			return own.to
		}
		copies = max(copies, 1)
		if gone := w.missing(node, own, from, to, own.opens, copied); len(gone) >= copies {
			return max(own.to, gone[copies-1])
		}
	}
	return never
}

// confirmedErased reports whether a node could have confirmed something between two times, and every copy of that was
// erased by a third. As many friends must hold it as had been in reach for 30 s, but from least to most.
func (w *world) confirmedErased(node string, from, to, by record.Time, least, most int) bool {
	for _, l := range w.losses[node] {
		for t := max(from, l.from); t <= min(to, l.to); t += 100 * time.Millisecond {
			copies := max(least, min(most, len(w.inReach(node, t-resumeWithin, t))))
			if (least == 0 || len(w.inReach(node, t, t)) > 0) && w.erased(node, t, t, copies, false) <= min(by, never-1) {
				return true
			}
		}
	}
	return false
}

// forgot finds a loss, by a time, that a node cannot make good for sure: a friend lost its disk too, or was given up.
// It must be one that the node had not yet caught up from when a letter was first offered.
func (w *world) forgot(node string, offered, by record.Time) (loss, bool) {
	for _, l := range w.losses[node] {
		if offered < l.opens && l.to <= by && len(w.missing(node, l, -never, never, min(l.opens, by), false)) > 0 {
			return l, true
		}
	}
	return loss{}, false
}

// onImage reports whether a node may have been working on an old image, with no sign of that, between two times.
func (w *world) onImage(node string, from, to record.Time) bool {
	return slices.ContainsFunc(w.losses[node], func(l loss) bool { return l.unseen && l.to <= to && from <= l.opens })
}

// notAlone reports whether one end may have opened on an old image that it had not caught up from at a time, and that
// fault did not come alone: another disk was lost or being refilled meanwhile, at either end or at their friends.
// Both must have happened by a second time.
func (w *world) notAlone(a, b string, offered, by record.Time) bool {
	near := slices.Concat([]string{a, b}, w.friends[a], w.friends[b])
	return slices.ContainsFunc(slices.Concat(w.losses[a], w.losses[b]), func(image loss) bool {
		return image.unseen && image.to <= by && offered <= image.opens && slices.ContainsFunc(near, func(node string) bool {
			return slices.ContainsFunc(w.losses[node], func(l loss) bool { return l != image && l.to <= min(by, image.opens) && image.from <= l.opens })
		})
	})
}

// mayCatchUp reports whether a node may have been catching up during a call: it was not running, or had lost its disk,
// or had restarted and not yet had a friend in reach for 30 s.
func (w *world) mayCatchUp(node string, begun, done record.Time) bool {
	if !w.nodes[node].upThrough(begun, done) || slices.ContainsFunc(w.losses[node], func(l loss) bool { return l.to <= done && begun <= l.opens }) {
		return true
	}
	i, _ := slices.BinarySearch(w.starts[node], begun)
	return i > 0 && w.first(w.starts[node][i-1], begun+1, func(t record.Time) bool { return len(w.inReach(node, t, t+resumeWithin)) > 0 }) == never
}

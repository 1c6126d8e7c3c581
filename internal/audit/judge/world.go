package judge

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/audit/record"
)

// A node waits for its friends for at most this long after its start.
const bootWait = 20 * time.Second

// A world is what the faults did. An outage runs from the moment that its fault was asked for until its repair was
// confirmed, so whatever counts as up surely was.
type world struct {
	friends map[string][]string
	nodes   map[string]outages
	links   map[[2]string]outages // with those of their ends
	starts  map[string][]record.Time
	losses  map[string][]span // each erased, at its end, what the node had written since its start
	repairs []record.Time
	pieces  map[record.Time]map[string]string // what piecesFrom found for a repair
	hops    map[string]map[string]int

	surelyDown map[[2]string]outages // like links, but from each fault's confirmation until its repair was asked for
	stops      map[string][]stop
	delays     map[[2]string]time.Duration
}

// A stop runs from when a node was surely dead until it had started again.
type stop struct {
	span
	asked record.Time // for the kill
}

type span struct{ from, to record.Time }

type outages []span

func (o outages) upThrough(from, to record.Time) bool {
	return !slices.ContainsFunc(o, func(s span) bool { return s.from <= to && from < s.to })
}

// nextUp is the first moment from a time on that no outage covers.
func (o outages) nextUp(from record.Time) record.Time {
	if i := slices.IndexFunc(o, func(s span) bool { return s.from <= from && from < s.to }); i >= 0 {
		return o.nextUp(o[i].to)
	}
	return from
}

func pair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func newWorld(n *record.Network) *world {
	w := &world{
		friends: n.Friends(), nodes: map[string]outages{}, links: map[[2]string]outages{}, starts: map[string][]record.Time{},
		losses: map[string][]span{}, pieces: map[record.Time]map[string]string{}, hops: map[string]map[string]int{},
		surelyDown: map[[2]string]outages{}, stops: map[string][]stop{}, delays: map[[2]string]time.Duration{},
	}
	down, surely, snapshots := map[[2]string]outages{}, map[[2]string]outages{}, map[string]record.Time{}
	for _, f := range n.Faults {
		target := pair(f.A, f.B)
		switch f.Action {
		case "cut", "kill", "pause":
			down[target] = append(down[target], span{f.Begun, never})
			surely[target] = append(surely[target], span{f.Done, never})
		case "snapshot": // stops the process for a moment
			down[target], snapshots[f.A] = append(down[target], span{f.Begun, f.Done}), f.Begun
			w.repairs = append(w.repairs, f.Done)
		case "restore", "start", "resume":
			if spans := down[target]; len(spans) > 0 {
				spans[len(spans)-1].to, w.repairs = f.Done, append(w.repairs, f.Done)
			}
			if spans := surely[target]; len(spans) > 0 {
				last := &spans[len(spans)-1]
				if last.to = f.Begun; f.Action == "start" {
					w.stops[f.A] = append(w.stops[f.A], stop{span{last.from, f.Done}, down[target][len(down[target])-1].from})
				}
			}
			if f.Action == "start" {
				w.starts[f.A] = append(w.starts[f.A], f.Done)
			}
		case "wipe":
			w.losses[f.A] = append(w.losses[f.A], span{-never, f.Done})
		case "rollback":
			w.losses[f.A] = append(w.losses[f.A], span{snapshots[f.A], f.Done})
		}
	}
	slices.Sort(w.repairs)
	for _, l := range n.Links {
		w.nodes[l.A], w.nodes[l.B] = down[pair(l.A, "")], down[pair(l.B, "")]
		w.links[pair(l.A, l.B)] = slices.Concat(down[pair(l.A, l.B)], w.nodes[l.A], w.nodes[l.B])
		w.surelyDown[pair(l.A, l.B)] = slices.Concat(surely[pair(l.A, l.B)], surely[pair(l.A, "")], surely[pair(l.B, "")])
		w.delays[pair(l.A, l.B)] = time.Duration(l.DelayMs) * time.Millisecond
	}
	return w
}

// inReach lists the friends whose links were up for all of a time.
func (w *world) inReach(node string, from, to record.Time) (friends []string) {
	for _, friend := range w.friends[node] {
		if w.links[pair(node, friend)].upThrough(from, to) {
			friends = append(friends, friend)
		}
	}
	return friends
}

// walk gives the hops from a node to all that it reaches by links that were up for all of a time.
func (w *world) walk(node string, from, to record.Time) map[string]int {
	hops := map[string]int{node: 0}
	for queue := []string{node}; len(queue) > 0; queue = queue[1:] {
		for _, friend := range w.friends[queue[0]] {
			if _, seen := hops[friend]; !seen && w.links[pair(queue[0], friend)].upThrough(from, to) {
				hops[friend], queue = hops[queue[0]]+1, append(queue, friend)
			}
		}
	}
	return hops
}

// distance is the fewest hops between two nodes with every link up.
func (w *world) distance(a, b string) int {
	if w.hops[a] == nil {
		w.hops[a] = w.walk(a, -never, -never)
	}
	return w.hops[a][b]
}

// joined reports whether one path was up for all of a time. No network here has over 512 nodes or a very lossy link.
func (w *world) joined(a, b string, from, to record.Time) bool {
	_, reached := w.walk(a, from, to)[b]
	return reached && w.nodes[a].upThrough(from, to)
}

// firstJoined is the first moment from a time on at which a path is up, or never.
func (w *world) firstJoined(a, b string, from record.Time) record.Time {
	if w.joined(a, b, from, from) {
		return from
	}
	for _, repair := range w.repairs {
		if repair > from && w.joined(a, b, repair, repair) {
			return repair
		}
	}
	return never
}

// earliest is the soonest that something sent at a time can have come, if links cost only their delay and relays keep it.
func (w *world) earliest(a, b string, sent record.Time) record.Time {
	came := map[string]record.Time{b: never}
	came[a] = sent
	for queue := []string{a}; len(queue) > 0; queue = queue[1:] {
		for _, friend := range w.friends[queue[0]] {
			link := pair(queue[0], friend)
			t := min(never, w.surelyDown[link].nextUp(came[queue[0]])+w.delays[link])
			if best, seen := came[friend]; !seen || t < best {
				came[friend], queue = t, append(queue, friend)
			}
		}
	}
	return came[b]
}

// piecesFrom names, for each node, one of those to which a path stays up for 30 s after a repair.
func (w *world) piecesFrom(repair record.Time) map[string]string {
	if w.pieces[repair] == nil {
		pieces := map[string]string{}
		for node := range w.friends {
			if pieces[node] == "" && w.nodes[node].upThrough(repair, repair+resumeWithin) {
				for other := range w.walk(node, repair, repair+resumeWithin) {
					pieces[other] = node
				}
			}
		}
		w.pieces[repair] = pieces
	}
	return w.pieces[repair]
}

// steadyBefore finds when one path began to be up for 30 s that all lie from since until before end, or never.
func (w *world) steadyBefore(a, b string, since, end record.Time) record.Time {
	if since+resumeWithin >= end {
		return never
	}
	if w.joined(a, b, since, since+resumeWithin) {
		return since
	}
	for _, repair := range w.repairs {
		if repair > since && repair+resumeWithin < end {
			if pieces := w.piecesFrom(repair); pieces[a] != "" && pieces[a] == pieces[b] {
				return repair
			}
		}
	}
	return never
}

// lost finds when a node's disk first lost something that it may have written between two times, or never.
func (w *world) lost(node string, from, to record.Time) record.Time {
	for _, loss := range w.losses[node] {
		if loss.from <= to && from <= loss.to {
			return loss.to
		}
	}
	return never
}

// erased is like lost, but also needs that many friends, which may have been in reach, to lose it too, and before
// the node had 30 s to fetch it back from them. It gives the time of the last of those losses.
func (w *world) erased(node string, from, to record.Time, copies int) record.Time {
	own := w.lost(node, from, to)
	if own == never || copies <= 0 {
		return own
	}
	var losses []record.Time
	for _, friend := range w.friends[node] {
		away := slices.ContainsFunc(w.links[pair(node, friend)], func(s span) bool { return s.from+time.Second < from && to < s.to-time.Second })
		if lost := w.lost(friend, from, to); !away && lost != never && w.steadyBefore(node, friend, own, lost) == never {
			losses = append(losses, lost)
		}
	}
	if len(losses) < copies {
		return never
	}
	slices.Sort(losses)
	return max(own, losses[copies-1])
}

// inboxErased reports whether, at some moment between two times, a node could have taken something from a source,
// and every copy of that was then erased. It should have two at friends, if that many had been in reach for 30 s.
func (w *world) inboxErased(node, source string, from, to record.Time) bool {
	for _, loss := range w.losses[node] {
		for t := max(from, loss.from); t <= min(to, loss.to); t += 100 * time.Millisecond {
			copies := min(keepers, len(w.inReach(node, t-resumeWithin, t)))
			if (source == node || len(w.inReach(node, t, t)) > 0) && w.erased(node, t, t, copies) != never {
				return true
			}
		}
	}
	return false
}

// blind reports whether a node started between two times with a friend out of reach, or with one that had lost its disk.
func (w *world) blind(node string, from, to record.Time) bool {
	return slices.ContainsFunc(w.starts[node], func(start record.Time) bool {
		return from <= start && start <= to+time.Second && slices.ContainsFunc(w.friends[node], func(friend string) bool {
			return !w.links[pair(node, friend)].upThrough(start, min(to, start+bootWait)) || w.lost(friend, start-resumeWithin, start) <= start
		})
	})
}

// mayCatchUp reports whether a node may have been catching up during a call: it was not running, or has restarted and
// not yet had a friend in reach for 30 s.
func (w *world) mayCatchUp(node string, begun, done record.Time) bool {
	i, _ := slices.BinarySearch(w.starts[node], begun)
	return !w.nodes[node].upThrough(begun, done) || i > 0 && !slices.ContainsFunc(w.repairs, func(repair record.Time) bool {
		return w.starts[node][i-1] <= repair && repair+resumeWithin <= begun && len(w.inReach(node, repair, repair+resumeWithin)) > 0
	})
}

// forgot reports whether a node had, by a time, lost its disk and then started blind.
func (w *world) forgot(node string, by record.Time) bool {
	return w.blind(node, w.lost(node, -never, by), by)
}

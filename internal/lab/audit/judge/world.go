package judge

import (
	"cmp"
	"slices"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// A world is what the faults did. An outage runs from the moment that its fault was asked for until its repair was
// confirmed, so whatever counts as up surely was.
type world struct {
	friends    map[string][]string
	nodes      map[string]outages
	links      map[[2]string]outages // with those of their ends
	answering  map[[2]string]outages // like links, but without the moments that snapshots take
	surelyDown map[[2]string]outages // like links, but from each fault's confirmation until its repair was asked for
	starts     map[string][]record.Time
	losses     map[string][]loss
	givenUp    map[[2]string]span // the call by which a node gave a friend up, for the catch-up that it was in
	repairs    []record.Time      // at which something may have become due
	pieces     map[record.Time]map[string]string
	hops       map[string]map[string]int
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

// end ends the latest outage.
func (o outages) end(at record.Time) {
	if len(o) > 0 {
		o[len(o)-1].to = at
	}
}

func pair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func newWorld(n *record.Network) *world {
	w := &world{
		friends: n.Friends(), nodes: map[string]outages{}, links: map[[2]string]outages{}, surelyDown: map[[2]string]outages{},
		answering: map[[2]string]outages{},
		starts:    map[string][]record.Time{}, losses: map[string][]loss{}, givenUp: map[[2]string]span{},
		pieces: map[record.Time]map[string]string{}, hops: map[string]map[string]int{},
	}
	down, surely, snapshots := map[[2]string]outages{}, map[[2]string]outages{}, map[string]record.Time{}
	moments := map[string]outages{}
	for _, f := range n.Faults {
		target := pair(f.A, f.B)
		switch f.Action {
		case "cut", "kill", "pause":
			down[target] = append(down[target], span{f.Begun, never})
			surely[target] = append(surely[target], span{f.Done, never})
		case "snapshot": // stops the process for a moment
			moments[f.A], snapshots[f.A] = append(moments[f.A], span{f.Begun, f.Done}), f.Begun
			w.repairs = append(w.repairs, f.Done)
		case "restore", "start", "resume":
			down[target].end(f.Done)
			surely[target].end(f.Begun)
			w.repairs = append(w.repairs, f.Done)
			if f.Action == "start" {
				w.starts[f.A] = append(w.starts[f.A], f.Done)
			}
		case "wipe":
			w.losses[f.A] = append(w.losses[f.A], loss{span: span{-never, f.Done}})
		case "rollback", record.Image:
			w.losses[f.A] = append(w.losses[f.A], loss{span: span{snapshots[f.A], f.Done}, image: f.Action == record.Image})
		case "give-up":
			w.givenUp[[2]string{f.A, f.B}], w.repairs = span{f.Begun, f.Done}, append(w.repairs, f.Done)
		}
	}
	for _, l := range n.Links {
		for _, node := range []string{l.A, l.B} {
			w.nodes[node] = slices.Concat(down[pair(node, "")], moments[node])
			slices.SortFunc(w.nodes[node], func(a, b span) int { return cmp.Compare(a.from, b.from) })
		}
		w.links[pair(l.A, l.B)] = slices.Concat(down[pair(l.A, l.B)], w.nodes[l.A], w.nodes[l.B])
		w.answering[pair(l.A, l.B)] = slices.Concat(down[pair(l.A, l.B)], down[pair(l.A, "")], down[pair(l.B, "")])
		w.surelyDown[pair(l.A, l.B)] = slices.Concat(surely[pair(l.A, l.B)], surely[pair(l.A, "")], surely[pair(l.B, "")])
	}
	slices.Sort(w.repairs)
	w.followLosses(n)
	return w
}

// inReach lists the friends whose links were up for all of a time.
func (w *world) inReach(node string, from, to record.Time) (friends []string) {
	for _, friend := range w.friends[node] {
		if w.answering[pair(node, friend)].upThrough(from, to) {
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

// earliest is the soonest that something sent at a time can have come to each node, if links are instant and relays keep it.
func (w *world) earliest(from string, sent record.Time) map[string]record.Time {
	came := map[string]record.Time{from: sent}
	for queue := []string{from}; len(queue) > 0; queue = queue[1:] {
		for _, friend := range w.friends[queue[0]] {
			t := w.surelyDown[pair(queue[0], friend)].nextUp(came[queue[0]])
			if best, seen := came[friend]; !seen || t < best {
				came[friend], queue = t, append(queue, friend)
			}
		}
	}
	return came
}

// joined reports whether one path was up for the 30 s from a time. No network here has over 512 nodes or a very lossy link.
func (w *world) joined(a, b string, from record.Time) bool {
	if !w.nodes[a].upThrough(from, from+resumeWithin) {
		return false
	}
	if _, repair := slices.BinarySearch(w.repairs, from); !repair {
		_, reached := w.walk(a, from, from+resumeWithin)[b]
		return reached
	}
	if w.pieces[from] == nil {
		w.pieces[from] = map[string]string{}
	}
	pieces := w.pieces[from]
	if pieces[a] == "" {
		for other := range w.walk(a, from, from+resumeWithin) {
			pieces[other] = a
		}
	}
	return pieces[a] == pieces[b]
}

// hearsAll reports whether each friend of a node was in reach, by some path, for the 30 s from a time.
func (w *world) hearsAll(node string, from record.Time) bool { return w.hearsEnough(node, never, from) }

// hearsEnough is hearsAll, but for the friends that the node had given up since it lost its disk.
func (w *world) hearsEnough(node string, lost, from record.Time) bool {
	return w.nodes[node].upThrough(from, from+resumeWithin) && !slices.ContainsFunc(w.friends[node], func(friend string) bool {
		call, gone := w.givenUp[[2]string{node, friend}]
		return !(gone && lost < call.to && call.to <= from) && !w.joined(node, friend, from)
	})
}

// owed reports whether mail between two nodes must flow 30 s after a time: they are joined, and neither may wait for friends.
func (w *world) owed(a, b string, from record.Time) bool {
	return !w.waits(a, from) && !w.waits(b, from) && w.joined(a, b, from)
}

// first finds the first 30 s that all lie from since until before end, and at whose start something holds. It gives
// that start, or never.
func (w *world) first(since, end record.Time, holds func(from record.Time) bool) record.Time {
	i, _ := slices.BinarySearch(w.repairs, since+1)
	for from := since; from+resumeWithin < end; i++ {
		if holds(from) {
			return from
		}
		if i == len(w.repairs) {
			break
		}
		from = w.repairs[i]
	}
	return never
}

// firstJoined is first for a path, and firstOwed for mail.
func (w *world) firstJoined(a, b string, since, end record.Time) record.Time {
	return w.first(since, end, func(from record.Time) bool { return w.joined(a, b, from) })
}

func (w *world) firstOwed(a, b string, since, end record.Time) record.Time {
	return w.first(since, end, func(from record.Time) bool { return w.owed(a, b, from) })
}

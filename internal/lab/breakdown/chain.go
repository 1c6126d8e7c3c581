package breakdown

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// A Trip is one sending of a packet.
type Trip struct {
	Kind  relay.Kind
	To    int
	Bytes int    // of its payload
	Path  []Stop // from its sender on
	Lost  bool
	Spent Parts // all of its links' delay is under LeastDelay
}

// Landmark is the To of a packet for one that never reached it.
const Landmark = -1

// A Stop is when a packet came to a node.
type Stop struct {
	Node int
	At   time.Duration
}

func (t *Trip) first() Stop { return t.Path[0] }
func (t *Trip) last() Stop  { return t.Path[len(t.Path)-1] }

// A Sync is one write to a node's disk.
type Sync struct {
	Node         int
	Began, Ended time.Duration
}

// A Run is all that was traced of a scenario.
type Run struct {
	s             *scenario.Scenario
	paths         *scenario.Paths
	sent, arrived [][]*Trip              // by node, in order; the lost count where they were bound
	syncs         map[Stop]time.Duration // from the end to the beginning
}

// New indexes a run.
func New(s *scenario.Scenario, trips []Trip, syncs []Sync) *Run {
	r := &Run{s: s, paths: s.Paths(), sent: make([][]*Trip, len(s.Nodes)), arrived: make([][]*Trip, len(s.Nodes)), syncs: map[Stop]time.Duration{}}
	for i := range trips {
		t := &trips[i]
		if r.sent[t.first().Node] = append(r.sent[t.first().Node], t); t.To != Landmark && t.last().At > t.first().At {
			r.arrived[t.To] = append(r.arrived[t.To], t)
		}
	}
	for node := range s.Nodes {
		slices.SortStableFunc(r.sent[node], func(a, b *Trip) int { return cmp.Compare(a.first().At, b.first().At) })
		slices.SortStableFunc(r.arrived[node], func(a, b *Trip) int { return cmp.Compare(a.last().At, b.last().At) })
	}
	for _, s := range syncs {
		r.syncs[Stop{s.Node, s.Ended}] = s.Began
	}
	return r
}

// between returns the trips whose stop is in a span of time, with both of its ends.
func between(trips []*Trip, stop func(*Trip) Stop, from, until time.Duration) []*Trip {
	trips = trips[sort.Search(len(trips), func(i int) bool { return stop(trips[i]).At >= from }):]
	return trips[:sort.Search(len(trips), func(i int) bool { return stop(trips[i]).At > until })]
}

// A chain follows a message back from its reading to its offer. Packets are sealed, so it goes by the times: what a
// node does in the instant that a packet arrives or a sync ends was waiting for that.
type chain struct {
	*Run
	row   scenario.Row
	here  Stop
	leg   leg
	spent [legs]Parts
	trips []*Trip
}

func (r *Run) explain(w report.Wait) *chain {
	row := r.s.Traffic[w.Row]
	c := &chain{Run: r, row: row, here: Stop{row.To, row.At + w.Took}, leg: destinationsCopy}
	c.row.At += w.Parted
	for c.here.At > c.row.At {
		came := c.latest(c.arrived, (*Trip).last, c.here.At, c.mayHaveCaused)
		began, synced := c.syncs[c.here]
		switch {
		case came != nil && came.last() == c.here:
			c.cross(came)
		case synced:
			c.wait(Synced, began)
		case came == nil && !c.isEnd(c.here.Node): // it acted by itself, and the end has waited for that
			c.here.Node = c.trips[len(c.trips)-1].To
			c.idle(c.latest(c.arrived, (*Trip).last, c.here.At-1, c.mayHaveCaused))
		default:
			c.idle(came)
		}
	}
	return c
}

func (c *chain) latest(byNode [][]*Trip, stop func(*Trip) Stop, until time.Duration, wanted func(*Trip) bool) *Trip {
	for _, t := range slices.Backward(between(byNode[c.here.Node], stop, c.row.At, until)) {
		if wanted(t) {
			return t
		}
	}
	return nil
}

func (c *chain) isEnd(node int) bool { return node == c.row.From || node == c.row.To }

// mayHaveCaused takes a packet of a third node only if something followed at once, or the sender may have asked for it.
func (c *chain) mayHaveCaused(t *Trip) bool {
	switch {
	case t.Lost || t.first().At < c.row.At:
		return false
	case !c.isEnd(t.To):
		return c.isEnd(t.first().Node) && t.Kind == c.trips[len(c.trips)-1].Kind
	case t.Kind == relay.Directory:
		return c.leg != destinationsCopy && (t.last() == c.here || t.To != c.row.To)
	case t.Kind == relay.Keeping:
		return t.last() == c.here && (t.To == c.row.From || len(c.trips) == 0)
	}
	return c.isEnd(t.first().Node) && c.isEnd(t.To)
}

func (c *chain) wait(cause Cause, since time.Duration) {
	since = max(since, c.row.At)
	c.spent[c.leg][cause] += c.here.At - since
	c.here.At = since
}

// idle goes back over a wait that a timer ended: to an earlier try, the packet that came last, or the offer.
func (c *chain) idle(came *Trip) {
	var tried *Trip
	if len(c.trips) > 0 {
		next := c.trips[len(c.trips)-1]
		tried = c.latest(c.sent, (*Trip).first, c.here.At-1, func(t *Trip) bool {
			if next.Kind == relay.Directory {
				return t.Kind == next.Kind && c.here.Node == c.row.From
			}
			return t.To == next.To && t.Kind != relay.Directory && (t.Kind == relay.Keeping) == (next.Kind == relay.Keeping)
		})
	}
	switch {
	case tried != nil && (came == nil || tried.first().At >= came.last().At || came.Kind == relay.Directory):
		c.wait(Repeated, tried.first().At)
	case came != nil:
		c.wait(Held, came.last().At)
	default:
		c.wait(Held, c.row.At)
	}
}

func (c *chain) cross(t *Trip) {
	from := t.first()
	switch {
	case t.Kind == relay.Directory:
		c.leg = lookUp
	case t.Kind == relay.Keeping && c.leg == destinationsCopy:
	case t.Kind == relay.Keeping:
		c.leg = sendersCopy
	case c.leg == destinationsCopy || t.Kind == relay.Body:
		c.leg = body
	case from.Node == c.row.To:
		c.leg = answer
	default:
		c.leg = question
	}
	spent := t.Spent
	if least, joined := c.paths.LeastDelay(from.Node, t.To, from.At); joined && least < spent[LeastDelay] {
		spent[LeastDelay], spent[LongerPath] = least, spent[LeastDelay]-least
	}
	c.spent[c.leg].add(spent)
	c.here, c.trips = from, append(c.trips, t)
}

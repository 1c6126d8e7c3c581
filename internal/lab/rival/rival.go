// Package rival plays a scenario on idealised routers, as yardsticks for Voltmesh. Nothing here is in the node.
//
// A rival pays for the links as Voltmesh does: the same radio model, the same bytes for each piece, receipt and
// acknowledgement, and resends hop by hop. All else is free. It knows the state of every link at once, and has no
// look-ups, control traffic, keepers or disks. A node that is killed forgets nothing, a packet that is cut off starts again
// from its sender at once, a lost acknowledgement costs nothing, and queues have no limit, so no offer is refused.
//
// The state that is counted is an ID and a next hop for each destination, or for the electric rival its own and its friends'
// full vectors at 4 bytes a value. The map that routes come from is not counted. At 40,000 nodes its table of delays takes 3.2
// GB.
package rival

import (
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// A Kind is a way to choose paths.
type Kind string

// The kinds.
const (
	LeastDelay Kind = "least-delay" // the path with the least sum of link delays
	Priced     Kind = "priced"      // the same, with Voltmesh's prices added to the delays
	Electric   Kind = "electric"    // split by the current from source to destination, with no leak
)

// Every rival keeps a figure for each pair of nodes, which limits the size of a scenario.
const (
	maxDelayNodes    = 50_000 // 5 GB
	maxElectricNodes = 4_000  // a solve takes the cube of this in steps
)

// A router chooses paths over the arcs that are up.
type router interface {
	// path returns the arcs from one node to another, which are different and joined.
	path(from, to int) []int32
	// changed follows each link's going up or down.
	changed(link int)
	// stateBytes is the least that a node would store to route in this way.
	stateBytes(node int) int
}

// A run is one scenario in virtual time, on one thread.
type run struct {
	*graph
	kind    Kind
	router  router
	now     time.Duration
	events  agenda[event]
	ports   []port // one for each arc
	waiting []*packet
	history history.History
	post
}

// Run plays a scenario. The same seed gives the same history.
func Run(s *scenario.Scenario, kind Kind, seed uint64) (*history.History, error) {
	r := &run{graph: newGraph(s), kind: kind}
	switch n := len(s.Nodes); {
	case kind != LeastDelay && kind != Priced && kind != Electric:
		return nil, fmt.Errorf("there is no rival %.40q; choose %s, %s or %s", kind, LeastDelay, Priced, Electric)
	case kind == Electric && n > maxElectricNodes:
		return nil, fmt.Errorf("full vectors fit at most %d nodes, and the scenario has %d", maxElectricNodes, n)
	case n > maxDelayNodes:
		return nil, fmt.Errorf("full tables fit at most %d nodes, and the scenario has %d", maxDelayNodes, n)
	case kind == Electric:
		r.router = newCircuit(r.graph, seed)
	default:
		r.router = newAtlas(r.graph)
	}
	r.history = history.History{Mode: history.ModeSim, Scenario: s.Fingerprint(), Faults: len(s.Faults)}
	r.makePorts(seed)
	r.post = newPost(s)
	r.play()
	r.measure()
	return &r.history, nil
}

// tick is the time between two steps of the prices, and between two looks at the deadlines.
const tick = relay.PriceStep

func (r *run) play() {
	faults, row, nextTick, lastRow := r.s.Faults, 0, tick, r.s.LastRow()
	for len(faults) > 0 || row < len(r.s.Traffic) || r.open > 0 && r.now < lastRow+scenario.Overtime {
		faultAt, rowAt, eventAt := scenario.Forever, scenario.Forever, scenario.Forever
		if len(faults) > 0 {
			faultAt = faults[0].At
		}
		if row < len(r.s.Traffic) {
			rowAt = r.s.Traffic[row].At
		}
		if len(r.events) > 0 {
			eventAt = r.events[0].key
		}
		switch r.now = min(faultAt, rowAt, eventAt, nextTick); r.now {
		case faultAt:
			faults = r.applyFaults(faults)
		case rowAt:
			r.offer(row)
			row++
		case eventAt:
			r.happen(r.events.pop().item)
		default:
			if r.expire(); r.kind == Priced {
				r.reprice()
			}
			nextTick += tick
		}
	}
	r.history.End = r.now
}

// applyFaults applies all that are due as one change, and returns the rest.
func (r *run) applyFaults(faults []scenario.Fault) []scenario.Fault {
	var links []int
	for ; len(faults) > 0 && faults[0].At == r.now; faults = faults[1:] {
		if f := faults[0]; f.Action.OnLink() {
			links = append(links, f.Target)
		} else {
			for _, a := range r.arcsOf(f.Target) {
				links = append(links, int(a.link))
			}
		}
	}
	for _, link := range links {
		if r.update(link, r.now) {
			r.router.changed(link)
		}
	}
	for _, link := range links {
		for _, a := range r.arcsOver(link) {
			if r.ports[a].out.Cut = !r.arcs[a].up; !r.arcs[a].up {
				r.reroute(a)
			}
		}
	}
	waiting := r.waiting
	r.waiting = nil
	for _, p := range waiting {
		r.route(p)
	}
	return faults
}

func (r *run) measure() {
	m := &r.history.Measures
	for link := range r.s.Links {
		for side, a := range r.arcsOver(link) {
			c := r.ports[a].out.Counters
			m.Flows = append(m.Flows, history.Flow{Link: link, Back: side == 1, Other: c.ControlBytes + c.OtherBytes, Drops: c.Overflow})
		}
	}
	for v := range r.s.Nodes {
		m.Nodes = append(m.Nodes, history.Node{Node: v, Final: true, RoutingBytes: r.router.stateBytes(v)})
	}
	paths := r.s.Paths()
	for _, t := range r.traced {
		row := r.s.Traffic[t.row]
		// As in the simulator, a path that beats the least delay used a link that came up while it was under way.
		if least, ok := paths.LeastDelay(row.From, row.To, t.left); ok && t.delay >= least {
			m.Stretch = append(m.Stretch, history.Stretch{Path: t.delay, Least: least})
		}
	}
}

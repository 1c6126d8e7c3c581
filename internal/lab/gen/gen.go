// Package gen makes scenarios: a coast of towns or any given graph, with uneven traffic and weather.
//
// A coast's towns have about 500 nodes each, of very uneven size, and a clinic and a shelter for each hundred. A node has 6 to
// 12 friends, fewer in the tiniest towns. Neighbouring towns share radios and fibres, and uplinks join distant ones. One small
// town in seven hangs on two bridges. A given graph is divided into towns around random centres.
//
// Senders have uneven zeal, and write 65% to contacts, 20% to the town's services, 10% to famous services and 5% to anyone. The
// median body has about 220 bytes, and one in 500 has 2 to 16 KB. The deadline is two minutes, or an hour for every tenth row.
package gen

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// The sizes that a coast can have.
const (
	MinNodes = 16
	MaxNodes = scenario.MaxNodes
)

// Options describe a scenario. The same options always give the same one. The graph depends on neither the load nor
// the weather, and the traffic doesn't depend on the weather.
type Options struct {
	Nodes     int     // the size of a coast
	NoUplinks bool    // makes the coast a bare chain of towns
	Weather   string  // calm, churn, storm or hurricane
	Load      float64 // a multiple of 5 messages a minute for each node
	Seconds   int
	Seed      uint64
	Radios    Radios // only for a coast
}

const maxSeconds = 24 * 60 * 60

// The streams of random numbers.
const (
	graphStream = iota + 1
	trafficStream
	weatherStream
	radiosStream
)

func (o Options) span() time.Duration { return time.Duration(o.Seconds) * time.Second }

func (o Options) perSecond(nodes int) float64 { return o.Load * float64(nodes) * 5 / 60 }

func (o Options) weather() func(*sky) {
	return weathers[strings.ToLower(strings.TrimSpace(o.Weather))]
}

func (o Options) validate(nodes int) error {
	const mostRows = scenario.MaxRows * 0.99 // the count is random
	switch {
	case o.weather() == nil:
		return fmt.Errorf("the weather %.40q is not one of calm, churn, storm, hurricane", o.Weather)
	case o.Seconds < 1 || o.Seconds > maxSeconds:
		return fmt.Errorf("a scenario lasts from 1 to %d seconds, not %d", maxSeconds, o.Seconds)
	case !(o.Load >= 0):
		return fmt.Errorf("the load must be 0 or more, not %v", o.Load)
	case o.perSecond(nodes)*float64(o.Seconds) > mostRows:
		return fmt.Errorf("this load and length would make more than %.0f messages", mostRows)
	}
	return nil
}

// A land is a graph with what traffic and weather need to know of it.
type land struct {
	*scenario.Scenario
	people   [][]int  // of each town
	services [][]int  // of each town; never empty
	outlying []bool   // the towns that a storm may cut off; at least one is, and at least one is not
	remotes  []remote // their towns come after all others
}

// Coast makes a coast of towns, with traffic and weather.
func Coast(o Options) (*scenario.Scenario, error) {
	if o.Nodes < MinNodes || o.Nodes > MaxNodes {
		return nil, fmt.Errorf("a coast has from %d to %d nodes, not %d", MinNodes, MaxNodes, o.Nodes)
	}
	if err := cmp.Or(o.validate(o.Nodes), o.Radios.validate(o.Nodes)); err != nil {
		return nil, err
	}
	return newCoast(o, draw.New(o.Seed, graphStream)).animate(o), nil
}

// OnGraph returns the graph (see [scenario.ReadLinks]) divided into towns, with new traffic and weather.
// It ignores Nodes, NoUplinks and Radios.
func OnGraph(graph *scenario.Scenario, o Options) (*scenario.Scenario, error) {
	if len(graph.Links) == 0 {
		return nil, errors.New("the graph has no links")
	}
	if err := o.validate(len(graph.Nodes)); err != nil {
		return nil, err
	}
	return divide(graph, draw.New(o.Seed, graphStream)).animate(o), nil
}

func (l *land) animate(o Options) *scenario.Scenario {
	l.Traffic = l.traffic(o.perSecond(len(l.Nodes)), o.span(), draw.New(o.Seed, trafficStream))
	l.Faults = l.faults(o.weather(), o.span(), draw.New(o.Seed, weatherStream))
	l.isolate(o, draw.New(o.Seed, radiosStream))
	return l.Scenario
}

// townCount gives about 500 nodes to a town, but has four towns even on a small coast, and two on the smallest.
func townCount(nodes int) int { return max(nodes/500, min(4, nodes/8), 2) }

func townName(town int) string { return fmt.Sprintf("town-%d", town) }

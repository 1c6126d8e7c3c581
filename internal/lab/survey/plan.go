// Package survey draws whole networks from seeds, with their traffic, weather and floods. It plays each in the simulator
// and on the priced rival, and judges both.
//
// A run is calm for 20 s, which gives each link its usual level. Weather and floods last until 80 s, and letters until 120 s. A
// seed fails on any violation, on a client's error, an oversize packet or a panic, and on these:
//   - unsettled: the cold start took over 90 s.
//   - undrained: a message was still open after none had settled for 330 s.
//   - loud: 30 s after the last message, a link still carried more than its usual level and the median link's.
//   - hop_limit_drops: a packet circled until the hop limit.
//
// In the table, p99 and the share within 2 s are of the ordinary letters, and a refusal counts as never, even at a flooded cut.
// Routing is what adverts and the directory took of the bridges' bytes. Tail is all links' bytes from 100 to 120 s over those
// of the calm: much above 1, a backlog or a jam has outlived the weather. Drain runs from the last offer until no message is
// open.
package survey

import (
	"fmt"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Every seed has the same timetable. Ordinary letters go on for longer after the weather than the 30 s that the promises allow.
const (
	weatherFrom  = 20 * time.Second
	weatherUntil = 80 * time.Second
	lastOffer    = 120 * time.Second
)

// Each part of a seed has its own stream, so that a seed keeps its character at another size.
const (
	planStream = iota + 1
	graphStream
	trafficStream
	weatherStream
	floodStream
	restartStream
	mediaStream
	hamletStream
)

// The sizes that a plan may be given.
const (
	MinNodes = 40
	MaxNodes = 40_000
)

// A Plan is what a seed has decided, before any node or link is drawn.
type Plan struct {
	Seed  uint64
	Nodes int

	Layout    string // how the towns hang together: a key of layouts
	Towns     int
	Geography bool          // a node's friends are its neighbours, and not anyone in its town
	Friends   int           // the fewest that a node looks for
	RadioRate int           // of a town's usual link, in kbit/s
	Loss      float64       // the most that a link has
	Longest   time.Duration // the most delay that a link has
	Odd       float64       // the share of a town's links that are thin, and the share that are long
	Leaves    float64       // the share of nodes that hang on one or two thin links

	Load  float64 // a multiple of 5 messages a minute for each node
	Local float64 // the share of contacts in the sender's town
	Use   float64 // how full a cut's narrowest link is, alone and at its busiest

	Weathers []string
	Flood    string // a key of floods, or empty
	Media    bool   // some nodes share channels or have slow uplinks; no seed decides that
	Hamlets  bool   // some are added, which lose their fibres and keep slow radios; nor does a seed decide that
}

// NewPlan draws a seed's plan. With nodes at 0, the seed draws the size too.
func NewPlan(seed uint64, nodes int) Plan {
	d := draw.New(seed, planStream)
	p := Plan{
		Seed: seed, Nodes: int(d.Scaled(300, 3001)),
		Layout: draw.OneOf(d, "chain", "tree", "tree", "star", "ring", "web", "scattered"), Towns: int(d.Scaled(3, 25)),
		Geography: d.Chance(0.6), Friends: draw.OneOf(d, 3, 4, 6, 8), RadioRate: draw.OneOf(d, 250, 250, 1000, 10_000),
		Loss: draw.OneOf(d, 0.01, 0.04, 0.1), Longest: draw.OneOf[time.Duration](d, 20, 80, 300) * time.Millisecond,
		Odd: draw.OneOf(d, 0, 0.02, 0.1), Leaves: draw.OneOf(d, 0, 0.01, 0.05),
		Load: d.Scaled(0.3, 2), Local: d.Between(0.2, 0.9), Use: draw.OneOf(d, 0.1, 0.4, fullestCut, fullestCut),
	}
	for _, w := range weathers {
		own := d
		if w.name == restarts {
			own = draw.New(seed, restartStream)
		}
		if own.Chance(0.3) {
			p.Weathers = append(p.Weathers, w.name)
		}
	}
	if d.Chance(0.4) {
		p.Flood = draw.OneOf(d, "exodus", "influx", "crowd", "stream")
	}
	if nodes > 0 {
		p.Nodes = nodes
	}
	p.Towns = min(p.Towns, p.Nodes/smallestTown)
	p.Geography = p.Geography && p.Layout != "scattered"
	return p
}

// Draw makes the scenario. The same plan always gives the same one, and its weather and flood change nothing else in it.
func (p Plan) Draw() *scenario.Scenario {
	l := newLand(p)
	l.Traffic = l.traffic(draw.New(p.Seed, trafficStream))
	l.fit()
	l.Faults = l.faults(draw.New(p.Seed, weatherStream))
	l.addFlood(draw.New(p.Seed, floodStream))
	if p.Media {
		l.addMedia(draw.New(p.Seed, mediaStream))
	}
	if p.Hamlets {
		l.addHamlets(draw.New(p.Seed, hamletStream))
	}
	return l.Scenario
}

// Name says in a few words what kind of seed this is.
func (p Plan) Name() string {
	name := fmt.Sprintf("%s of %d", p.Layout, p.Towns)
	if len(p.Weathers) > 0 {
		name += "; " + strings.Join(p.Weathers, ", ")
	}
	if p.Flood != "" {
		name += "; flood: " + p.Flood
	}
	if p.Media {
		name += "; shared media"
	}
	if p.Hamlets {
		name += "; hamlets"
	}
	return name
}

func (p Plan) String() string {
	return fmt.Sprintf("seed %d: %d nodes, %s\n"+
		"  geography %t, %d friends or more, radios of %d kbit/s, loss up to %.0f%%, delay up to %s, %.0f%% odd links, %.0f%% leaves\n"+
		"  load %.2f, %.0f%% of contacts in town, cuts %.0f%% full",
		p.Seed, p.Nodes, p.Name(), p.Geography, p.Friends, p.RadioRate, 100*p.Loss, p.Longest, 100*p.Odd, 100*p.Leaves, p.Load, 100*p.Local, 100*p.Use)
}

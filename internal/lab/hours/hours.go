// Package hours measures how much mail arrives within a day where homes have power for only some hours of it.
//
// Each home of a dark town is on for one spell a day, which begins at random. All other nodes stay on. Letters go between
// such homes in different towns, each at a random moment of its sender's spell.
package hours

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// A day has this many ticks, so each is a quarter of an hour.
const day = 96

// Options describe the outage.
type Options struct {
	Dark    float64 // the share of the towns
	Hours   int     // of a spell
	Letters int
	Named   int // each home names so many couriers: the nearest nodes that stay on
	Seed    uint64
}

// An Outage is a network with its spells and letters.
type Outage struct {
	Options
	s       *scenario.Scenario
	edges   [][]scenario.Edge
	start   []int // of each node's spell, or -1 if it stays on
	letters []letter
}

type letter struct{ from, to, at int }

// New draws an outage on a scenario's graph. Its homes are the nodes whose names begin with "home".
func New(s *scenario.Scenario, options Options) (*Outage, error) {
	o, dice := &Outage{Options: options, s: s, edges: s.Edges()}, rand.New(rand.NewPCG(options.Seed, 0))
	var homes []int
	for v, node := range s.Nodes {
		if o.start = append(o.start, -1); strings.HasPrefix(node.Name, "home") && float64(node.Town) < o.Dark*float64(len(s.Towns)) {
			o.start[v], homes = dice.IntN(day), append(homes, v)
		}
	}
	if o.Hours < 1 || o.Hours > 23 || o.Letters < 1 || !slices.ContainsFunc(homes, func(v int) bool { return s.Nodes[v].Town != s.Nodes[homes[0]].Town }) {
		return nil, errors.New("it takes a spell of 1 to 23 hours, a letter, and homes in two dark towns")
	}
	for len(o.letters) < o.Letters {
		if from, to := homes[dice.IntN(len(homes))], homes[dice.IntN(len(homes))]; s.Nodes[from].Town != s.Nodes[to].Town {
			o.letters = append(o.letters, letter{from, to, (o.start[from] + dice.IntN(o.spell())) % day})
		}
	}
	return o, nil
}

func (o *Outage) spell() int { return o.Hours * day / 24 }

func (o *Outage) on(node, tick int) bool {
	return o.start[node] < 0 || (tick+day-o.start[node])%day < o.spell()
}

// named returns the couriers that a home names, if it has a spell.
func (o *Outage) named(home int) (couriers []int) {
	seen := map[int]bool{home: true}
	for queue := []int{home}; o.start[home] >= 0 && len(queue) > 0 && len(couriers) < o.Named; queue = queue[1:] {
		if o.start[queue[0]] < 0 {
			couriers = append(couriers, queue[0])
		}
		for _, e := range o.edges[queue[0]] {
			if !seen[e.Friend] {
				seen[e.Friend], queue = true, append(queue, e.Friend)
			}
		}
	}
	return couriers
}

// Shares are those of the letters that arrive within a day.
type Shares struct {
	Plain, Friends, Named float64 // with no couriers, with friends alone, and with named ones too
}

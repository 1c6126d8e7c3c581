package page

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/spatial/r2"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A load is how the links are drawn whose busier direction used at least some share of its rate.
type load struct {
	least         float64
	Label, Colour string
	Width         float64
}

// The colours grow darker with the load, so they keep their order for readers who confuse hues.
var loads = []load{
	{0, "under 1%", "#b9d3e3", 0.7}, {0.01, "1–3%", "#62b0cf", 1.1}, {0.03, "3–10%", "#1f78b4", 1.8},
	{0.1, "10–30%", "#43318f", 2.8}, {0.3, "over 30%", "#1a0630", 4.2},
}

// A coast is what happened to each link and node over a whole run.
type coast struct {
	*scenario.Scenario
	at        []r2.Vec
	placed    bool // by the scenario
	use       []float64
	byUse     []int  // links, the busiest first
	cut, down []bool // at some time
}

func newCoast(s *scenario.Scenario, h *history.History) *coast {
	c := &coast{Scenario: s, cut: make([]bool, len(s.Links)), down: make([]bool, len(s.Nodes))}
	c.at, c.placed = places(s)
	for link, use := range h.Measures.Use(s, h.End) {
		c.use, c.byUse = append(c.use, max(use[0], use[1])), append(c.byUse, link)
	}
	slices.SortStableFunc(c.byUse, func(a, b int) int { return cmp.Compare(c.use[b], c.use[a]) })
	for _, f := range s.Faults {
		switch f.Action {
		case scenario.Cut:
			c.cut[f.Target] = true
		case scenario.Kill, scenario.Pause:
			c.down[f.Target] = true
		}
	}
	return c
}

// load is a link's index in loads.
func (c *coast) load(link int) (i int) {
	for i+1 < len(loads) && c.use[link] >= loads[i+1].least {
		i++
	}
	return i
}

// maps draws the whole network, and a close-up if it is too large to show single links.
func (c *coast) maps() []drawing {
	const closeUpNodes = 400
	all := make([]int, len(c.Nodes))
	for v := range all {
		all[v] = v
	}
	whole := c.draw("The coast", all)
	if !c.placed {
		whole.Title = "The network, laid out by hops"
	}
	if !whole.Crowded || len(c.Links) == 0 {
		return []drawing{whole}
	}
	centre := c.Links[c.byUse[0]].A
	distance := func(v int) float64 { return r2.Norm2(r2.Sub(c.at[v], c.at[centre])) }
	slices.SortFunc(all, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	return []drawing{whole, c.draw("Around "+c.Nodes[centre].Name+", at one end of the busiest link", all[:closeUpNodes])}
}

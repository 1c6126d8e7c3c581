package plot

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A Named is a run's report or history, with what the legend calls it.
type Named[T any] struct {
	Name string
	Run  *T
}

const halfWindowS = 5

// Latency shows the p99 and the median of each ten seconds.
func Latency(reports []Named[report.Report]) Chart {
	c := Chart{Title: "Latency through the run", X: Axis{Label: "Time of sending (s)"}, Y: Axis{Label: "Delay (ms)", Log: true, Never: report.Never}}
	for i, r := range reports {
		p99, p50 := Line{Name: r.Name + ", p99", Group: i}, Line{Name: r.Name + ", median", Group: i, Dashed: true}
		for _, w := range r.Run.Windows {
			p99.Points = append(p99.Points, Point{w.FromS + halfWindowS, w.P99Ms})
			p50.Points = append(p50.Points, Point{w.FromS + halfWindowS, w.P50Ms})
		}
		c.Lines = append(c.Lines, p99, p50)
	}
	return c
}

// Links shows the use of each direction of each link, the busiest first. Use is over the scenario's own length,
// so a link that needed overtime to clear its queue is above 100%.
func Links(s *scenario.Scenario, histories []Named[history.History]) (Chart, error) {
	c := Chart{Title: "Load on the links", X: Axis{Label: "Link directions, the busiest first", Log: true}, Y: Axis{Label: "Use (% of rate)"}}
	for i, h := range histories {
		if h.Run.Scenario != s.Fingerprint() {
			return c, fmt.Errorf("the history for %q is of another scenario", h.Name)
		}
		for _, f := range h.Run.Measures.Flows {
			if f.Link < 0 || f.Link >= len(s.Links) {
				return c, fmt.Errorf("the history for %q names link %d, but there are only %d", h.Name, f.Link, len(s.Links))
			}
		}
		var percent []float64
		for _, use := range h.Run.Measures.Use(s, s.LastRow()) {
			percent = append(percent, 100*use[0], 100*use[1])
		}
		slices.Sort(percent)
		line := Line{Name: h.Name, Group: i}
		for rank := 1; rank <= len(percent); rank += 1 + rank/20 { // a few pixels apart
			line.Points = append(line.Points, Point{float64(rank), percent[len(percent)-rank]})
		}
		c.Lines = append(c.Lines, line)
	}
	return c, nil
}

// State shows a node's mean state against the size of the network. Reports with one name make one line.
func State(reports []Named[report.Report]) Chart {
	c := Chart{Title: "State in a node", X: Axis{Label: "Nodes", Log: true}, Y: Axis{Label: "Mean state (KiB)", Log: true}}
	var names []string
	for _, r := range reports {
		if !slices.Contains(names, r.Name) {
			names = append(names, r.Name)
		}
	}
	bySize := slices.SortedStableFunc(slices.Values(reports), func(a, b Named[report.Report]) int { return cmp.Compare(a.Run.Nodes, b.Run.Nodes) })
	for i, name := range names {
		routing, directory := Line{Name: name + ", routing", Group: i, Dotted: true}, Line{Name: name + ", directory", Group: i, Dotted: true, Dashed: true}
		for _, r := range bySize {
			if r.Name == name {
				routing.add(r.Run.Nodes, r.Run.RoutingKiBMean)
				directory.add(r.Run.Nodes, r.Run.DirectoryKiBMean)
			}
		}
		c.Lines = append(c.Lines, routing, directory)
	}
	if c.Lines = slices.DeleteFunc(c.Lines, func(l Line) bool { return len(l.Points) == 0 }); len(c.Lines) > 0 {
		start, most := c.Lines[0].Points[0], float64(bySize[len(bySize)-1].Run.Nodes)
		c.Lines = append(c.Lines, Line{Name: "square root of the size", Group: len(colours) - 1, Dashed: true,
			Points: []Point{start, {most, start.Y * math.Sqrt(most/start.X)}}})
	}
	return c
}

func (l *Line) add(nodes int, kib *float64) {
	if kib != nil && *kib > 0 {
		l.Points = append(l.Points, Point{float64(nodes), *kib})
	}
}

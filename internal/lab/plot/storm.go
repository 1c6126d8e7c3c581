package plot

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// steps is the most points that a line of Storm has, however long the run.
const steps = 120

// Storm shows one run's latency, shaded by the links that were down, and its outages on the same axis of time.
// It leaves out a chart that would be empty.
func Storm(s *scenario.Scenario, r *report.Report) (charts []Chart) {
	end, timeline := max(s.LastRow(), time.Second), s.Timeline()
	links, nodes := percentDown(timeline.Links, end), percentDown(timeline.Nodes, end)
	worst := slices.MaxFunc(links, byHeight).Y

	latency := Latency([]Named[report.Report]{{Run: r}})
	latency.Lines[0].Name, latency.Lines[1].Name = "p99", "median"
	for i := range latency.Lines {
		l := &latency.Lines[i]
		l.Points = peaks(l.Points)
		l.Dotted = len(l.Points) < steps/3
	}
	latency.X.Reaches = end.Seconds()
	if n := len(r.Windows); n > 0 {
		latency.X.Reaches = max(end.Seconds(), r.Windows[n-1].FromS+halfWindowS)
	}
	for _, p := range links {
		if p.Y > 0 {
			latency.Shading = "links down"
			latency.Shades = append(latency.Shades, Shade{p.X, p.X + end.Seconds()/steps, p.Y / worst})
		}
	}
	if slices.ContainsFunc(latency.Lines[0].Points, func(p Point) bool { return latency.Y.shows(p.Y) }) {
		charts = append(charts, latency)
	}
	if worst > 0 {
		charts = append(charts, Chart{
			Title: "Faults through the run", X: Axis{Label: "Time (s)", Reaches: latency.X.Reaches}, Y: Axis{Label: "Down (%)"},
			Lines: []Line{{Name: "links", Group: 1, Points: links}, {Name: "nodes", Group: len(colours) - 1, Points: nodes}},
		})
	}
	return charts
}

// percentDown counts, for each step of the time until end, those that were down at some moment in it.
func percentDown(all []scenario.Outages, end time.Duration) []Point {
	points := make([]Point, steps)
	for i := range points {
		from, down := end*time.Duration(i)/steps, 0
		for _, outages := range all {
			if len(outages) > 0 && !outages.UpThrough(from, from+end/steps-1) {
				down++
			}
		}
		points[i] = Point{from.Seconds(), 100 * float64(down) / float64(max(1, len(all)))}
	}
	return points
}

// peaks thins a long line to the highest of each few points.
func peaks(points []Point) (kept []Point) {
	for few := range slices.Chunk(points, 1+len(points)/steps) {
		kept = append(kept, slices.MaxFunc(few, byHeight))
	}
	return kept
}

func byHeight(a, b Point) int { return cmp.Compare(a.Y, b.Y) }

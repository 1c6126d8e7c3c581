package survey

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
)

const (
	// quietWithin is how soon after the last backlog has drained every link must be back to its usual level.
	quietWithin = 30 * time.Second
	// A level is measured over as long as the calm before the weather.
	levelWindow = weatherFrom
	// levelSlack is two full packets. A refresh that comes once in minutes may fall in one window and not in the other.
	levelSlack = 2560
)

// A level is what each direction of each link carried in one levelWindow.
type level []history.Flow

// measureLevel runs the network for one window.
func measureLevel(n *sim.Network) level {
	before := n.Flows()
	n.Run(levelWindow)
	flows := n.Flows()
	for i := range flows {
		flows[i].Kinds = flows[i].Kinds.Minus(before[i].Kinds)
	}
	return flows
}

func (l level) total() (sum uint64) {
	for _, f := range l {
		sum += f.Kinds.Total()
	}
	return sum
}

// above lists the flows that exceed their usual level, the furthest first. A link that happened to be idle in the calm
// may carry as much as the median one did.
func (l level) above(usual level) (loud []history.Flow) {
	totals := make([]uint64, len(usual))
	for i, f := range usual {
		totals[i] = f.Kinds.Total()
	}
	median := slices.Sorted(slices.Values(totals))[len(totals)/2]
	for i, f := range l {
		if f.Kinds.Total() > max(totals[i], median)+levelSlack {
			loud = append(loud, f)
		}
	}
	slices.SortStableFunc(loud, func(a, b history.Flow) int { return int(b.Kinds.Total()) - int(a.Kinds.Total()) })
	return loud
}

func describeFlow(s *scenario.Scenario, f history.Flow) string {
	link := s.Links[f.Link]
	if f.Back {
		link.A, link.B = link.B, link.A
	}
	var kinds []string
	for i, bytes := range f.Kinds.List() {
		if bytes > 0 {
			kinds = append(kinds, fmt.Sprintf("%s %.0f", report.ByteKinds[i], float64(bytes)/levelWindow.Seconds()))
		}
	}
	return fmt.Sprintf("%s to %s (%d kbit/s), in B/s: %s", s.Nodes[link.A].Name, s.Nodes[link.B].Name, link.KbitPerS, strings.Join(kinds, ", "))
}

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
	// bookBytes is the most that one name takes of a link when a book is copied: its line and its record, with headers and resends.
	bookBytes = 600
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
	for _, f := range l {
		if f.Kinds.Total() > max(totals[placeOf(f)], median)+levelSlack {
			loud = append(loud, f)
		}
	}
	slices.SortStableFunc(loud, func(a, b history.Flow) int { return int(b.Kinds.Total()) - int(a.Kinds.Total()) })
	return loud
}

// placeOf is a flow's index in a level.
func placeOf(f history.Flow) int {
	if f.Back {
		return 2*f.Link + 1
	}
	return 2 * f.Link
}

// onlyBooks reports whether some links are loud, and each may still be copying a book for the first time. It has carried
// less than one book since time 0, is quiet but for that and its acknowledgements, and has had less than the time that one needs.
func onlyBooks(s *scenario.Scenario, loud []history.Flow, usual, sinceStart level, waited time.Duration) bool {
	book := bookBytes * uint64(len(s.Nodes))
	rest := slices.Clone(loud)
	for i, f := range loud {
		airtime := time.Duration(book) * 8 * time.Millisecond / time.Duration(s.Links[f.Link].KbitPerS)
		if sinceStart[placeOf(f)].Kinds.Registrations > book || waited > patience+airtime {
			return false
		}
		rest[i].Kinds.Registrations = 0
		if slices.ContainsFunc(loud, func(other history.Flow) bool { return other.Link == f.Link && other.Kinds.Registrations > levelSlack }) {
			rest[i].Kinds.Upkeep = 0
		}
	}
	return len(loud) > 0 && len(level(rest).above(usual)) == 0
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

package fleet

import "fmt"

// The keys of the report's counts that say how far a run can be trusted. They add up across machines.
const (
	countCrashes   = "node_crashes"       // processes that ended by themselves
	countSurprises = "unexplained_errors" // refusals other than 429, 503 and 507, and calls for which the lab had no socket
	countUnsettled = "unsettled_nodes"
	countPackets   = "relay_packets"
	countLate      = "relay_late_packets"
	countOverflows = "relay_overflows"
)

// lateShare is the share of late packets above which the relay has shaped a run's p99.
const lateShare = 0.01

// Doubts reads a run's counts. It warns of what makes the figures less than they seem, and returns an error for what
// fails the run even if no promise was broken.
func Doubts(counts map[string]float64) (warnings []string, err error) {
	if n := counts[countUnsettled]; n > 0 {
		warnings = append(warnings, fmt.Sprintf("%.0f nodes had not settled at time 0", n))
	}
	if n := counts[countOverflows]; n > 0 {
		warnings = append(warnings, fmt.Sprintf("the lab's relay dropped %.0f packets that their links would have carried", n))
	}
	if share := counts[countLate] / counts[countPackets]; share > lateShare {
		warnings = append(warnings, fmt.Sprintf("the lab's relay was over 1 ms late with %.1f%% of the packets", 100*share))
	}
	if n := counts[countCrashes]; n > 0 {
		return warnings, fmt.Errorf("%.0f node processes crashed; --keep keeps their logs", n)
	}
	if n := counts[countSurprises]; n > 0 {
		return warnings, fmt.Errorf("%.0f calls to nodes failed in a way that no fault explains", n)
	}
	return warnings, nil
}

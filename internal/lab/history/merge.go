package history

import (
	"errors"
	"fmt"
)

// Merge joins the histories of one run. If a node's client appears in several, give them in order of time.
// The run ended when the last of them did.
func Merge(parts ...*History) (*History, error) {
	if len(parts) == 0 {
		return nil, errors.New("there is no history")
	}
	all := &History{Mode: parts[0].Mode, Scenario: parts[0].Scenario, Faults: parts[0].Faults, Clients: parts[0].Clients}
	for i, h := range parts {
		if h.Mode != all.Mode || h.Scenario != all.Scenario || h.Clients != all.Clients {
			return nil, fmt.Errorf("history %d is of another scenario or mode, or has other clients, than the first", i+1)
		}
		all.End, all.Unasked = max(all.End, h.End), all.Unasked || h.Unasked
		all.Offers = append(all.Offers, h.Offers...)
		all.FollowUps = append(all.FollowUps, h.FollowUps...)
		all.Acks = append(all.Acks, h.Acks...)
		all.Reads = append(all.Reads, h.Reads...)
		all.Outcomes = append(all.Outcomes, h.Outcomes...)
		if h.Faults == all.Faults {
			all.Applied = append(all.Applied, h.Applied...)
		}
		all.Measures.merge(h.Measures)
	}
	return all, nil
}

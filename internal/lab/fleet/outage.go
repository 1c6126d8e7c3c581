//go:build linux

package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// Outage returns the scenario's faults with every node of some machines killed for a span, and how many nodes those
// are. What a node's own faults do in the span is put off until its end, so after it the node is as it would have been.
func Outage(s *scenario.Scenario, machines int, indices []int, span scenario.Span) (faults []scenario.Fault, nodes int, err error) {
	if err := checkOutage(machines, indices, span); err != nil {
		return nil, 0, err
	}
	own := map[int][]scenario.Fault{}
	machineOf := shares(s, machines)
	for _, f := range s.Faults {
		if !f.Action.OnLink() && f.At <= span.To && slices.Contains(indices, machineOf[f.Target]) {
			own[f.Target] = append(own[f.Target], f)
		} else {
			faults = append(faults, f)
		}
	}
	for node, machine := range machineOf {
		if slices.Contains(indices, machine) {
			faults, nodes = append(faults, withOutage(node, own[node], span)...), nodes+1
		}
	}
	return inOrder(faults), nodes, nil
}

// CutOff returns the scenario's faults with every link between some machines and the rest cut for a span, and how many
// links those are.
func CutOff(s *scenario.Scenario, machines int, indices []int, span scenario.Span) (faults []scenario.Fault, links int, err error) {
	if err := checkOutage(machines, indices, span); err != nil {
		return nil, 0, err
	}
	machineOf := shares(s, machines)
	crosses := func(link int) bool {
		return slices.Contains(indices, machineOf[s.Links[link].A]) != slices.Contains(indices, machineOf[s.Links[link].B])
	}
	switches := func(f scenario.Fault) (bears, cut bool) {
		return f.Action == scenario.Cut || f.Action == scenario.Restore, f.Action == scenario.Cut
	}
	for _, f := range s.Faults {
		if bears, _ := switches(f); !bears || f.At < span.From || f.At > span.To || !crosses(f.Target) {
			faults = append(faults, f)
		}
	}
	for link, cuts := range s.Spells(len(s.Links), switches) {
		if !crosses(link) {
			continue
		}
		links++
		if cuts.UpAt(span.From - 1) {
			faults = append(faults, scenario.Fault{At: span.From, Action: scenario.Cut, Target: link})
		}
		if cuts.UpAt(span.To) {
			faults = append(faults, scenario.Fault{At: span.To, Action: scenario.Restore, Target: link})
		}
	}
	return inOrder(faults), links, nil
}

func checkOutage(machines int, indices []int, span scenario.Span) error {
	if span.From < 0 || span.To <= span.From || span.To > scenario.MaxTime {
		return fmt.Errorf("an outage from %s to %s is not possible: it ends after it begins, within 0s to %s",
			span.From, span.To, scenario.MaxTime)
	}
	for _, index := range indices {
		if err := checkIndex(index, machines); err != nil {
			return err
		}
	}
	return nil
}

func inOrder(faults []scenario.Fault) []scenario.Fault {
	slices.SortStableFunc(faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	return faults
}

// withOutage rewrites one node's faults until the end of the span. Those at its very ends count as inside it, so
// outages that touch become one.
func withOutage(node int, own []scenario.Fault, span scenario.Span) (faults []scenario.Fault) {
	var wantKilled, wantPaused bool // by its own faults
	follow := func(f scenario.Fault) {
		switch f.Action {
		case scenario.Kill, scenario.Start:
			wantKilled, wantPaused = f.Action == scenario.Kill, false
		case scenario.Pause, scenario.Resume:
			wantPaused = f.Action == scenario.Pause
		}
	}
	for ; len(own) > 0 && own[0].At < span.From; own = own[1:] {
		faults = append(faults, own[0])
		follow(own[0])
	}
	add := func(at time.Duration, action scenario.Action) {
		faults = append(faults, scenario.Fault{At: at, Action: action, Target: node})
	}
	killed := wantKilled
	setKilled := func(at time.Duration, to bool) {
		if to && !killed {
			add(at, scenario.Kill)
		} else if killed && !to {
			add(at, scenario.Start)
		}
		killed = to
	}
	setKilled(span.From, true)
	for _, f := range own {
		follow(f)
		if f.Action == scenario.Snapshot || f.Action == scenario.GiveUp || f.Action.LosesDisk() {
			setKilled(span.To, f.Action.LosesDisk())
			f.At = span.To
			faults = append(faults, f)
		}
	}
	if setKilled(span.To, wantKilled); wantPaused {
		add(span.To, scenario.Pause)
	}
	return faults
}

package search

import (
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

// A restored node waits for good if only former friends have its latest copies. The checker excuses nothing for that.
// Unless it had a wrong answer or a loss elsewhere, the scenario is played again with an owner who gives those up, as the status tells her to, and that run is judged.

// giveUpsOfFormerFriends returns those that nodes ask for at the end of a run, if the friendship had indeed ended.
func giveUpsOfFormerFriends(net *sim.Network, s *scenario.Scenario) (giveUps []scenario.Fault) {
	const toNotice = 11 * time.Second
	edges := s.Edges()
	for v := range s.Nodes {
		n := net.Node(identity.Name(s.Nodes[v].Name))
		if n == nil || n.Status().Mail.Closed == nil {
			continue
		}
		var starts []time.Duration // since its last loss
		for _, f := range s.Faults {
			if own := !f.Action.OnLink() && f.Target == v; own && f.Action.LosesDisk() {
				starts = nil
			} else if own && f.Action == scenario.Start {
				starts = append(starts, f.At)
			}
		}
		for _, e := range edges[v] {
			named := strings.Contains(n.Status().Mail.Closed.Cause, "only former friends") &&
				slices.Contains(n.Status().Mail.Closed.WaitingFor, mail.Silent{Name: identity.Name(s.Nodes[e.Friend].Name)})
			ended := slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Action == scenario.Unfriend && f.Target == e.Link })
			for i := 0; named && ended && i < len(starts); i++ {
				giveUps = append(giveUps, scenario.Fault{At: starts[i] + toNotice, Action: scenario.GiveUp, Target: v, Link: e.Link})
			}
		}
	}
	return giveUps
}

// mayOnlyWait reports whether a run failed, and a wait for good can explain that. It looks like a loss of the waiting
// node's own mail, but never like a wrong answer.
func (r *Result) mayOnlyWait() bool {
	elsewhere := func(ends [2]string) bool {
		return !slices.ContainsFunc(r.giveUps, func(f scenario.Fault) bool { return slices.Contains(ends[:], r.Nodes[f.Target].Name) })
	}
	return len(r.Problems) > 0 && !slices.ContainsFunc(r.Problems, func(p Problem) bool { return p.Harm == report.Wrong }) && !slices.ContainsFunc(r.lostBetween, elsewhere)
}

func withFaults(s *scenario.Scenario, more []scenario.Fault) *scenario.Scenario {
	whole := *s
	whole.Faults = slices.Concat(s.Faults, more)
	scenario.SortFaults(whole.Faults)
	whole.Faults = possible(&whole, whole.Faults)
	return &whole
}

func (r *Result) noteLimit(limit report.Limit) {
	if r.Report != nil {
		r.Report.Limits[limit]++
	}
}

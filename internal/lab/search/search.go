// Package search looks for broken promises. Each seed stands for a small network, its traffic and a mix of faults,
// which whole nodes play in the simulator and the checker judges.
//
// A seed has 2 to 40 nodes. It uses only some kinds of fault, and aims most of them at a message on its way. Each [Aim] has a
// file that draws its trials. Every fault but a death ends, and the run goes on until no message has settled for ten minutes.
// Seeds that are known to fail are in known_test.go.
package search

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/guests"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/programs"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/rolecheck"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
)

// A Problem is one kind of thing that went wrong.
type Problem struct {
	Harm report.Harm
	Kind string // a violation's key in the report, or one of the kinds that Run adds
	What string // the first case
}

// A Result is the judgement of a trial. It passed if it has no problems.
type Result struct {
	Trial
	Played   *scenario.Scenario // the trial's, with its faults healed and perhaps with probes
	Report   *report.Report     // nil if the run broke off
	Apps     programs.Counts
	Roles    rolecheck.Counts
	Problems []Problem // the worst first

	giveUps     []scenario.Fault // see giveUpsOfFormerFriends
	lostBetween [][2]string      // the ends of each loss
}

// Run plays a trial to the end of its faults and beyond, and judges it. If the worst that happened is lateness, it plays
// it again with probes, to see whether that ever ends.
func (t Trial) Run() Result {
	s := healed(t.Scenario, t.Dead)
	result, _ := t.play(s, nil)
	for round := 0; round < len(s.Links) && result.mayOnlyWait() && len(result.giveUps) > 0; round++ {
		for i := range result.giveUps { // a node names the next only once the last is given up
			result.giveUps[i].At += time.Duration(round) * 2 * time.Second
		}
		s = withFaults(s, result.giveUps)
		result, _ = t.play(s, nil)
		result.noteLimit(report.FormerFriends)
	}
	if len(result.Problems) == 0 || !result.Problems[0].Harm.OnlyLate() {
		return result
	}
	again, h := t.play(probed(s), nil)
	if h != nil {
		for _, e := range again.Report.Examples {
			if e.Row >= len(s.Traffic) && e.Violation == "late_resume" && refused(h, e.Row) {
				again.found(report.Stuck, "refusal", e)
			}
		}
	}
	if len(again.Problems) == 0 || again.Problems[0].Harm.OnlyLate() {
		return result
	}
	return again
}

func refused(h *history.History, row int) bool {
	return slices.ContainsFunc(h.Offers, func(o history.Offer) bool { return o.Row == row && o.Answer.Refused() })
}

// play runs and judges a scenario. Besides the checker's violations, it finds a node that panics, a cold start that
// never settles, an error that no client should get, and a packet that is too long for a link.
func (t Trial) play(s *scenario.Scenario, log func(time.Duration, identity.Name, string)) (result Result, h *history.History) {
	result = Result{Trial: t, Played: s}
	defer func() {
		if cause := recover(); cause != nil {
			result.found(report.Wrong, "panic", cause)
			h = nil
		}
	}()
	options := sim.Options{Seed: t.Seed, Workers: 1, Repeats: true, CountCopies: true, Check: true, Clients: t.Clients, Unasked: t.Unasked, Groups: t.Groups, Patience: patience, Log: log}
	apps := programs.Set{Scenario: s, Seed: t.Seed, Log: log}
	callers := rolecheck.Set{Scenario: s, Members: t.Members, Changes: t.Changes, Seed: t.Seed, Log: log}
	shelter := guests.Set{Scenario: s, Cast: t.Shelter, Seed: t.Seed, Log: log}
	watch := office{Result: &result, dice: newDice(t.Seed + 1)}
	switch { // a node runs one program
	case t.Aim == AtOffice:
		options.Volunteers, options.Programs, watch.node = volunteers, watch.start, watch.dice.IntN(len(s.Nodes))
	case t.Aim == AtRoles:
		options.Programs = callers.Start
	case t.Apps:
		options.Programs = apps.Start
	case t.Shelter != nil:
		options.Programs = shelter.Start
	}
	net, err := sim.FromScenario(s, options)
	if callers.Net, watch.net = net, net; err == nil {
		h = net.RunScenario()
		h.Others = callers.Others()
		result.Report, err = check.Judge(s, h)
	}
	if err != nil {
		result.found(report.Wrong, "error", err)
		return result, nil
	}
	result.giveUps, result.lostBetween = giveUpsOfFormerFriends(net, s), result.Report.LostBetween
	for _, e := range result.Report.Examples {
		result.found(e.Harm, e.Violation, e)
	}
	var findings []programs.Finding
	findings, result.Apps = apps.Judge(net, h)
	if t.Aim == AtRoles {
		findings, result.Roles = callers.Judge()
	}
	if t.Aim == AtFlood && t.Shelter != nil {
		findings, result.Apps = shelter.Judge(net, h)
	}
	for _, f := range findings {
		if result.found(f.Harm, f.Kind, f.What); f.Harm == report.Loss {
			result.lostBetween = append(result.lostBetween, [2]string{string(f.At)})
		}
	}
	if t.Aim == AtOffice && len(result.Problems) == 0 {
		watch.finish()
	}
	if *result.Report.SettleS >= report.Never {
		result.found(report.Late, "unsettled", fmt.Sprintf("the cold start had not settled after %s", sim.SettleLimit))
	}
	for _, key := range []string{"client_errors", "oversize_packets"} {
		if count := h.Measures.Counts[key]; count > 0 {
			result.found(report.Wrong, key, fmt.Sprintf("%.0f in all", count))
		}
	}
	return result, h
}

func (r *Result) found(harm report.Harm, kind string, what any) {
	if slices.ContainsFunc(r.Problems, func(p Problem) bool { return p.Harm == harm && p.Kind == kind }) {
		return
	}
	r.Problems = append(r.Problems, Problem{harm, kind, fmt.Sprint(what)})
	slices.SortStableFunc(r.Problems, func(a, b Problem) int {
		return slices.Index(report.Harms, a.Harm) - slices.Index(report.Harms, b.Harm)
	})
}

func (r Result) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed %d (%s; %s of %d nodes, %d rows, %d faults, clients %s)",
		r.Seed, strings.Join(append([]string{r.Aim.String()}, r.Plots...), ", "), r.Shape, len(r.Nodes), len(r.Traffic), len(r.Faults), r.Clients)
	for _, p := range r.Problems {
		fmt.Fprintf(&b, "\n  %s, %s: %s", p.Harm, p.Kind, p.What)
	}
	return b.String()
}

// Seeds runs count seeds on that many threads. It hands over each result as it comes, one at a time.
func Seeds(from, count uint64, aim Aim, workers int, got func(Result)) {
	Trials(from, count, func(seed uint64) Trial { return NewTrial(seed, aim) }, workers, got)
}

// Trials is like Seeds, for trials that the caller draws.
func Trials(from, count uint64, draw func(seed uint64) Trial, workers int, got func(Result)) {
	var taken atomic.Uint64
	var handing sync.Mutex
	var all sync.WaitGroup
	for range max(1, workers) {
		all.Go(func() {
			for i := taken.Add(1) - 1; i < count; i = taken.Add(1) - 1 {
				result := draw(from + i).Run()
				handing.Lock()
				got(result)
				handing.Unlock()
			}
		})
	}
	all.Wait()
}

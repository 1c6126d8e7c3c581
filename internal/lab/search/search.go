// Package search looks for broken promises. Each seed stands for a small network, its traffic and a mix of faults,
// which whole nodes play in the simulator and the checker judges. docs/simulator.md describes the mix.
package search

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
)

// A Trial is all that a seed stands for.
type Trial struct {
	Seed  uint64
	Shape string
	*scenario.Scenario
}

// NewTrial makes a seed's trial.
func NewTrial(seed uint64) Trial {
	d := newDice(seed)
	t := Trial{Seed: seed, Scenario: &scenario.Scenario{Towns: []string{""}}}
	t.Shape = d.graph(t.Scenario)
	storm := d.duration(shortestStorm, longestStorm)
	d.traffic(t.Scenario, storm)
	d.faults(t.Scenario, storm)
	d.aftermath(t.Scenario)
	return t
}

// A Problem is one thing that went wrong.
type Problem struct {
	Kind string // a violation's key in the report, or one of the kinds that Run adds
	What string
}

// A Result is the judgement of a trial. It passed if it has no problems.
type Result struct {
	Trial
	Report   *report.Report // nil if the run broke off
	Problems []Problem
}

// Run plays a trial and judges it. Besides the checker's violations, it finds a node that panics, a cold start that
// never settles, an error that no client should get, and a packet that is too long for a link.
func (t Trial) Run() (result Result) {
	result.Trial = t
	found := func(kind string, what any) {
		result.Problems = append(result.Problems, Problem{kind, fmt.Sprint(what)})
	}
	defer func() {
		if cause := recover(); cause != nil {
			found("panic", cause)
		}
	}()
	h, err := sim.Run(t.Scenario, t.options())
	if err == nil {
		result.Report, err = check.JudgeApartFromDilemmas(t.Scenario, h)
	}
	if err != nil {
		found("error", err)
		return result
	}
	r := result.Report
	counts := r.Violations.ByKey()
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		what := fmt.Sprintf("%d in all", counts[key])
		if i := slices.IndexFunc(r.Examples, func(e report.Example) bool { return e.Violation == key }); i >= 0 {
			what += fmt.Sprintf(", such as %s", r.Examples[i])
		}
		found(key, what)
	}
	if *r.SettleS >= report.Never {
		found("unsettled", fmt.Sprintf("the cold start had not settled after %s", sim.SettleLimit))
	}
	for _, key := range []string{"client_errors", "oversize_packets"} {
		if count := h.Measures.Counts[key]; count > 0 {
			found(key, fmt.Sprintf("%.0f in all", count))
		}
	}
	return result
}

func (t Trial) options() sim.Options { return sim.Options{Seed: t.Seed, Workers: 1, Repeats: true} }

func (r Result) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed %d (%s of %d nodes, %d rows, %d faults)", r.Seed, r.Shape, len(r.Nodes), len(r.Traffic), len(r.Faults))
	for _, p := range r.Problems {
		fmt.Fprintf(&b, "\n  %s: %s", p.Kind, p.What)
	}
	return b.String()
}

// Seeds runs count seeds on that many threads. It hands over each result as it comes, one at a time.
func Seeds(from, count uint64, workers int, got func(Result)) {
	var taken atomic.Uint64
	var handing sync.Mutex
	var all sync.WaitGroup
	for range max(1, workers) {
		all.Go(func() {
			for i := taken.Add(1) - 1; i < count; i = taken.Add(1) - 1 {
				result := NewTrial(from + i).Run()
				handing.Lock()
				got(result)
				handing.Unlock()
			}
		})
	}
	all.Wait()
}

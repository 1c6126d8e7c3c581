package survey

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

func TestSeedsCoverTheRange(t *testing.T) {
	seen := map[string]bool{}
	least, most := MaxNodes, 0
	for seed := range uint64(100) {
		p := NewPlan(seed, 0)
		least, most = min(least, p.Nodes), max(most, p.Nodes)
		for _, word := range append(p.Weathers, p.Layout, p.Flood) {
			seen[word] = true
		}
	}
	if want := len(weathers) + len(layouts) + 1 + len(floods) + 1; len(seen) != want {
		t.Errorf("%d of %d layouts, weathers and floods were drawn: %v", len(seen), want, seen)
	}
	if least < 300 || least > 350 || most < 2700 || most > 3000 {
		t.Errorf("the sizes are %d to %d", least, most)
	}
}

func TestScenariosAreWholeAndSurviveTheirFiles(t *testing.T) {
	slowest, longest := fiberRate, time.Duration(0)
	for seed := range uint64(40) {
		p := NewPlan(seed, []int{MinNodes, 200}[seed%2])
		s, dir := p.Draw(), t.TempDir()
		if err := s.Write(dir); err != nil {
			t.Fatal(err)
		}
		read, err := scenario.Read(dir)
		if err != nil || read.Fingerprint() != p.Draw().Fingerprint() || !slices.Equal(read.Faults, s.Faults) {
			t.Fatalf("seed %d differs when it is drawn again, or read back: %v", seed, err)
		}
		paths := s.Paths()
		for v := 1; v < len(s.Nodes); v++ {
			for _, at := range []time.Duration{0, weatherUntil} {
				if _, joined := paths.LeastDelay(0, v, at); !joined {
					t.Fatalf("seed %d: %s is cut off at %s", seed, s.Nodes[v].Name, at)
				}
			}
		}
		for _, l := range s.Links {
			slowest, longest = min(slowest, l.KbitPerS), max(longest, l.Delay)
		}
		p.Weathers, p.Flood = nil, ""
		calm := p.Draw()
		rows := slices.DeleteFunc(s.Traffic, func(r scenario.Row) bool { return !ordinary(r) })
		if !slices.Equal(calm.Links, s.Links) || !slices.Equal(calm.Traffic, rows) {
			t.Errorf("seed %d: its weather or flood changed the rest", seed)
		}
	}
	if slowest != thinnest || longest < 280*time.Millisecond || longest > 300*time.Millisecond {
		t.Errorf("links go down to %d kbit/s and up to %s", slowest, longest)
	}
}

// In a chain, the cut behind each town is plain to see without the tree that fit walks.
func TestAChainsCutsAreAsFullAsPlanned(t *testing.T) {
	p := NewPlan(1, 1000)
	p.Layout, p.Use, p.Load, p.Flood = "chain", 0.5, 2, ""
	s := p.Draw()
	for town := 1; town < p.Towns; town++ {
		var crossing demand
		for _, r := range s.Traffic {
			if from, to := s.Nodes[r.From].Town >= town, s.Nodes[r.To].Town >= town; from && !to {
				crossing.add(r, outward)
			} else if to && !from {
				crossing.add(r, inward)
			}
		}
		fullest := 0.0
		for _, l := range s.Links {
			if s.Nodes[l.A].Town < town && s.Nodes[l.B].Town >= town {
				fullest = max(fullest, float64(crossing.rate(l, 1))/float64(l.KbitPerS))
			}
		}
		if fullest < 0.45 || fullest > 0.55 {
			t.Errorf("the narrowest bridge before town %d would be %.2f full", town, fullest)
		}
	}
}

func TestALinkIsLoudOnlyAboveItsOwnLevelAndTheMedian(t *testing.T) {
	levelOf := func(bytes ...uint64) (l level) {
		for i, b := range bytes {
			l = append(l, history.Flow{Link: i / 2, Back: i%2 == 1, Kinds: report.Bytes{Adverts: b}})
		}
		return l
	}
	loud := levelOf(5000+levelSlack, 5001+levelSlack, 90_000).above(levelOf(100, 5000, 90_000))
	if len(loud) != 1 || placeOf(loud[0]) != 1 {
		t.Errorf("%+v", loud)
	}
}

func TestABookThatIsCopiedOnceIsNotLoudButMustFinish(t *testing.T) {
	// A book of 1,000 names may take 480 s of this link.
	s := &scenario.Scenario{Nodes: make([]scenario.Node, 1000), Links: []scenario.Link{{B: 1, KbitPerS: 10}}}
	usual, copying := level{{}, {Back: true}}, report.Bytes{Registrations: 9000}
	for name, c := range map[string]struct {
		forth, back report.Bytes
		soFar       uint64
		waited      time.Duration
		waits       bool
	}{
		"a first copy":             {copying, report.Bytes{Upkeep: 3000}, 600_000, 810 * time.Second, true},
		"more than one book":       {copying, report.Bytes{}, 600_001, 0, false},
		"it does not finish":       {copying, report.Bytes{}, 9000, 811 * time.Second, false},
		"adverts are loud as well": {copying, report.Bytes{Adverts: 3000}, 9000, 0, false},
		"upkeep with no book":      {report.Bytes{}, report.Bytes{Upkeep: 3000}, 0, 0, false},
		"it has finished":          {report.Bytes{}, report.Bytes{}, 9000, 0, false},
	} {
		loud := level{{Kinds: c.forth}, {Back: true, Kinds: c.back}}.above(usual)
		if onlyBooks(s, loud, usual, level{{Kinds: report.Bytes{Registrations: c.soFar}}, {}}, c.waited) != c.waits {
			t.Error(name)
		}
	}
}

func TestRestartsChangeNothingElseInASeed(t *testing.T) {
	p := NewPlan(3, 100)
	p.Weathers = []string{"gale", "crashes", "disks"}
	without := p.Draw().Faults
	p.Weathers = append(p.Weathers, restarts)
	with := p.Draw().Faults
	kept := slices.DeleteFunc(slices.Clone(with), func(f scenario.Fault) bool { return !slices.Contains(without, f) })
	if !slices.Equal(kept, without) || len(with) < len(without)+30 {
		t.Errorf("%d faults became %d, and %d stayed", len(without), len(with), len(kept))
	}
}

func TestALateRivalExcusesOnlyLateness(t *testing.T) {
	late := &report.Report{Violations: report.Violations{LateResume: 1}}
	for _, c := range []struct {
		rival      *report.Report
		late, pass bool
	}{{late, true, true}, {late, false, false}, {&report.Report{}, true, false}} {
		if r := (Result{Rival: c.rival, Problems: []Problem{{Late: c.late}}}); r.Passed() != c.pass {
			t.Errorf("%+v", c)
		}
	}
}

func TestKindsAddUpToWhatTheLinksCarried(t *testing.T) {
	long.Test(t)
	p := NewPlan(1, MinNodes)
	p.Weathers, p.Flood = []string{"gale"}, ""
	r := p.Play(1)
	for _, f := range r.History.Measures.Flows {
		k := f.Kinds
		if k.Total() != f.Control+f.Other || k.Adverts+k.Registrations > f.Control || k.Bodies+k.Receipts+k.LookUps+k.Notices > f.Other {
			t.Fatalf("%+v", f)
		}
	}
	crossed, sum := uint64(0), r.Report.LinkBytes
	for _, read := range r.History.Reads {
		crossed += uint64(read.Bytes * read.Hops)
	}
	if all := sum.All; all.Bodies < crossed || all.Bodies > 3*crossed || min(all.Receipts, all.Copies, all.LookUps, all.Adverts, all.Upkeep) == 0 {
		t.Errorf("bodies of %d bytes crossed links, which carried %+v", crossed, all)
	}
	if sum.Bridges.Total() == 0 || sum.Bridges.Total() > sum.All.Total()/2 || sum.Busiest[0].Use != *r.Report.BusiestLink {
		t.Errorf("%+v", sum)
	}
	if again := p.Play(2); !reflect.DeepEqual(again.Report, r.Report) {
		t.Error("two threads gave another report")
	}
}

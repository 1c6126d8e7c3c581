package ramp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
)

func TestARampStopsOnceItsLinkIsFullAndCanBeJudged(t *testing.T) {
	const kbitPerS, size = 400, 1000
	s := &scenario.Scenario{
		Nodes: []scenario.Node{{Name: "a"}, {Name: "b"}}, Towns: []string{""},
		Links: []scenario.Link{{A: 0, B: 1, Delay: time.Millisecond, KbitPerS: kbitPerS}},
	}
	for at := time.Duration(0); at < time.Minute; at += time.Second / (4 + 2*at/time.Second) {
		s.Traffic = append(s.Traffic, scenario.Row{At: at, From: 0, To: 1, Bytes: size, Deadline: time.Hour})
	}
	n, err := sim.FromScenario(s, sim.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	r := Play(n, s, Options{Window: 2 * time.Second, Misses: 2, Links: 1})
	held, last := r.Held(), r.Windows[len(r.Windows)-1]
	if held == nil || held.Rate < 10 || held.Rate > kbitPerS*1000/8/size || last.Links[0].Use < 0.9 || !strings.Contains(r.Table(), "a to b") {
		t.Errorf("the ramp did not end at a full link:\n%s", r.Table())
	}
	verdict, err := check.Judge(r.Scenario, r.History)
	if err != nil {
		t.Fatal(err)
	}
	if !verdict.Passed() || verdict.Delivered != len(r.Scenario.Traffic) || verdict.Delivered > len(s.Traffic)/2 {
		t.Errorf("%d of %d rows were played:\n%s", len(r.Scenario.Traffic), len(s.Traffic), verdict.Verdict())
	}
}

func TestWhichWindowCountsAsHeld(t *testing.T) {
	window := func(rate float64, late, refused int) Window {
		return Window{Rate: rate, Refused: refused, Waits: append(make([]time.Duration, 100-late), slices.Repeat([]time.Duration{Prompt}, late)...)}
	}
	for name, c := range map[string]struct {
		middle Window
		want   float64
	}{
		"a hiccup":  {window(2, 2, 0), 3},
		"a stall":   {window(2, 4, 0), 1},
		"a refusal": {window(2, 0, 1), 1},
	} {
		r := Result{Windows: []Window{window(1, 0, 0), c.middle, window(3, 1, 0), window(4, 2, 0)}}
		if got := r.Held().Rate; got != c.want {
			t.Errorf("after %s, %v is held, and not %v", name, got, c.want)
		}
	}
}

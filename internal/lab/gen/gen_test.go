package gen

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

func coastOf(t *testing.T, o Options) *scenario.Scenario {
	t.Helper()
	s, err := Coast(o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// survivesFiles shows that a scenario is legal too: the reader refuses or drops whatever is not.
func survivesFiles(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	dir := t.TempDir()
	if err := s.Write(dir); err != nil {
		t.Fatal(err)
	}
	read, err := scenario.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	if read.Fingerprint() != s.Fingerprint() || !slices.Equal(read.Links, s.Links) || !slices.Equal(read.Faults, s.Faults) {
		t.Fatal("the scenario changed on its way through files")
	}
}

func TestEveryCoastIsLegalAndConnected(t *testing.T) {
	long.Test(t)
	for i := range 240 {
		o := Options{Nodes: []int{MinNodes, 17, 24, 36, 60, 199}[i%6] + i/120*200, Weather: []string{"calm", "churn", "storm", "hurricane"}[i/6%4],
			Load: float64(i % 5), Seconds: 1 + i%7*10, Seed: uint64(i)}
		s := coastOf(t, o)
		survivesFiles(t, s)
		paths := s.Paths()
		for v, edges := range s.Edges() {
			if _, joined := paths.LeastDelay(0, v, -1); !joined || len(edges) > mostFriends {
				t.Fatalf("%+v: node %d has %d friends; joined: %v", o, v, len(edges), joined)
			}
		}
		if len(s.Nodes) != o.Nodes {
			t.Fatalf("%+v: %d nodes", o, len(s.Nodes))
		}
	}
}

func TestSeedDecidesAll(t *testing.T) {
	o := Options{Nodes: 300, Weather: "storm", Load: 1, Seconds: 60, Seed: 7}
	first := coastOf(t, o)
	if !reflect.DeepEqual(first, coastOf(t, o)) {
		t.Error("the same options gave another scenario")
	}
	if o.Weather = " Hurricane"; coastOf(t, o).Fingerprint() != first.Fingerprint() {
		t.Error("the weather changed the graph or the traffic")
	}
	if o.Seed++; coastOf(t, o).Fingerprint() == first.Fingerprint() {
		t.Error("another seed gave the same scenario")
	}
}

func TestStatistics(t *testing.T) {
	o := Options{Nodes: 10_000, Weather: "storm", Load: 1, Seconds: 120, Seed: 1}
	s := coastOf(t, o)
	kinds, actions := map[scenario.Kind]float64{}, map[scenario.Action]float64{}
	for _, l := range s.Links {
		kinds[l.Kind]++
	}
	for _, f := range s.Faults {
		actions[f.Action]++
	}
	var bytes, local float64
	for _, r := range s.Traffic {
		if bytes += float64(r.Bytes); s.Nodes[r.From].Town == s.Nodes[r.To].Town {
			local++
		}
	}
	rows := float64(len(s.Traffic))
	for name, c := range map[string][2]float64{
		"links": {float64(len(s.Links)), 45_900}, "fibers": {kinds[scenario.Fiber], 2300}, "rows": {rows, 100_000},
		"uplinks": {kinds[scenario.Uplink], 225}, "mean bytes": {bytes / rows, 280}, "share in town": {local / rows, 0.62},
		"cuts": {actions[scenario.Cut], 4670}, "kills": {actions[scenario.Kill], 50}, "pauses": {actions[scenario.Pause], 50},
	} {
		if math.Abs(c[0]/c[1]-1) > 0.07 {
			t.Errorf("%s: %v, want about %v", name, c[0], c[1])
		}
	}
	o.NoUplinks = true
	if slices.ContainsFunc(coastOf(t, o).Links, func(l scenario.Link) bool { return l.Kind == scenario.Uplink }) {
		t.Error("an uplink on a coast without them")
	}
}

func TestWeatherOnAnyGraph(t *testing.T) {
	for _, nodes := range []int{2, 3, 5, 40, 600} {
		graph := &scenario.Scenario{Towns: []string{""}}
		for v := range nodes {
			graph.Nodes = append(graph.Nodes, scenario.Node{Name: fmt.Sprint("n", v)})
			if v > 0 && v != 30 { // a tree, in two pieces if it is large
				graph.Links = append(graph.Links, scenario.Link{A: v * 2 / 3, B: v, KbitPerS: 100})
			}
		}
		for weather := range weathers {
			s, err := OnGraph(graph, Options{Weather: weather, Load: 2, Seconds: 100, Seed: 3})
			if err != nil {
				t.Fatal(err)
			}
			survivesFiles(t, s)
			if !slices.Equal(s.Links, graph.Links) || len(s.Traffic) == 0 || (len(s.Faults) == 0) != (weather == "calm") {
				t.Errorf("%d nodes, %s: %d links, %d rows, %d faults", nodes, weather, len(s.Links), len(s.Traffic), len(s.Faults))
			}
		}
	}
}

func TestBadOptionsAreNamed(t *testing.T) {
	for want, o := range map[string]Options{
		"nodes":    {Nodes: 3, Weather: "calm", Seconds: 1},
		"weather":  {Nodes: 30, Weather: "fog", Seconds: 1},
		"seconds":  {Nodes: 30, Weather: "calm"},
		"load":     {Nodes: 30, Weather: "calm", Seconds: 1, Load: math.NaN()},
		"messages": {Nodes: 30, Weather: "calm", Seconds: 1, Load: math.Inf(1)},
	} {
		if _, err := Coast(o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v", o, err)
		}
	}
}

package plot

import (
	"bytes"
	"encoding/xml"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestChartIsXMLAndNamesStayText(t *testing.T) {
	const name = `</text><script>"a" & b`
	var b bytes.Buffer
	chart := Chart{Title: name, Y: Axis{Log: true}, Lines: []Line{{Name: name, Points: []Point{{0, 1}, {3, 0}, {4, math.NaN()}, {5, 10}, {10, 100}}}}}
	if err := chart.Write(&b); err != nil {
		t.Fatal(err)
	}
	var picture struct {
		Texts []string `xml:"text"`
		Line  struct {
			Points string `xml:"points,attr"`
		} `xml:"g>polyline"`
	}
	if err := xml.Unmarshal(b.Bytes(), &picture); err != nil {
		t.Fatal(err)
	}
	if picture.Texts[0] != name || picture.Texts[len(picture.Texts)-1] != name || picture.Line.Points != "64,320 312,180 560,40 " {
		t.Errorf("got %+v", picture)
	}
	if (Chart{}).Write(&b) == nil {
		t.Error("an empty chart was drawn")
	}
}

func TestMarks(t *testing.T) {
	for _, c := range [][2][]float64{
		{linearMarks(0), {0, 0.2, 0.4, 0.6, 0.8, 1}},
		{linearMarks(295), {0, 50, 100, 150, 200, 250, 300}},
		{logMarks(53, 410), {50, 100, 200, 500}},
		{logMarks(1000, 1000), {500, 1000}},
		{logMarks(0.3, 9000), {0.1, 1, 10, 100, 1000, 10000}},
	} {
		if !slices.EqualFunc(c[0], c[1], func(a, b float64) bool { return math.Abs(a-b) < 1e-9 }) {
			t.Errorf("got %v, want %v", c[0], c[1])
		}
	}
}

func TestLinks(t *testing.T) {
	s := &scenario.Scenario{Nodes: make([]scenario.Node, 2), Links: []scenario.Link{{B: 1, KbitPerS: 8}}, Traffic: []scenario.Row{{At: 10 * time.Second}}}
	h := &history.History{Scenario: s.Fingerprint()}
	h.Measures.Flows = []history.Flow{{Other: 1000}, {Back: true, Control: 2000}, {Back: true, Other: 3000}}
	chart, err := Links(s, []Named[history.History]{{"a", h}})
	if err != nil || !slices.Equal(chart.Lines[0].Points, []Point{{1, 50}, {2, 10}}) {
		t.Errorf("got %+v, %v", chart.Lines, err)
	}
	h.Scenario++
	if _, err := Links(s, []Named[history.History]{{"a", h}}); err == nil {
		t.Error("another scenario's history was drawn")
	}
}

func TestLatencyAndState(t *testing.T) {
	large := &report.Report{Nodes: 400, RoutingKiBMean: new(30.0), Windows: []report.Window{{FromS: 10, P50Ms: 7, P99Ms: report.Never}}}
	small := &report.Report{Nodes: 100, RoutingKiBMean: new(10.0), DirectoryKiBMean: new(0.0)}
	var got [][]Point
	for _, l := range slices.Concat(Latency([]Named[report.Report]{{"a", large}}).Lines, State([]Named[report.Report]{{"a", large}, {"a", small}}).Lines) {
		got = append(got, l.Points)
	}
	if want := [][]Point{{{15, report.Never}}, {{15, 7}}, {{100, 10}, {400, 30}}, {{100, 10}, {400, 20}}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestStormShadesTheTimeOfAFault(t *testing.T) {
	s := &scenario.Scenario{Nodes: make([]scenario.Node, 2), Links: []scenario.Link{{B: 1}}, Traffic: []scenario.Row{{At: steps * time.Second}},
		Faults: []scenario.Fault{{At: 30 * time.Second, Action: scenario.Cut}, {At: 32 * time.Second, Action: scenario.Restore}}}
	charts := Storm(s, &report.Report{Windows: []report.Window{{P50Ms: 7, P99Ms: 9}}})
	if want := []Shade{{30, 31, 1}, {31, 32, 1}}; len(charts) != 2 || !slices.Equal(charts[0].Shades, want) {
		t.Errorf("got %+v, want the shades %v", charts[0].Shades, want)
	}
	if charts := Storm(&scenario.Scenario{}, &report.Report{}); len(charts) > 0 {
		t.Errorf("got %+v for no run", charts)
	}
}

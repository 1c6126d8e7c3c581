package page

import (
	"math"
	"strings"
	"testing"
	"time"

	"gonum.org/v1/gonum/spatial/r2"

	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// ring has no places, and links that carry 1,000 bytes a second.
func ring(nodes int) *scenario.Scenario {
	s := &scenario.Scenario{Nodes: make([]scenario.Node, nodes), Towns: []string{""}}
	for v := range nodes {
		s.Links = append(s.Links, scenario.Link{A: v, B: (v + 1) % nodes, KbitPerS: 8})
	}
	return s
}

func html(t testing.TB, s *scenario.Scenario, r *report.Report) string {
	t.Helper()
	b, err := Run{Scenario: s, History: &history.History{End: time.Minute}, Report: r}.HTML()
	if err != nil {
		t.Fatal(err)
	}
	for _, wrong := range []string{"NaN", "Inf", "ZgotmplZ", "<script", "href", "src="} {
		if strings.Contains(string(b), wrong) {
			t.Errorf("the page has %q", wrong)
		}
	}
	return string(b)
}

func TestNamesStayText(t *testing.T) {
	const name = `</text></title><script>"a" & b`
	s := ring(3)
	s.Towns[0], s.Nodes = name, []scenario.Node{{Name: name}, {X: 1}, {Y: 1}}
	e := report.Example{Violation: "lost", From: name, To: name, What: name}
	page := html(t, s, &report.Report{Violations: report.Violations{Lost: 1}, Examples: []report.Example{e}, Slowest: []report.Example{e}})
	if !strings.Contains(page, "&lt;script&gt;&#34;a&#34; &amp; b</text>") || !strings.Contains(page, "FAIL: 1 lost.") || strings.Contains(page, "PASS") {
		t.Error(page)
	}
}

func TestTheMapShowsLoadAndFaults(t *testing.T) {
	s := ring(3)
	s.Nodes = []scenario.Node{{Name: "a"}, {Name: "b", X: 1}, {Name: "c", X: 1, Y: 1}}
	s.Faults = []scenario.Fault{{Action: scenario.Cut, Target: 1}, {Action: scenario.Kill, Target: 2}}
	h := &history.History{End: 10 * time.Second}
	h.Measures.Flows = []history.Flow{{Other: 10}, {Back: true, Control: 2000}, {Back: true, Other: 2000}, {Link: 1, Other: 500}}
	d := newCoast(s, h).maps()[0]
	var byLoad []string
	for _, stroke := range d.Strokes {
		byLoad = append(byLoad, stroke.Path)
	}
	const ab, bc, ca = "M348 432l404 0", "M752 28l0 404", "M348 432l404 -404"
	if strings.Join(byLoad, "|") != ca+"||"+bc+"||"+ab || d.Cut != bc || d.Down != "M752 28h0" || d.Busiest[0].Text != "a and b: 40.0% of 8 kbit/s" {
		t.Errorf("got %+v", d)
	}
}

func TestFriendsAreLaidOutCloseTogether(t *testing.T) {
	s := ring(100)
	at, given := places(s)
	for v := range at {
		near, far := r2.Norm(r2.Sub(at[v], at[(v+1)%100])), r2.Norm(r2.Sub(at[v], at[(v+50)%100]))
		if given || !(near < far/10) {
			t.Fatalf("node %d is %g from its friend, and %g from the far side", v, near, far)
		}
	}
	for _, small := range []*scenario.Scenario{ring(2), {Nodes: make([]scenario.Node, 5), Towns: s.Towns, Links: s.Links[:1]}} {
		if at, _ := places(small); !(r2.Norm(r2.Sub(at[0], at[1])) > 0) || math.IsInf(at[0].X, 0) {
			t.Errorf("got %v", at)
		}
		html(t, small, &report.Report{})
	}
}

// tangle is the hardest case for a page's size: long links that seldom share pixels, and a very long run.
func tangle(nodes int) (*scenario.Scenario, *report.Report) {
	s, r := ring(nodes), &report.Report{}
	for v := range nodes {
		for _, step := range []int{7, 131, 1009} {
			s.Links = append(s.Links, scenario.Link{A: v, B: (v*step + 2) % nodes, KbitPerS: 8})
		}
		s.Faults = append(s.Faults, scenario.Fault{At: time.Duration(v) * 10 * time.Second, Action: scenario.Cut, Target: v})
		r.Windows = append(r.Windows, report.Window{FromS: 10 * float64(v), P50Ms: 100, P99Ms: report.Never})
	}
	return s, r
}

func TestALargePageIsSmallAndSaysWhatItLeavesOut(t *testing.T) {
	s, r := tangle(40_000)
	if page := html(t, s, r); len(page) > 1<<20 || !strings.Contains(page, "links are left out") || !strings.Contains(page, "links down") {
		t.Errorf("%d bytes, or a note is missing", len(page))
	}
}

func BenchmarkPageOf40000Nodes(b *testing.B) {
	s, err := gen.Coast(gen.Options{Nodes: 40_000, Weather: "storm", Load: 1, Seconds: 10, Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		b.ReportMetric(float64(len(html(b, s, &report.Report{}))), "bytes")
	}
}

func TestThePageExplainsLateAndUnfinishedResumes(t *testing.T) {
	windows := []report.Window{{P50Ms: 7, P99Ms: 9}, {FromS: 10, P50Ms: 7, P99Ms: report.Never}}
	page := html(t, ring(3), &report.Report{ResumeMaxTimelyS: new(report.Never), ResumeMaxOwedS: new(1.5), Windows: windows})
	for _, want := range []string{"PASS", "<dd>unfinished</dd>", "<dd>1.5 s</dd>", "broke no promise", ">never</text>"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
	if strings.Contains(page, "100,000") {
		t.Error("a delay that never ended is drawn as a figure")
	}
	page = html(t, ring(3), &report.Report{ResumeMaxTimelyS: new(40.0), Violations: report.Violations{LateResume: 1}})
	if !strings.Contains(page, "late_resume means that") || strings.Contains(page, "broke no promise") {
		t.Error(page)
	}
}

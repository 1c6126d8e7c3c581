// Package page shows a run as one HTML file, which has no scripts and fetches nothing.
package page

import (
	"bytes"
	_ "embed"
	"html/template"
	"os"
	"strings"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/plot"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A Run is a history that the checker has judged, and so has found to fit its scenario.
type Run struct {
	Scenario *scenario.Scenario
	History  *history.History
	Report   *report.Report
	Warnings []string // of what makes the figures less than they seem
	Unsound  error    // fails the run even if no promise was broken
}

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

// HTML is the page.
func (r Run) HTML() ([]byte, error) {
	var charts []template.HTML
	for _, chart := range plot.Storm(r.Scenario, r.Report) {
		var svg strings.Builder
		if err := chart.Write(&svg); err != nil {
			return nil, err
		}
		charts = append(charts, template.HTML(svg.String())) // plot has escaped its text
	}
	var b bytes.Buffer
	err := page.Execute(&b, map[string]any{
		"Run": r, "Passed": r.Report.Passed() && r.Unsound == nil, "Charts": charts, "Loads": loads,
		"Maps": newCoast(r.Scenario, r.History).maps(),
	})
	return b.Bytes(), err
}

// Save writes the page to a file.
func (r Run) Save(path string) error {
	b, err := r.HTML()
	if err != nil {
		return err
	}
	return os.WriteFile(path, b, 0o644)
}

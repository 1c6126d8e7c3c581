package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/long"
)

func runSurvey(args ...string) (string, error) {
	var out bytes.Buffer
	root := rootCommand()
	root.SetOut(&out)
	root.SetErr(&out)
	root.SetArgs(append([]string{"survey"}, args...))
	err := root.Execute()
	return out.String(), err
}

// The slice is the first seeds, at the least size.
func TestTheSurveysFirstSeedsPass(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	out, err := runSurvey("--seeds", "8", "--nodes", "40", "--no-flood", "--bytes", "--out", dir)
	if err != nil || strings.Count(out, " ok ") != 8 || !strings.Contains(out, "PASS: 8 seeds.") {
		t.Fatalf("%v\n%s", err, out)
	}
	if report, err := os.ReadFile(filepath.Join(dir, "8", "report.json")); err != nil || !bytes.Contains(report, []byte(`"look_ups"`)) {
		t.Errorf("%v\n%s", err, report)
	}
}

func TestSurveyRefusesWhatItCannotPlay(t *testing.T) {
	for _, args := range [][]string{{"--nodes", "39"}, {"--seeds", "0"}, {"--seeds", "100001"}, {"--workers", "0"}, {"--up-to", "299"}} {
		if _, err := runSurvey(args...); err == nil || !strings.Contains(err.Error(), args[0]) {
			t.Errorf("%v: %v", args, err)
		}
	}
}

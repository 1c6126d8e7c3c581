package knownissue

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// TestSample stands in for tests that show known issues. Only the next test runs it.
func TestSample(t *testing.T) {
	if os.Getenv("SAMPLE") == "" {
		t.Skip("another test runs this one")
	}
	for name, test := range map[string]func(*testing.T){
		"fails":  (*testing.T).Fail,
		"panics": func(*testing.T) { panic("open") },
		"passes": func(*testing.T) {},
		"skips":  (*testing.T).SkipNow,
	} {
		t.Run(name, func(t *testing.T) {
			Expect(t, "a title")
			test(t)
		})
	}
}

func TestTheReportSaysWhichTestsStillFail(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report")
	sample := exec.Command(os.Args[0], "-test.run=^TestSample$")
	sample.Env = append(os.Environ(), "SAMPLE=1", variable+"="+path)
	if output, err := sample.CombinedOutput(); err != nil {
		t.Fatalf("an expected failure failed the run: %s", output)
	}
	report, _ := os.ReadFile(path)
	for _, want := range []string{"fails as expected: TestSample/fails", "fails as expected: TestSample/panics", "may be fixed: TestSample/passes", "was skipped: TestSample/skips"} {
		if !strings.Contains(string(report), want+" (a title)\n") {
			t.Errorf("no %q in\n%s", want, report)
		}
	}
}

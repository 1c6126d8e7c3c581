// Package knownissue marks the tests that are expected to fail, because they show a bug that is still open.
package knownissue

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// The variable is empty to skip such tests, "show" to let them fail like any other, or else the file for a report.
const variable = "VOLTMESH_KNOWN_ISSUES"

// Expect is the first call of a test that shows the entry of that title in docs/known-issues.md.
//
// For a report, the test runs in a process of its own, where it may also panic or hang. A line then says whether it
// still fails, and the test counts as skipped either way, so that chance cannot fail a build.
func Expect(t *testing.T, title string) {
	t.Helper()
	report := os.Getenv(variable)
	if report == "show" {
		return
	}
	if report != "" {
		t.Parallel()
		file, err := os.OpenFile(report, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if _, err := fmt.Fprintf(file, "%s: %s (%s)\n", play(t.Name()), t.Name(), title); err != nil {
			t.Fatal(err)
		}
	}
	t.Skip("known issue: " + title)
}

func play(name string) (result string) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
	test := exec.Command(os.Args[0], "-test.v", "-test.timeout=4m", "-test.run="+pattern)
	test.Env = append(os.Environ(), variable+"=show")
	output, err := test.CombinedOutput()
	switch {
	case err != nil:
		return "fails as expected"
	case strings.Contains(string(output), "--- PASS: "+name+" "):
		return "PASSES, so it may be fixed"
	}
	return "was skipped"
}

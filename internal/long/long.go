// Package long marks the tests that are too slow for a plain `go test`.
package long

import (
	"os"
	"testing"
)

// Test is the first call of a test that takes over about 2 s of a processor, or waits for over 10 s.
// It skips the test unless VOLTMESH_TEST_ALL is set, as it is by .ci/run.
func Test(t *testing.T) {
	t.Helper()
	if os.Getenv("VOLTMESH_TEST_ALL") == "" {
		t.Skip("a long test: set VOLTMESH_TEST_ALL=1 to run it")
	}
}

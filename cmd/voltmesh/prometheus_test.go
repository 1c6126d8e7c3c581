package main

import (
	"os/exec"
	"strings"
	"testing"
)

func TestPromtoolFindsNoFaultInTheMetrics(t *testing.T) {
	t.Parallel()
	need(t, "promtool")
	members := line(t, 2)
	members[0].awaitLink(members[1])
	text := members[0].metrics()
	lint := exec.Command("promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(text)
	if out, err := lint.CombinedOutput(); err != nil || len(out) > 0 || !strings.Contains(text, "# TYPE voltmesh_friend_deaths_total counter\n") {
		t.Errorf("%v: %s\nin:\n%s", err, out, text)
	}
}

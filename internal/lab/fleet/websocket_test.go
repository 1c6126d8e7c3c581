//go:build linux

package fleet

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

// With three of the ring's four links on WebSocket, every path has one. UDP on such a link would be a stray.
func TestRunWithLinksOnWebSocket(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s, o := ring(), options(t)
	o.WebSocket = 0.75
	s.Faults = []scenario.Fault{
		{At: 200 * ms, Action: scenario.Cut, Target: 0},
		{At: 800 * ms, Action: scenario.Restore, Target: 0},
		{At: 1000 * ms, Action: scenario.Kill, Target: 2},
		{At: 1300 * ms, Action: scenario.Start, Target: 2},
	}
	h, err := Run(t.Context(), s, o, nil)
	if err != nil {
		t.Fatal(err)
	}
	if counts := passes(t, s, h).Counts; counts["websocket_links"] != 3 || counts["relay_strays"] > 0 {
		t.Errorf("the counts are %v", counts)
	}
	leftNothing(t, o.Dir)
}

package sim

import (
	"fmt"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/gen"
)

func TestEveryPacketHasACause(t *testing.T) {
	s, err := gen.Coast(gen.Options{Nodes: 40, Weather: "storm", Load: 3, Seconds: 10, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	n, err := FromScenario(s, Options{Seed: 1, Causes: true})
	if err != nil {
		t.Fatal(err)
	}
	counts := n.RunScenario().Measures.Counts
	table := strings.Join(strings.Fields(n.Causes(1)), " ")
	for _, want := range []string{
		fmt.Sprintf("all %.1f", counts["packets"]), fmt.Sprintf("sync %.1f", counts["wake_ups_sync"]),
		"mail: body", "ack: mail", "adverts: routine", "directory: look-up", "ping: idle link", "ping: silent link",
	} {
		if !strings.Contains(table, want) {
			t.Errorf("%q is missing from\n%s", want, n.Causes(1))
		}
	}
}

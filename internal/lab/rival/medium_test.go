package rival

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestBothDirectionsWaitForOneMedium(t *testing.T) {
	s := &scenario.Scenario{Nodes: make([]scenario.Node, 2), Links: []scenario.Link{{B: 1, KbitPerS: 8}}}
	for i := range 20 {
		s.Traffic = append(s.Traffic, scenario.Row{From: i % 2, To: 1 - i%2, Bytes: 800, Deadline: time.Hour})
	}
	lastRead := func() float64 {
		h, err := Run(s, Priced, 1)
		if err != nil || len(h.Reads) != len(s.Traffic) {
			t.Fatal(len(h.Reads), err)
		}
		return h.Reads[len(h.Reads)-1].At.Seconds()
	}
	apart := lastRead()
	s.Share(scenario.NewMedium("air", scenario.Bridge, 8), []int{0})
	if shared := lastRead(); shared < 1.9*apart || shared > 2.4*apart {
		t.Errorf("the mail took %.1f s on a medium, and %.1f s on a full-duplex link", shared, apart)
	}
}

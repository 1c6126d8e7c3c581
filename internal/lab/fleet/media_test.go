//go:build linux

package fleet

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/thin"
	"harborline.example/voltmesh/internal/long"
)

// The only way from n0 to n4 is over serial radios, a radio bridge and an uplink. A node with a radio is killed and started.
func TestMailCrossesEachKindOfMedium(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := &scenario.Scenario{Towns: []string{""}, Nodes: []scenario.Node{{Name: "n0"}, {Name: "n1"}, {Name: "n2"}, {Name: "n3"}, {Name: "n4"}}}
	for i := range 4 {
		s.Links = append(s.Links, scenario.Link{A: i, B: i + 1, Delay: ms, KbitPerS: 200})
	}
	s.Share(scenario.NewMedium("serial", scenario.KISS, 200), []int{0, 1})
	s.Share(scenario.NewMedium("bridge", scenario.Bridge, 200), []int{2})
	s.Share(scenario.NewMedium("uplink", scenario.Router, 200), []int{3})
	s.Faults = []scenario.Fault{{At: time.Second, Action: scenario.Kill, Target: 1}, {At: 2 * time.Second, Action: scenario.Start, Target: 1}}
	for at := time.Duration(0); at <= 15*time.Second; at += time.Second {
		s.Traffic = append(s.Traffic, scenario.Row{At: at, To: 4, Bytes: 700, Deadline: time.Hour})
	}
	h, err := Run(t.Context(), s, options(t), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range passes(t, s, h).Thin.Channels {
		if p := c.FirstMinute; p.Mail.Bytes < 700 || *p.Use > 1 || p.Busy.Seconds() < float64(p.All().Bytes)*8/200_000/2 {
			t.Errorf("%s carried %+v", c.Name, p)
		}
	}
}

func TestAPlayRunsOnRealRadios(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := thin.Channel(scenario.NewMedium("air", scenario.KISS, 50), 2, false, 0)
	r, err := thin.Play("start", s, thin.Options{Patience: time.Minute}, func(log *thin.Log) (thin.Network, error) {
		return StartThin(t.Context(), s.Scenario, options(t), log)
	})
	if err != nil || r.Wrong > 0 || r.Air.Mail.Frames == 0 || r.Air.Control.Frames == 0 {
		t.Errorf("%+v, %v", r, err)
	}
}

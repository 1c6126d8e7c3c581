package rival

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const ms = time.Millisecond

var kinds = []Kind{LeastDelay, Priced, Electric}

func network(nodes int, links ...scenario.Link) *scenario.Scenario {
	s := &scenario.Scenario{Nodes: make([]scenario.Node, nodes), Towns: []string{""}, Links: links}
	for v := range s.Nodes {
		s.Nodes[v].Name = "n" + string(rune('a'+v/26)) + string(rune('a'+v%26))
	}
	return s
}

func cable(a, b int, delay time.Duration, kbitPerS int) scenario.Link {
	return scenario.Link{A: a, B: b, Delay: delay, KbitPerS: kbitPerS}
}

// stream adds messages of 500 bytes at an even pace.
func stream(s *scenario.Scenario, from, to int, gap, length time.Duration) *scenario.Scenario {
	for at := time.Duration(0); at < length; at += gap {
		s.Traffic = append(s.Traffic, scenario.Row{At: at, From: from, To: to, Bytes: 500, Deadline: time.Hour})
	}
	return s
}

// tangle is a sparse, lossy graph that its faults keep splitting, with mail of all sizes and short deadlines.
func tangle(seed uint64) *scenario.Scenario {
	const nodes = 40
	dice, s := rand.New(rand.NewPCG(seed, 0)), network(nodes)
	for v := 1; v < nodes; v++ {
		for _, u := range dice.Perm(v)[:min(v, 1+dice.IntN(2))] {
			l := cable(u, v, time.Duration(dice.IntN(20_000))*time.Microsecond, 250<<dice.IntN(6))
			l.Loss = dice.Float64() / 5
			s.Links = append(s.Links, l)
		}
	}
	state := s.NewState()
	for at := time.Duration(0); at < time.Minute; at += 50 * ms {
		ends := dice.Perm(nodes)
		s.Traffic = append(s.Traffic, scenario.Row{At: at, From: ends[0], To: ends[1], Bytes: 8 << dice.IntN(10), Deadline: 10 * time.Second})
		f := scenario.Fault{At: at, Action: scenario.Restore, Target: dice.IntN(len(s.Links))}
		switch roll := dice.IntN(40); {
		case roll < 6:
			f.Action = scenario.Cut
		case roll < 7:
			f.Action, f.Target = scenario.Kill, ends[2]
		case roll < 20:
			f.Action, f.Target = scenario.Start, ends[2]
		}
		if changed, _ := state.Apply(f); changed {
			s.Faults = append(s.Faults, f)
		}
	}
	return s
}

func play(t *testing.T, s *scenario.Scenario, kind Kind) (*history.History, *report.Report) {
	t.Helper()
	h, err := Run(s, kind, 1)
	if err != nil {
		t.Fatal(err)
	}
	r, err := check.Judge(s, h)
	if err != nil {
		t.Fatal(err)
	}
	return h, r
}

func TestRivalsKeepThePromisesAndRepeat(t *testing.T) {
	for seed := range uint64(5) {
		for _, kind := range kinds {
			h, r := play(t, tangle(seed), kind)
			if !r.Passed() || r.Delivered < r.Accepted/2 || r.Expired == 0 || r.Pending > 0 {
				t.Errorf("%s, seed %d:\n%s", kind, seed, r.Verdict())
			}
			if again, _ := play(t, tangle(seed), kind); !reflect.DeepEqual(h, again) {
				t.Errorf("%s, seed %d: a second run differs", kind, seed)
			}
		}
	}
}

func TestAMessagePaysForItsBytesAndLinks(t *testing.T) {
	s := stream(network(3, cable(0, 1, 10*ms, 1000), cable(1, 2, 20*ms, 1000)), 0, 2, time.Second, 2*time.Second)
	const piece, ack, receipt = 500 + pieceOverhead + radio.Headers, ackSize + radio.Headers, receiptSize + radio.Headers
	for _, kind := range kinds {
		h, _ := play(t, s, kind)
		if want := time.Second + 30*ms + 2*piece*8*time.Microsecond; h.Reads[1].At != want || h.Reads[1].Hops != 2 {
			t.Errorf("%s: the second read is %+v, want it at %s", kind, h.Reads[1], want)
		}
		if there, back := h.Measures.Flows[0].Other, h.Measures.Flows[1].Other; there != 2*(piece+ack)+certificateSize || back != 2*(receipt+ack) {
			t.Errorf("%s: the first link carried %d and %d bytes", kind, there, back)
		}
	}
}

// Each change is followed by searches, so the circuit's updates and its whole solves are both compared.
func TestPathsAgainstPlainSearchAndKirchhoff(t *testing.T) {
	s := tangle(7)
	g, paths := newGraph(s), s.Paths()
	atlas, circuit := newAtlas(g), newCircuit(g, 1)
	for i, f := range s.Faults {
		for link := range s.Links {
			if g.update(link, f.At) {
				circuit.changed(link)
			}
		}
		from, to := s.Traffic[i].From, s.Traffic[i].To
		want, joined := paths.LeastDelay(from, to, f.At)
		if joined != (g.island(from) == g.island(to)) {
			t.Fatalf("fault %d: joined is %v, but the islands disagree", i, joined)
		}
		if !joined {
			continue
		}
		var got time.Duration
		for _, a := range atlas.path(from, to) {
			got += g.arcs[a].cost
		}
		if got != want {
			t.Errorf("fault %d: the path takes %s, and the least is %s", i, got, want)
		}
		if path := circuit.path(from, to); int(g.arcs[path[len(path)-1]].to) != to {
			t.Errorf("fault %d: the current ends short of its destination", i)
		}
		for v := range s.Nodes {
			amps := map[int]float64{from: -1, to: 1}[v]
			for _, a := range g.arcsOf(v) {
				if a.up {
					amps += circuit.conductance(int(a.link)) * (circuit.voltage(v, from, to) - circuit.voltage(int(a.to), from, to))
				}
			}
			if math.Abs(amps) > 1e-6 {
				t.Fatalf("fault %d: node %d gains %g amperes", i, v, amps)
			}
		}
	}
}

// The quick way has a quarter of the capacity, and is offered more than it can carry.
func TestTwoWays(t *testing.T) {
	s := stream(network(4, cable(0, 1, 5*ms, 250), cable(1, 3, 5*ms, 250), cable(0, 2, 8*ms, 750), cable(2, 3, 8*ms, 750)), 0, 3, 16*ms, time.Minute)
	for kind, want := range map[Kind]struct{ least, most, onTime float64 }{
		LeastDelay: {1, 1, 0}, Priced: {0.05, 0.6, 0.95}, Electric: {0.23, 0.27, 1},
	} {
		h, r := play(t, s, kind)
		quick, slow := float64(h.Measures.Flows[0].Other), float64(h.Measures.Flows[4].Other)
		if share := quick / (quick + slow); share < want.least || share > want.most || *r.OnTime < want.onTime {
			t.Errorf("%s: the quick way took %.2f, and %.3f were on time; want %+v", kind, share, *r.OnTime, want)
		}
	}
}

func TestRefusals(t *testing.T) {
	for kind, nodes := range map[Kind]int{"fastest": 2, Electric: maxElectricNodes + 1, Priced: maxDelayNodes + 1} {
		if _, err := Run(network(nodes), kind, 1); err == nil {
			t.Errorf("%s ran on %d nodes", kind, nodes)
		}
	}
}

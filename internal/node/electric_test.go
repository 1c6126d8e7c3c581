package node_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mesh/field"
)

// conductances works a link's place in the circuit out from its true delay and rate, as docs/design.md gives it.
// A ping's own time on the wire is part of the delay that a node can measure.
func conductances(l sim.Link) (series, shunt float64) {
	const ping, usualPacket = 30, 500
	length := 1 + float64(l.Delay+l.Airtime(ping+usualPacket))/float64(8*ms)
	return math.Sqrt(l.KbitPerS) / math.Sinh(length), math.Sqrt(l.KbitPerS) * math.Tanh(length/2)
}

// solveDirectly returns each node's volts with the sink at one volt, by Gaussian elimination.
func solveDirectly(names []identity.Name, links []sim.Link, sink identity.Name) map[identity.Name]float64 {
	n := len(names)
	matrix := make([][]float64, n)
	for i := range matrix {
		matrix[i] = make([]float64, n+1)
	}
	for _, l := range links {
		a, b := slices.Index(names, l.A), slices.Index(names, l.B)
		series, shunt := conductances(l)
		matrix[a][a] += series + shunt
		matrix[b][b] += series + shunt
		matrix[a][b] -= series
		matrix[b][a] -= series
	}
	s := slices.Index(names, sink)
	clear(matrix[s])
	matrix[s][s], matrix[s][n] = 1, 1
	for pivot := range matrix { // the diagonal dominates, so no rows need swapping
		for row := range matrix {
			if factor := matrix[row][pivot] / matrix[pivot][pivot]; row != pivot {
				for column := range matrix[row] {
					matrix[row][column] -= factor * matrix[pivot][column]
				}
			}
		}
	}
	volts := map[identity.Name]float64{}
	for i, name := range names {
		volts[name] = matrix[i][n] / matrix[i][i]
	}
	return volts
}

func TestVoltagesMatchADirectSolve(t *testing.T) {
	var seeds []uint64
	for seed := range uint64(40) {
		seeds = append(seeds, seed)
	}
	if count := compareVoltages(t, seeds...); count < 1000 {
		t.Errorf("only %d voltages were compared", count)
	}
}

func compareVoltages(t *testing.T, seeds ...uint64) (count int) {
	worst, sum := 0.0, 0.0
	for _, seed := range seeds {
		dice := rand.New(rand.NewPCG(seed, 1))
		nodes := 2 + dice.IntN(15)
		links := randomGraph(dice, nodes, dice.IntN(2*nodes))
		net := settled(t, seed, links...)
		for _, sink := range landmarks(net) {
			for name, volts := range solveDirectly(net.Names(), links, sink) {
				got := (net.Node(name).Voltage(net.Node(sink).LandmarkID()) - field.Top).Nepers()
				off := math.Abs(got - math.Log(volts))
				worst, sum, count = max(worst, off), sum+off, count+1
				if off > field.DeadBand.Nepers() {
					t.Errorf("seed %d: in the field of %s, %s is at %.2f nepers and the direct solve at %.2f", seed, sink, name, got, math.Log(volts))
				}
			}
		}
	}
	t.Logf("%d voltages were off by %.2f nepers on average and %.2f at worst", count, sum/float64(count), worst)
	return count
}

func TestTrafficSplitsInProportionToCurrent(t *testing.T) {
	vias := []identity.Name{"via-1", "via-2", "via-3"}
	for name, first := range map[string][3]sim.Link{
		"rates differ":  {cable("from", "via-1", 5*ms, 16000), cable("from", "via-2", 5*ms, 4000), cable("from", "via-3", 5*ms, 1000)},
		"delays differ": {cable("from", "via-1", 3*ms, 4000), cable("from", "via-2", 6*ms, 4000), cable("from", "via-3", 9*ms, 4000)},
		"both differ":   {cable("from", "via-1", 9*ms, 20000), cable("from", "via-2", 4*ms, 1000), cable("from", "via-3", 12*ms, 2000)},
	} {
		t.Run(name, func(t *testing.T) {
			links := first[:]
			for _, via := range vias {
				links = append(links, cable(via, "to", 5*ms, 4000))
			}
			net := settled(t, 1, links...)
			volts := solveDirectly(net.Names(), links, "to")
			for range 500 {
				deliverSize(t, net, "from", "to", 800, time.Second)
			}
			var amps, carried [3]float64
			for i, via := range vias {
				series, _ := conductances(links[i])
				amps[i], carried[i] = series*(volts[via]-volts["from"]), float64(net.Node(via).Status().Forwarded)
			}
			for i, via := range vias {
				want, got := amps[i]/(amps[0]+amps[1]+amps[2]), carried[i]/(carried[0]+carried[1]+carried[2])
				t.Logf("%s has %.3f of the current and carried %.3f of the messages", via, want, got)
				if math.Abs(got-want) > 0.03 {
					t.Errorf("%s is off by more than 0.03", via)
				}
			}
		})
	}
}

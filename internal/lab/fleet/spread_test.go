//go:build linux

package fleet

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/scenario"
)

func towns(sizes ...int) *scenario.Scenario {
	s := new(scenario.Scenario)
	for town, size := range sizes {
		s.Nodes = append(s.Nodes, slices.Repeat([]scenario.Node{{Town: town}}, size)...)
	}
	return s
}

func TestSharesKeepTownsTogether(t *testing.T) {
	s := towns(95, 110, 45, 50)
	for node, machine := range shares(s, 3) {
		if want := min(s.Nodes[node].Town, 2); machine != want {
			t.Fatalf("node %d of town %d is on machine %d, want %d", node, s.Nodes[node].Town, machine, want)
		}
	}
}

func TestSharesAreEven(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var sizes []int
		for range 1 + random.IntN(10) {
			sizes = append(sizes, 1+random.IntN(200))
		}
		s, load := towns(sizes...), make([]int, 1+random.IntN(30))
		for _, machine := range shares(s, len(load)) {
			load[machine]++
		}
		if even := len(s.Nodes) / len(load); slices.Max(load) > even+even/4+1 {
			t.Fatalf("towns of %v gave shares of %v", sizes, load)
		}
	}
}

func TestSharesOfATownAreCompact(t *testing.T) {
	const side = 16
	s := towns(side * side)
	for node := range s.Nodes {
		s.Nodes[node].X, s.Nodes[node].Y = float64(node%side), float64(node/side)
	}
	machineOf := shares(s, 16)
	for node, machine := range machineOf {
		if corner := node/side/4*4*side + node%side/4*4; machine != machineOf[corner] {
			t.Fatalf("nodes %d and %d are in one square of 4 by 4, but on different machines", node, corner)
		}
	}
}

func TestParseHosts(t *testing.T) {
	got, err := parseHosts(strings.NewReader("\ufeff# the coast\r\nnorth\r\n\r\n 127.0.0.1:9000 # spare\r\nsouth"))
	if want := []host{{2, "north", 7200}, {4, "127.0.0.1", 9000}, {5, "south", 7202}}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v (%v), want %v", got, err, want)
	}
	for text, want := range map[string]string{
		"":                                   "no machine",
		"a\nb:70000":                         "line 2",
		"a b":                                "line 1",
		":7":                                 "line 1",
		strings.Repeat("a\n", maxMachines+1): "at most",
	} {
		if _, err := parseHosts(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q gave %v, want %q", text, err, want)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("north\nsouth:7000 # spare")
	f.Fuzz(func(t *testing.T, text string) {
		hosts, _ := parseHosts(strings.NewReader(text))
		if slices.ContainsFunc(hosts, func(h host) bool { return h.name == "" || h.port == 0 }) {
			t.Errorf("%q gave %v", text, hosts)
		}
	})
}

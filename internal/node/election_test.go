package node_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

func TestNodesThatStartSecondsApartElectNoExtraLandmarks(t *testing.T) {
	long.Test(t)
	const side, skew = 24, 4 * time.Second
	count := func(gap time.Duration) int {
		net, err := sim.New(grid(side), sim.Options{Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range net.Names() {
			net.Pause(name)
		}
		for i := range side * side {
			net.Resume(nth(i))
			net.Run(gap)
		}
		net.Run(12 * time.Second)
		return len(landmarks(net))
	}
	together, apart := count(0), count(skew/(side*side))
	if t.Log(together, apart); apart > together+together/10 {
		t.Errorf("%d landmarks were elected, where %d would do", apart, together)
	}
}

func TestMadeUpLandmarksUnseatNoRealOne(t *testing.T) {
	const side = 12
	net := settled(t, 1, append(grid(side), cable(nth(0), "liar", 100*ms, 1000))...)
	before := landmarks(net)
	net.Do("liar", func(n *node.Node, now time.Duration) {
		r := (*relay.Relay)(reflect.ValueOf(n).Elem().FieldByName("relay").UnsafePointer())
		for i := range wire.ID(24) {
			r.Fields.Hold(now, i<<24|1, field.Top)
		}
	})
	if net.Run(2 * time.Minute); !slices.Equal(landmarks(net), before) {
		t.Errorf("%d of %d landmarks are left", len(landmarks(net)), len(before))
	}
	for i := range side {
		deliver(t, net, nth(i), nth(side*side-1-i*side), 2*time.Second)
	}
}

func TestTheLandmarksOfSmallPiecesRetireOnceTheyAreJoined(t *testing.T) {
	const side, corner = 16, 3
	net, err := sim.New(grid(side), sim.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	for c := range 4 {
		cutCorner(side, c, corner, net.Cut)
	}
	net.Run(30 * time.Second)
	before := len(landmarks(net))
	for c := range 4 {
		cutCorner(side, c, corner, net.Restore)
	}
	if net.Run(time.Minute); len(landmarks(net)) > before-3 {
		t.Errorf("%d of %d landmarks are left", len(landmarks(net)), before)
	}
}

// A corner that starts first takes itself for the whole network, and elects ranks that are far too high.
func TestLandmarksThatAColdStartElectedTooEarlyRetireBeforeItSettles(t *testing.T) {
	const side, early = 16, 2 * 16
	for seed := range uint64(2) {
		net, err := sim.New(grid(side), sim.Options{Seed: seed})
		if err != nil {
			t.Fatal(err)
		}
		for i := early; i < side*side; i++ {
			net.Pause(nth(i))
		}
		net.Run(10 * time.Second)
		first := landmarks(net)
		for i := early; i < side*side; i++ {
			net.Resume(nth(i))
		}
		net.Run(25 * time.Second)
		soon := landmarks(net)
		if net.Run(time.Minute); !slices.Equal(landmarks(net), soon) {
			t.Errorf("seed %d: %d landmarks have become %d", seed, len(soon), len(landmarks(net)))
		}
		if !slices.ContainsFunc(first, func(name identity.Name) bool { return !slices.Contains(soon, name) }) {
			t.Errorf("seed %d: none of the first %d has retired", seed, len(first))
		}
	}
}

package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
)

func TestNodesThatStartSecondsApartElectNoExtraLandmarks(t *testing.T) {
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

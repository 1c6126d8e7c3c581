package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// The farm's end of the second way does not know its rate, so the farm sees hardly any change when the first dies.
func TestANodeIsFoundWhenACutLeavesAWayThatIsLongerOnlyTowardItsAnchors(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			at := func(i int) identity.Name { return nth(100*int(1+seed) + i) }
			farm, barn, mast, shed, ferry := at(0), at(1), at(2), at(3), at(4)
			thin := cable(ferry, shed, ms, float64(int(32)<<(seed%2)))
			thin.OnlyAKnowsRate = true
			net := settled(t, seed, append(grid(4), thin, cable(farm, barn, ms, 250), cable(barn, mast, ms, 250), cable(mast, "n0", ms, 250),
				cable(farm, shed, ms, 250), cable(ferry, "n0", ms, 250))...)
			net.Run(time.Minute)
			deliver(t, net, "n5", farm, 5*time.Second)
			net.Run(time.Duration(seed) * time.Second)
			net.Kill([]identity.Name{barn, mast}[seed/2%2])
			net.Run(10 * time.Second)
			deliverSize(t, net, "n5", farm, 1000, 20*time.Second)
		})
	}
}

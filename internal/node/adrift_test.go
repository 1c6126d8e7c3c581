package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

const ringNodes = 36

// onRings returns the longest wait of the letters that a trial names, each on a ring of its own. The trial counts nodes from some place on it.
func onRings(t *testing.T, trial func(net *sim.Network, at func(int) identity.Name) (from, to identity.Name)) time.Duration {
	t.Helper()
	const rings = 9
	var ring []sim.Link
	for i := range ringNodes {
		ring = append(ring, cable(nth(i), nth((i+1)%ringNodes), time.Millisecond, 10_000))
	}
	var longest time.Duration
	for seed := range rings {
		net := settled(t, uint64(seed), ring...)
		from, to := trial(net, func(i int) identity.Name { return nth((seed*ringNodes/rings + i) % ringNodes) })
		began := net.Now()
		deliver(t, net, from, to, 30*time.Second)
		longest = max(longest, net.Now()-began)
	}
	return longest
}

func TestMailCrossesTheGapWhileAFieldFallsShort(t *testing.T) {
	longest := onRings(t, func(net *sim.Network, at func(int) identity.Name) (from, to identity.Name) {
		net.Cut(at(0), at(1))
		net.Send(at(0), offer(at(1), 1)) // so that both ends notice
		net.Send(at(1), offer(at(0), 1))
		net.Run(1500 * time.Millisecond)
		return at(ringNodes - 1), at(2)
	})
	if longest > 400*time.Millisecond {
		t.Errorf("a letter round the ring took %v", longest)
	}
}

func TestAFormerAnchorForwardsMail(t *testing.T) {
	longest := onRings(t, func(net *sim.Network, at func(int) identity.Name) (from, to identity.Name) {
		deliver(t, net, at(6), at(0), time.Second)
		net.Run(time.Second)
		net.Cut(at(0), at(1))
		net.Run(2 * time.Minute)
		return at(6), at(0)
	})
	if longest > 400*time.Millisecond {
		t.Errorf("a letter to an old address took %v", longest)
	}
}

func TestALookUpSoonPassesOverADeadLandmark(t *testing.T) {
	for seed := range uint64(3) {
		net := settled(t, seed, grid(8)...)
		all := landmarks(net)
		dead := all[seed]
		i := slices.IndexFunc(net.Node(dead).Status().Friends, func(f node.FriendStatus) bool { return !slices.Contains(all, f.Name) })
		asker := net.Node(dead).Status().Friends[i].Name
		near := func(id wire.ID) bool { return slices.Contains(net.Node(asker).Status().Anchors, id) }
		far := 0
		for slices.ContainsFunc(net.Node(nth(far)).Status().Anchors, near) {
			far++
		}
		net.Kill(dead)
		deliver(t, net, asker, nth(far), 500*time.Millisecond)
	}
}

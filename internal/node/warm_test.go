package node_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

func TestAfterAPowerCutEveryAddressAndBookIsAsItWas(t *testing.T) {
	long.Test(t)
	for seed := range uint64(2) {
		net := settled(t, seed, bridgedGrids(1000)...)
		net.Run(20 * time.Second)
		serving, before := landmarks(net), map[identity.Name][]wire.ID{}
		for _, name := range net.Names() {
			before[name] = net.Node(name).Status().Anchors
			net.CutPower(name)
		}
		net.Cut(nth(0), eastern(nth(0))) // so what a book knows of the other town comes from its disk
		for _, name := range net.Names() {
			net.Start(name)
		}
		deliver(t, net, nth(1), nth(townSize-1), 3*time.Second)
		crossed := net.Counters(nth(0), eastern(nth(0))).ControlBytes
		net.Restore(nth(0), eastern(nth(0)))
		net.Run(40 * time.Second)
		const question = 2 * (2*5*ms + bridgeDelay + (townSide-1)*(5+7)*ms) // there and back
		deliver(t, net, nth(2), eastern(nth(townSize-1)), time.Second+question)
		maps.DeleteFunc(before, func(name identity.Name, anchors []wire.ID) bool {
			return slices.Equal(anchors, net.Node(name).Status().Anchors)
		})
		if now := landmarks(net); !slices.Equal(now, serving) || len(before) > townSize/10 {
			t.Errorf("seed %d: %d landmarks became %d, and %d addresses changed", seed, len(serving), len(now), len(before))
		}
		if sent := net.Counters(nth(0), eastern(nth(0))).ControlBytes - crossed; sent > 140*townSize {
			t.Errorf("seed %d: %d bytes crossed for each name, which is as much as a record", seed, sent/townSize)
		}
	}
}

func TestARestartedNodeIsFoundAtOnceThoughAnAnchorIsStillDark(t *testing.T) {
	const side = 13
	net := settled(t, 1, grid(side)...)
	net.Run(time.Minute)
	serving := landmarks(net)
	for i, tried := side*side-1, 0; tried < 2; i-- {
		home, anchors := nth(i), net.Node(nth(i)).Status().Anchors
		dark := serving[slices.IndexFunc(serving, func(name identity.Name) bool { return name.ID()|1 == anchors[0] })]
		if len(anchors) < 2 || slices.Contains(serving, home) || net.Node(dark) == nil || slices.ContainsFunc(net.Node(home).Status().Friends,
			func(f node.FriendStatus) bool { return net.Node(f.Name) == nil || f.Name == dark }) {
			continue
		}
		net.Kill(home)
		net.Kill(dark)
		net.Run(30 * time.Second)
		net.Send(nth(tried), offer(home, 100))
		net.Run(15 * time.Second)
		net.Start(home)
		if net.Run(2 * time.Second); len(net.Inbox(home)) != 1 {
			t.Errorf("%s has had no letter 2 s after its start", home)
		}
		tried++
	}
}

func TestAStaleOrDamagedCacheCostsOnlyTime(t *testing.T) {
	long.Test(t)
	const side = 12
	for seed := range uint64(2) {
		// The stale files are of the same nodes in another order, so their anchors, pages and correspondents are all wrong.
		dice, links := rand.New(rand.NewPCG(seed, 1)), grid(side)
		order, moved := dice.Perm(side*side), map[identity.Name]identity.Name{}
		for i, j := range order {
			moved[nth(i)] = nth(j)
		}
		for i := range links {
			links[i].A, links[i].B = moved[links[i].A], moved[links[i].B]
		}
		other, net := settled(t, seed, links...), settled(t, seed, grid(side)...)
		for i := range side {
			deliver(t, other, nth(i), nth(side*side-1-i), 2*time.Second)
		}
		other.Run(70 * time.Second)
		for i, name := range net.Names() {
			files, _ := net.Cache(name)
			stale, _ := other.Cache(name)
			net.Kill(name)
			maps.Copy(files, stale)
			if i%5 == 4 {
				spoil(files, dice)
			}
			net.Start(name)
		}
		for i := range side {
			net.Send(nth(i), offer(nth(side*side-1-i), 100))
		}
		net.Run(resumption)
		for i := range side {
			if got := net.Inbox(nth(side*side - 1 - i)); len(got) != 1 {
				t.Errorf("seed %d: %d letters of %s arrived", seed, len(got), nth(i))
			}
		}
		for range side {
			deliver(t, net, nth(dice.IntN(side*side)), nth(dice.IntN(side*side)), 5*time.Second)
		}
	}
}

func spoil(files disk.MemoryCache, dice *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if files[name] = slices.Clone(files[name]); len(files[name]) > 0 {
			files[name][dice.IntN(len(files[name]))]++
		}
	}
}

func TestAnIdleNodeLeavesItsCacheAlone(t *testing.T) {
	net := settled(t, 1, grid(5)...)
	deliver(t, net, "n0", "n24", time.Second)
	saves := func() (total int) {
		for _, name := range net.Names() {
			_, n := net.Cache(name)
			total += n
		}
		return total
	}
	net.Run(15 * time.Minute)
	before := saves()
	if net.Run(time.Hour); saves() != before || before == 0 {
		t.Errorf("%d files were saved at first, and %d while idle", before, saves()-before)
	}
}

func TestALeafOnAThinLinkIsNoLandmark(t *testing.T) {
	const side = 12
	links := grid(side)
	for i := range side * side {
		links = append(links, cable(nth(i), "leaf-"+nth(i), 10*ms, 64))
	}
	for _, name := range landmarks(settled(t, 1, links...)) {
		if name[0] == 'l' {
			t.Errorf("%s serves", name)
		}
	}
}

// A landmark that restarts twice in a few minutes stays away, but a whole town cannot do without.
func TestATownHasLandmarksSoonAfterASecondPowerCut(t *testing.T) {
	long.Test(t)
	net := settled(t, 1, bridgedGrids(1000)...)
	net.Run(20 * time.Second)
	for range 2 {
		for i := range townSize {
			net.CutPower(nth(i))
		}
		net.Run(10 * time.Second)
		for i := range townSize {
			net.Start(nth(i))
		}
		net.Run(25 * time.Second)
	}
	if serving := landmarks(net); !slices.ContainsFunc(serving, func(name identity.Name) bool { return name[0] == 'n' }) {
		t.Errorf("only %v serve", serving)
	}
}

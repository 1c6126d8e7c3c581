package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// divided is a settled network whose directory has that many groups, as if it were large.
func divided(t *testing.T, groups int, seed uint64, links ...sim.Link) *sim.Network {
	t.Helper()
	net, err := sim.New(links, sim.Options{Seed: seed, Groups: groups})
	if err != nil {
		t.Fatal(err)
	}
	if _, ok := net.Settle(sim.SettleLimit); !ok {
		t.Fatal("the network did not settle")
	}
	return net
}

func TestDividedBooksAreSmallerAndFarFirstLettersNoSlower(t *testing.T) {
	long.Test(t)
	const side = 16
	measure := func(groups int) (bytes int, took time.Duration) {
		net := divided(t, groups, 1, grid(side)...)
		net.Run(time.Minute)
		for _, name := range landmarks(net) {
			files, _ := net.Cache(name)
			bytes += len(files["book"])
		}
		began := net.Now()
		for i := range 2 * side {
			deliver(t, net, nth(i), nth(side*side-1-i), time.Second)
		}
		return bytes, net.Now() - began
	}
	wholeBytes, wholeTook := measure(1)
	if bytes, took := measure(8); bytes == 0 || bytes > wholeBytes/2 || took > wholeTook+wholeTook/50 {
		t.Errorf("books take %d bytes and letters %s, against %d and %s", bytes, took, wholeBytes, wholeTook)
	}
}

func TestAPieceThatLacksSomeGroupsFindsItsOwnNames(t *testing.T) {
	long.Test(t)
	const nodes = 150
	for seed, size := range []int{12, 30, 75} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			net, dice := divided(t, 8, uint64(seed), line(nodes)...), rand.New(rand.NewPCG(uint64(seed), 1))
			net.Cut(nth(size-1), nth(size))
			var inside []identity.Name
			for i := range size {
				inside = append(inside, nth((i+size/2)%size))
				net.Send(nth(i), offer(inside[i], 10))
				net.Send(nth(size+dice.IntN(nodes-size)), offer(inside[i], 10))
				net.Run(100 * ms)
			}
			arrive(t, net, 10*time.Second, 1, inside...)
			net.Run(time.Minute)
			for i := range size {
				net.Send(nth((i+2)%size), offer(inside[i], 10))
			}
			arrive(t, net, 2*time.Second, 2, inside...)
			net.Restore(nth(size-1), nth(size))
			arrive(t, net, 15*time.Second, 3, inside...)
		})
	}
}

func TestALongAlertHearsOfArrivalsInEveryGroup(t *testing.T) {
	long.Test(t)
	homes, links := numbered("home", 16), append(line(80), cable("clinic", "n0", 3*ms, clinicKbitPerS))
	for _, home := range homes {
		links = append(links, cable(home, "n79", 3*ms, 1000))
	}
	net := divided(t, 4, 1, links...)
	for _, home := range homes {
		net.Kill(home)
	}
	net.Run(time.Minute)
	alertFromClinic(t, net, "storm", 20, slices.Concat(numbered("off", 5000), homes))
	net.Run(4 * time.Minute)
	expectSpareRadio(t, net)
	for _, home := range homes {
		net.Start(home)
	}
	expectLetters(t, net, homes, 1, 30*time.Second)
}

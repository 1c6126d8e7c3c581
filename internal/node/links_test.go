package node_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/node"
)

func triangle() []sim.Link {
	return []sim.Link{cable("a", "b", 4*ms, 1000), cable("a", "c", 8*ms, 1000), cable("c", "b", 8*ms, 1000)}
}

func TestOneWayCutIsDetouredAtOnce(t *testing.T) {
	for _, cut := range [][2]identity.Name{{"a", "b"}, {"b", "a"}} {
		net := settled(t, 1, triangle()...)
		if m := deliver(t, net, "a", "b", time.Second); m.Hops != 1 {
			t.Fatalf("%d hops before the cut", m.Hops)
		}
		net.CutOneWay(cut[0], cut[1])
		deliver(t, net, "a", "b", 600*ms)
		net.Run(10 * time.Second)
		if m := deliver(t, net, "a", "b", 200*ms); m.Hops != 2 || friendStatus(t, net, "a", "b").Up || friendStatus(t, net, "b", "a").Up {
			t.Fatalf("%d hops, or the link is still up, with %s to %s cut", m.Hops, cut[0], cut[1])
		}
	}
}

func TestLinkFollowsAFriendBehindANAT(t *testing.T) {
	l := cable("inside", "outside", 20*ms, 2000)
	l.OnlyADials = true
	net := settled(t, 1, l)
	for _, fault := range []func(){
		func() { net.Move("inside") },
		func() { net.Kill("inside"); net.Move("inside"); net.Start("inside") },
		func() { net.Kill("outside"); net.Start("outside") },
	} {
		fault()
		net.Run(15 * time.Second)
		deliver(t, net, "outside", "inside", time.Second)
		deliver(t, net, "inside", "outside", time.Second)
	}
}

func TestFlappingLinkIsHeldDown(t *testing.T) {
	net := settled(t, 1, line(4)...)
	net.Send("n0", offer("n3", 10)) // its receipt and resends keep the link under watch
	var answers []*sim.Answer
	for range 100 {
		net.Cut("n1", "n2")
		answers = append(answers, net.Send("n1", offer("n2", 10)))
		net.Run(1500 * ms)
		net.Restore("n1", "n2")
		net.Run(1500 * ms)
	}
	for i, answer := range answers {
		if answer.Err != nil {
			t.Errorf("offer %d: %v", i, answer.Err)
		}
	}
	if deaths := friendStatus(t, net, "n1", "n2").Deaths; deaths == 0 || deaths > 25 {
		t.Errorf("the link left the circuit %d times", deaths)
	}
	if !net.RunUntil(30*time.Second, func() bool { return len(net.Inbox("n2")) == 100 }) {
		t.Fatalf("%d of 100 messages arrived", len(net.Inbox("n2")))
	}
	deliver(t, net, "n0", "n3", 5*time.Second)
}

func TestTrafficLeavesAPathThatHasSlowed(t *testing.T) {
	net := settled(t, 1,
		cable("from", "best", 10*ms, 1000), cable("best", "to", 10*ms, 1000),
		cable("from", "other", 19*ms, 1000), cable("other", "to", 19*ms, 1000))
	if via := trace(t, net, "from", "to").Path[0]; via != "best" {
		t.Fatalf("the way is by %s", via)
	}
	for _, end := range []identity.Name{"from", "to"} {
		net.Change(end, "best", func(c *radio.Conditions) { c.Delay *= 3 })
	}
	for range 30 {
		deliver(t, net, "from", "to", time.Second)
		net.Run(time.Second)
	}
	if via := trace(t, net, "from", "to").Path[0]; via != "other" || net.FalseLinkDeaths() > 0 {
		t.Fatalf("the way is by %s, after %d false deaths", via, net.FalseLinkDeaths())
	}
}

// The destination's field reaches the sender only by the link that slows, and no voltage in it changes further up.
func TestTrafficLeavesAPathThatHasSlowedAtAFieldsRim(t *testing.T) {
	for seed := range uint64(4) {
		net := settled(t, seed,
			cable("from", "best", 10*ms, 1000), cable("best", "to", 10*ms, 1000),
			cable("from", "other", 19*ms, 1000), cable("other", "to", 19*ms, 1000))
		net.Change("from", "best", func(c *radio.Conditions) { c.Delay *= 6 })
		for range 30 {
			deliver(t, net, "from", "to", time.Second)
			net.Run(time.Second)
		}
		if via := trace(t, net, "from", "to").Path[0]; via != "other" {
			t.Fatalf("seed %d: the way is by %s", seed, via)
		}
	}
}

// A machine that is short of processor time delays packets at random. If that caused adverts, it would get worse.
func TestJitterCausesFewAdverts(t *testing.T) {
	long.Test(t)
	links, dice := grid(8), rand.New(rand.NewPCG(1, 1))
	net := settled(t, 1, links...)
	before := advertsSent(net)["n27"]
	for range 120 {
		extra := time.Duration(dice.IntN(3)) * 30 * ms
		for _, l := range links {
			net.Change(l.A, l.B, func(c *radio.Conditions) { c.Delay = l.Delay + extra })
		}
		for i := range 64 {
			net.Send(nth(i), offer(nth(dice.IntN(64)), 10))
		}
		net.Run(500 * ms)
	}
	if sent := advertsSent(net)["n27"] - before; sent > before {
		t.Errorf("a minute of jitter caused %d adverts at a node, and the cold start %d", sent, before)
	}
}

func TestLinkCopesWithAMissingOrWrongRate(t *testing.T) {
	for name, c := range map[string]struct {
		told, real float64
	}{"missing and slow": {0, 100}, "missing and fast": {0, 8000}, "far too high": {20000, 250}} {
		l := cable("a", "b", 10*ms, max(c.told, c.real))
		l.UnknownRate = c.told == 0
		net := settled(t, 1, l)
		net.Change("a", "b", func(conditions *radio.Conditions) { conditions.KbitPerS = c.real })
		const size = 64 << 10
		airtime := time.Duration(2 * size * 8 / c.real * float64(ms)) // the only friend is also the keeper
		for range 3 {
			deliverSize(t, net, "a", "b", size, 3*airtime+time.Second)
		}
		if counters := net.Counters("a", "b"); counters.Overflow > counters.Packets/10 || net.FalseLinkDeaths() > 0 {
			t.Errorf("%s: %+v, and %d false deaths", name, counters, net.FalseLinkDeaths())
		}
	}
}

func TestFriendsChangeWithoutARestart(t *testing.T) {
	net := settled(t, 1, triangle()...)
	all := net.Friends("a")
	set := func(friends []node.Friend) (err error) {
		net.Do("a", func(n *node.Node, now time.Duration) { err = n.SetFriends(now, friends) })
		net.Run(10 * time.Second)
		return err
	}
	if err := set(all[1:]); err != nil || deliver(t, net, "b", "a", time.Second).Hops != 2 {
		t.Fatalf("a removed friend is still linked (%v)", err)
	}
	if err := set(all); err != nil || deliver(t, net, "b", "a", time.Second).Hops != 1 {
		t.Fatalf("an added friend is not linked (%v)", err)
	}
	foreign := slices.Clone(all)
	foreign[0].Certificate.Name = "mallory"
	if set(foreign) == nil || set(append(all, all[0])) == nil || !friendStatus(t, net, "a", "b").Up {
		t.Fatal("a bad list of friends was taken")
	}
}

func TestLinkThatLosesHalfItsPacketsStaysInTheCircuit(t *testing.T) {
	lossy := cable("a", "b", 20*ms, 250)
	lossy.Loss = 0.5
	net := settled(t, 1, lossy)
	net.Run(2 * time.Minute)
	before := net.FalseLinkDeaths()
	net.Run(20 * time.Minute)
	if deaths, loss := net.FalseLinkDeaths()-before, friendStatus(t, net, "a", "b").Loss; deaths > 2 || loss < 0.38 {
		t.Fatalf("it was given up %d times, and its loss was measured as %.2f", deaths, loss)
	}
}

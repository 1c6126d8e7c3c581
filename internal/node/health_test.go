package node_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mesh/health"
	"harborline.example/voltmesh/internal/node"
)

func makeOffice(t testing.TB, net *sim.Network, office identity.Name) {
	if err := net.Proclaim(office, net.HealthRight(office)); err != nil {
		t.Fatal(err)
	}
	net.Run(5 * time.Second)
}

// sweep calls meanwhile once a second.
func sweep(t testing.TB, net *sim.Network, office identity.Name, names []identity.Name, most time.Duration, meanwhile func(health.Progress)) health.Progress {
	t.Helper()
	if err := net.BeginSweep(office, names, most); err != nil {
		t.Fatal(err)
	}
	for p := net.Sweep(office, false); !p.Over; p = net.Sweep(office, false) {
		if net.Run(time.Second); meanwhile != nil {
			meanwhile(p)
		}
	}
	return net.Sweep(office, true)
}

func diskWork(net *sim.Network) (writes int) {
	for _, name := range net.Names() {
		_, saves := net.Cache(name)
		writes += net.Writes(name) + saves
	}
	return writes
}

func TestAnOfficeLearnsWhoIsUpAndWritesNothing(t *testing.T) {
	for seed := range uint64(4) {
		net := settledWith(t, sim.Options{Seed: seed, Groups: int(seed % 2 * 4)}, randomGraph(rand.New(rand.NewPCG(seed, 1)), 60, 90)...)
		if err := net.BeginSweep(nth(0), net.Names(), time.Minute); !errors.Is(err, health.ErrNotAllowed) {
			t.Fatal(err)
		}
		makeOffice(t, net, nth(0))
		net.Run(10 * time.Minute)
		before := diskWork(net)
		if p := sweep(t, net, nth(0), net.Names(), time.Minute, nil); p.Counts[health.Answered] != 60 || p.Took > 3*time.Second {
			t.Fatalf("seed %d: %v after %s", seed, p.Counts, p.Took)
		}
		if net.Run(3 * time.Minute); diskWork(net) != before {
			t.Errorf("seed %d: %d writes", seed, diskWork(net)-before)
		}

		net.Kill(nth(59))
		for _, n := range sweep(t, net, nth(0), append(net.Names(), "mistyped"), time.Minute, nil).Nodes {
			if off := n.Name == nth(59) || n.Name == "mistyped"; off != (n.State == health.Silent) || !off && n.Report.Friends != len(net.Friends(n.Name)) {
				t.Errorf("seed %d: %s is %s, with %+v", seed, n.Name, n.State, n.Report)
			}
		}
	}
}

func TestNodesAnswerOnlyWhileTheOfficeHasTheRight(t *testing.T) {
	for name, end := range map[string]func(*sim.Network){
		"taken away": func(net *sim.Network) { net.Proclaim(nth(2), net.Decree(identity.HealthDecree, "n0", 2, "")) },
		"revoked":    func(net *sim.Network) { net.Announce(nth(2), net.Revoke(nth(0))) },
	} {
		net := settled(t, 1, line(3)...)
		makeOffice(t, net, nth(0))
		end(net) // the office has yet to hear of it
		if p := sweep(t, net, nth(0), []identity.Name{nth(2)}, time.Minute, nil); p.Counts[health.Answered] > 0 {
			t.Errorf("%s: the node has answered", name)
		}
		if err := net.BeginSweep(nth(0), net.Names(), time.Minute); name == "taken away" && err == nil {
			t.Error("the office may still ask")
		}
	}
}

// withHamlet hangs some homes on one slow link, beside a grid.
func withHamlet(side, homes int, kbitPerS float64) (links []sim.Link, hamlet []identity.Name) {
	links = grid(side)
	for i := range homes {
		if hamlet = append(hamlet, identity.Name(fmt.Sprint("hamlet-", i))); i > 0 {
			links = append(links, cable(hamlet[i/2], hamlet[i], 2*ms, 10_000))
		}
	}
	return append(links, cable(nth(side), hamlet[0], 50*ms, kbitPerS)), hamlet
}

func TestNamesBehindASlowRadioWaitAndTakeATwentiethOfIt(t *testing.T) {
	for _, c := range []struct {
		side, homes int
		kbitPerS    float64
	}{{4, 1, 2}, {4, 10, 10}, {13, 20, 5}, {13, 20, 40}} {
		links, hamlet := withHamlet(c.side, c.homes, c.kbitPerS)
		net := settled(t, 1, links...)
		makeOffice(t, net, nth(0))
		net.Run(10 * time.Minute)
		carried := func() float64 {
			both := net.Counters(nth(c.side), hamlet[0])
			both.Add(net.Counters(hamlet[0], nth(c.side)))
			return float64(both.ControlBytes + both.OtherBytes)
		}
		start := carried()
		net.Run(10 * time.Minute)
		idle, start := (carried()-start)/600, carried()
		p := sweep(t, net, nth(0), net.Names(), 20*time.Minute, func(p health.Progress) {
			if p.Counts[health.Silent] > 0 || p.Took > 5*time.Second && p.Counts[health.Answered] < c.side*c.side {
				t.Fatalf("%+v: %v after %s", c, p.Counts, p.Took)
			}
		})
		// The last question has paid for a turn that the sweep does not wait out.
		share := (carried() - start - idle*p.Took.Seconds()) * float64(c.homes-1) / float64(c.homes) / p.Took.Seconds() / (c.kbitPerS * 125)
		if t.Logf("%+v: %s, %.1f%% of the link", c, p.Took, 100*share); p.Counts[health.Waiting] > 0 || share > 0.05 {
			t.Errorf("%+v: %v", c, p.Counts)
		}

		last := hamlet[len(hamlet)-1]
		net.Kill(last)
		if p := sweep(t, net, nth(0), []identity.Name{last}, 20*time.Minute, nil); p.Counts[health.Silent] != 1 {
			t.Errorf("%+v: a home that is off has %v", c, p.Counts)
		}
	}
}

func TestAnOfficeBehindASlowRadioSeesItsVillageAtOnce(t *testing.T) {
	links, hamlet := withHamlet(13, 6, 5)
	net := settled(t, 1, links...)
	makeOffice(t, net, hamlet[0])
	for _, n := range sweep(t, net, hamlet[0], net.Names(), 5*time.Second, nil).Nodes {
		if n.State == health.Silent || n.State != health.Answered && slices.Contains(hamlet, n.Name) {
			t.Errorf("%s is %s", n.Name, n.State)
		}
	}
}

// cutOff checks as a daemon does, and returns the nodes that then say that they are cut off.
func cutOff(net *sim.Network, after time.Duration) (names []identity.Name) {
	for range after / (5 * time.Second) {
		for _, name := range net.Names() {
			if net.Running(name) {
				net.Do(name, (*node.Node).CheckReach)
			}
		}
		net.Run(5 * time.Second)
	}
	return slices.DeleteFunc(net.Names(), func(name identity.Name) bool { return !net.Running(name) || !net.Node(name).Status().Reach.CutOff() })
}

func TestOnlyATownThatIsCutOffSaysSo(t *testing.T) {
	for _, c := range []struct{ side, homes int }{{2, 3}, {3, 4}, {4, 8}, {9, 30}, {20, 30}} {
		links, town := withHamlet(c.side, c.homes, 10_000)
		net := settled(t, 1, links...)
		if said := cutOff(net, 15*time.Second); len(said) > 0 {
			t.Fatalf("%+v: %v, with no cut", c, said)
		}
		net.Cut(nth(c.side), town[0])
		if said := cutOff(net, 30*time.Second); !slices.Equal(said, town) {
			t.Errorf("%+v: %v", c, said)
		}
		net.Restore(nth(c.side), town[0])
		net.Kill(landmarks(net)[0])
		net.Run(time.Second)
		net.Start(slices.DeleteFunc(net.Names(), net.Running)[0])
		if said := cutOff(net, time.Minute); len(said) > 0 {
			t.Errorf("%+v: %v, after the repair", c, said)
		}
	}
}

func TestANodeThatRestartsInACutOffTownSaysSoWithNoFalseSince(t *testing.T) {
	for _, c := range []struct{ side, homes int }{{3, 4}, {9, 30}} {
		links, town := withHamlet(c.side, c.homes, 10_000)
		net := settled(t, 1, links...)
		restart := func(name identity.Name) { net.Kill(name); net.Start(name) }
		cutOff(net, 15*time.Second)
		restart(town[1])
		for range 18 {
			if said := cutOff(net, 5*time.Second); len(said) > 0 {
				t.Fatalf("%+v: %v, after a restart with no cut", c, said)
			}
		}
		files, _ := net.Cache(town[2])
		saved := &files["usual"][0]
		net.Cut(nth(c.side), town[0])
		cutOff(net, 5*time.Minute)
		if r := net.Node(town[1]).Status().Reach; !r.CutOff() || r.OrEarlier {
			t.Errorf("%+v: a node that saw the cut has %+v", c, r)
		}
		for range 2 {
			restart(town[1])
			if said, r := cutOff(net, 70*time.Second), net.Node(town[1]).Status().Reach; !slices.Equal(said, town) || !r.OrEarlier {
				t.Errorf("%+v: %v say so, and the one that has restarted has %+v", c, said, r)
			}
		}
		if saved != &files["usual"][0] {
			t.Errorf("%+v: the size was saved again, though the network has not grown", c)
		}
		net.Restore(nth(c.side), town[0])
		if said := cutOff(net, time.Minute); len(said) > 0 {
			t.Errorf("%+v: %v, after the repair", c, said)
		}
	}
}

func TestANodeThatDidNotCheckDoesNotDateACutByItsNextCheck(t *testing.T) {
	links, town := withHamlet(3, 4, 10_000)
	net := settled(t, 1, links...)
	cutOff(net, 15*time.Second)
	net.Cut(nth(3), town[0])
	net.Run(10 * time.Minute)
	if said, r := cutOff(net, 10*time.Second), net.Node(town[1]).Status().Reach; !slices.Equal(said, town) || !r.OrEarlier {
		t.Errorf("%v say so, and one has %+v", said, r)
	}
}

// BenchmarkSweep asks a whole coast from its first name, of which VOLTMESH_NODES gives the size. Then a tenth of the nodes are off.
func BenchmarkSweep(b *testing.B) {
	nodes, _ := strconv.Atoi(os.Getenv("VOLTMESH_NODES"))
	coast, err := gen.Coast(gen.Options{Nodes: cmp.Or(nodes, 200), Weather: "calm", Load: 1, Seconds: 1, Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		net, err := sim.FromScenario(coast, sim.Options{Seed: 1})
		if err != nil {
			b.Fatal(err)
		}
		net.ColdStart()
		names := net.Names()
		office := names[0]
		makeOffice(b, net, office)
		p := sweep(b, net, office, names, 5*time.Minute, nil)
		b.ReportMetric(p.Took.Seconds(), "s")
		b.ReportMetric(float64(len(names)-p.Counts[health.Answered]), "unanswered")
		for i := 9; i < len(names); i += 10 {
			net.Kill(names[i])
		}
		net.Run(20 * time.Second)
		p = sweep(b, net, office, names, 5*time.Minute, nil)
		b.ReportMetric(p.Took.Seconds(), "s-with-a-tenth-off")
		b.ReportMetric(float64(p.Counts[health.Silent]), "silent")
	}
}

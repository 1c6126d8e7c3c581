package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

// withNamesake has not run yet. The node that the lab calls second has the name of first.
func withNamesake(t *testing.T, options sim.Options, first, second identity.Name, links ...sim.Link) *sim.Network {
	t.Helper()
	net, err := sim.New(links, options)
	if err != nil {
		t.Fatal(err)
	}
	net.EnrolAgain(second, first)
	return net
}

func warnedOf(net *sim.Network, name identity.Name, nodes ...identity.Name) bool {
	return !slices.ContainsFunc(nodes, func(at identity.Name) bool { return !slices.Contains(net.Node(at).Status().Conflicts, name) })
}

// namesakesApart is a line that has been cut in the middle from the start. The homes at its ends are both n0.
func namesakesApart(t *testing.T, options sim.Options, nodes int) (net *sim.Network, other identity.Name, rejoin func()) {
	other = nth(nodes - 1)
	net = withNamesake(t, options, "n0", other, line(nodes)...)
	net.Cut(nth(nodes/2-1), nth(nodes/2))
	net.Run(2 * time.Minute)
	return net, other, func() {
		t.Helper()
		net.Restore(nth(nodes/2-1), nth(nodes/2))
		if !net.RunUntil(time.Minute, func() bool { return warnedOf(net, "n0", "n0", other) }) {
			t.Fatal("the homes are not warned")
		}
	}
}

func TestNeitherOfTwoHomesWithOneNameGetsAStrangersMail(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const side = 6
			other, dice := nth(side*side-1), rand.New(rand.NewPCG(seed, 1))
			net := withNamesake(t, sim.Options{Seed: seed, Groups: 1 << (seed % 3)}, "n0", other, grid(side)...)
			if !net.RunUntil(time.Minute, func() bool { return warnedOf(net, "n0", "n0", other) }) {
				t.Fatal("the homes are not warned")
			}
			net.Run(5 * time.Second)
			sender := nth(2*side + dice.IntN(2*side))
			if warnedOf(net, "n0", sender) {
				t.Error("a node is warned that has nothing to do with the name")
			}
			net.Send(sender, offer("n0", 10))
			net.Send(other, offer(nth(2), 10))
			net.Run(time.Minute)
			if got := len(net.Inbox("n0")) + len(net.Inbox(other)) + len(net.Inbox(nth(2))); got > 0 || !warnedOf(net, "n0", sender) {
				t.Fatalf("%d letters have arrived, and the sender's status has %v", got, net.Node(sender).Status().Conflicts)
			}
			if _, err := tryTrace(net, sender, "n0"); !errors.Is(err, node.BarredError{Name: "n0", Bar: node.Conflict}) {
				t.Errorf("a trace gives %v", err)
			}

			net.Kill("n0")
			net.Replace("n0")
			net.Start("n0")
			net.Run(2 * time.Minute)
			if len(net.Inbox("n0")) != 1 || len(net.Inbox(other)) != 0 {
				t.Errorf("after a replacement the homes have %d and %d letters", len(net.Inbox("n0")), len(net.Inbox(other)))
			}
			for _, name := range net.Names() {
				if name != other && warnedOf(net, "n0", name) {
					t.Errorf("%s is still warned", name)
				}
			}
		})
	}
}

func TestASenderKeepsToTheHomeThatItHasWrittenTo(t *testing.T) {
	net, other, rejoin := namesakesApart(t, sim.Options{Seed: 1}, 12)
	deliver(t, net, "n3", "n0", 10*time.Second)
	rejoin()
	if !warnedOf(net, "n0", "n3") {
		t.Error("the sender is not warned")
	}
	deliver(t, net, "n3", "n0", 10*time.Second)
	net.Run(5 * time.Second)
	net.Kill("n3")
	net.Start("n3")
	net.Run(10 * time.Second)
	deliver(t, net, "n3", "n0", 10*time.Second)

	net.Kill("n0") // every way to the name now leads to the other home
	net.Send("n3", offer("n0", 10))
	if net.Run(5 * time.Minute); len(net.Inbox(other)) > 0 {
		t.Error("the other home got the letter")
	}
	net.Start("n0")
	if !net.RunUntil(2*time.Minute, func() bool { return len(net.Inbox("n0")) == 4 }) {
		t.Errorf("the first home has %d letters", len(net.Inbox("n0")))
	}
}

func TestAConflictOutlastsABlackoutAfterWhichOneHomeStaysOff(t *testing.T) {
	net, other, rejoin := namesakesApart(t, sim.Options{Seed: 2}, 12)
	rejoin()
	net.Run(5 * time.Second)
	for _, name := range net.Names() {
		net.CutPower(name)
	}
	net.Wipe("n8") // its friends tell it
	for _, name := range net.Names()[1:] {
		net.Start(name)
	}
	net.Run(30 * time.Second)
	for _, sender := range []identity.Name{"n4", "n8"} {
		if bar := net.Node(sender).Barred("n0"); bar != node.Conflict {
			t.Errorf("at %s the bar is %q", sender, bar)
		}
		net.Send(sender, offer("n0", 10))
	}
	if net.Run(2 * time.Minute); len(net.Inbox(other)) > 0 {
		t.Error("the home that is on got mail")
	}
}

func TestAConflictAddsNoSteadyTraffic(t *testing.T) {
	idle := func(name identity.Name) uint64 {
		net := withNamesake(t, sim.Options{Seed: 3}, name, "n24", grid(5)...)
		net.Run(10 * time.Minute)
		before := net.TotalCounters().Packets
		net.Run(20 * time.Minute)
		return net.TotalCounters().Packets - before
	}
	if with, without := idle("n0"), idle("n24"); with > without+without/50 {
		t.Errorf("an idle network sends %d packets, against %d", with, without)
	}
}

func TestAReplacedKeyIsNoConflict(t *testing.T) {
	net := settled(t, 4, line(8)...)
	deliver(t, net, "n5", "n0", 10*time.Second)
	net.Kill("n5") // it will hear of the new keys late
	net.Kill("n0")
	net.Replace("n0")
	net.Start("n0")
	net.Run(time.Minute)
	net.Start("n5")
	net.Run(10 * time.Second)
	deliver(t, net, "n5", "n0", 30*time.Second)
	for _, name := range net.Names() {
		if warnedOf(net, "n0", name) {
			t.Errorf("%s is warned", name)
		}
	}
}

// One pair of records in 63 has the same stamp, as those of the last four seeds do.
func TestTownsThatRejoinFindTheirNamesakesWhateverTheKeys(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 5, 84, 110, 136} {
		const side = 6
		other := nth(side*side - 1)
		net := withNamesake(t, sim.Options{Seed: seed, Groups: 1 + int(seed%2)}, "n0", other, grid(side)...)
		for i := range side {
			net.Cut(nth(2*side+i), nth(3*side+i))
		}
		net.Run(time.Minute)
		for i := range side {
			net.Restore(nth(2*side+i), nth(3*side+i))
		}
		found := func() bool { return warnedOf(net, "n0", "n0", other) }
		if net.RunUntil(time.Minute, found) {
			continue
		}
		if net.Send(nth(3*side), offer("n0", 10)); !net.RunUntil(30*time.Second, found) {
			t.Errorf("seed %d: the homes are not warned", seed)
		}
	}
}

// The clinic has written to the first home. It loses its disk, and so its cache, while the other home keeps trying to write to it.
func TestASenderThatLosesItsDiskDoesNotTurnToTheOtherHome(t *testing.T) {
	bothWays(t, "it knew of the conflict", func(t *testing.T, knew bool) {
		for seed := uint64(10); seed < 26; seed++ {
			const clinic = "n5"
			net := withNamesake(t, sim.Options{Seed: seed}, "n0", "n11", line(12)...)
			net.Cut("n7", "n8")
			net.Run(2 * time.Minute)
			deliver(t, net, clinic, "n0", 10*time.Second)
			if knew {
				net.Restore("n7", "n8")
				if !net.RunUntil(time.Minute, func() bool { return warnedOf(net, "n0", clinic) }) {
					t.Fatalf("seed %d: the clinic is not warned", seed)
				}
			}
			net.Kill("n0")
			net.Send(clinic, offer("n0", 10))
			net.Send("n11", offer(clinic, 10))
			net.Run(time.Minute)
			net.Kill(clinic)
			net.Wipe(clinic)
			net.Restore("n7", "n8")
			net.Run(30*time.Second + time.Duration(seed)*time.Second)
			for _, friend := range []identity.Name{"n4", "n6"} {
				net.Change(clinic, friend, func(c *radio.Conditions) { c.Loss = 0.1 * float64(seed%4) })
			}
			net.Start(clinic)
			if net.Run(2 * time.Minute); len(net.Inbox("n11"))+len(net.Inbox(clinic)) > 0 {
				t.Errorf("seed %d: the other home has %d letters, and the clinic %d of its", seed, len(net.Inbox("n11")), len(net.Inbox(clinic)))
			}
			net.Kill("n11")
			if net.Start("n0"); !net.RunUntil(3*time.Minute, func() bool { return len(net.Inbox("n0")) == 2 }) {
				t.Errorf("seed %d: the first home has %d letters", seed, len(net.Inbox("n0")))
			}
		}
	})
}

// Nobody can tell the clinic of the conflict, since the first home goes off before the towns rejoin.
func TestANodeThatLosesItsDiskKeepsToItsHomeThoughNobodyKnowsOfTheOther(t *testing.T) {
	const clinic = "n5"
	for _, c := range []struct {
		name     string
		from, to identity.Name
		urgent   bool
		options  sim.Options
	}{
		{name: "it had written", from: clinic, to: "n0"},
		{name: "it had written urgently", from: clinic, to: "n0", urgent: true},
		{name: "it had written without asking", from: clinic, to: "n0", options: sim.Options{Unasked: true}},
		{name: "it had only read", from: "n0", to: clinic},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for c.options.Seed = range uint64(3) {
				net := withNamesake(t, c.options, "n0", "n11", line(12)...)
				net.Cut("n7", "n8")
				net.Run(2 * time.Minute)
				first := offer(c.to, 10)
				first.Urgent = c.urgent
				net.Send(c.from, first)
				net.Run(10 * time.Second)
				net.Kill("n0")
				for i := range 8 { // the town forgets the first home
					net.Kill(nth(i))
					cache, _ := net.Cache(nth(i))
					clear(cache)
				}
				net.Wipe(clinic)
				net.Restore("n7", "n8")
				for i := 2; i < 8; i++ { // its friend has its card
					net.Start(nth(i))
				}
				net.Run(time.Minute)
				had, read := len(net.Inbox("n0")), len(net.Inbox(clinic))
				net.Send(clinic, offer("n0", 10))
				if c.options.Seed%2 == 1 {
					net.Send("n11", offer(clinic, 10))
				}
				if net.Run(2 * time.Minute); had+read != 1 || len(net.Inbox("n11")) > 0 || len(net.Inbox(clinic)) > read {
					t.Fatalf("seed %d: the other home has %d letters, and the clinic %d of its", c.options.Seed, len(net.Inbox("n11")), len(net.Inbox(clinic))-read)
				}
				if !warnedOf(net, "n0", clinic) {
					t.Errorf("seed %d: the clinic is not warned", c.options.Seed)
				}
				net.Kill("n11")
				net.Start("n1")
				if net.Start("n0"); !net.RunUntil(3*time.Minute, func() bool { return len(net.Inbox("n0")) == had+1 }) {
					t.Errorf("seed %d: the first home gets no mail", c.options.Seed)
				}
			}
		})
	}
}

func TestAConflictThatIsFoundWhileTheDiskFailsIsStoredOnceThatIsMended(t *testing.T) {
	t.Parallel()
	const clinic = "n5"
	net := withNamesake(t, sim.Options{Seed: 1}, "n0", "n11", line(12)...)
	net.Cut("n7", "n8")
	net.Run(2 * time.Minute)
	deliver(t, net, clinic, "n0", 10*time.Second)
	net.SetDiskFailing(clinic, true)
	net.Do(clinic, func(n *node.Node, now time.Duration) { readers.Of(n).Add(now, "pager", func(error) {}) }) // the first write to fail
	net.Run(10 * time.Second)
	net.Restore("n7", "n8")
	if !net.RunUntil(time.Minute, func() bool { return warnedOf(net, "n0", clinic) }) {
		t.Fatal("the clinic is not warned")
	}
	net.Run(10 * time.Second)
	net.SetDiskFailing(clinic, false)
	net.Run(time.Minute)
	net.Do(clinic, func(n *node.Node, now time.Duration) {
		if rows, err := n.Rows(now, state.Key{Table: &state.Table{ID: state.KeyChoices}}); len(rows) != 1 {
			t.Errorf("its log has %d conflicts; %v", len(rows), err)
		}
	})
}

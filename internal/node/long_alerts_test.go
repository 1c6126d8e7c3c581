package node_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// homesOffStreets has the clinic and so many homes on the grid.
func homesOffStreets(count int) (homes []identity.Name, links []sim.Link) {
	homes, links = numbered("home", count), append(grid(6), cable("clinic", "n0", 3*ms, 10_000))
	for i, home := range homes {
		links = append(links, cable(home, nth(1+i%35), 3*ms, 1000))
	}
	return homes, links
}

// Both alerts fill the same links, so they differ only by the simulator's jitter, which is under a hundredth.
func TestAnUrgentAlertIsNoSlowerThanAnOrdinaryOneAndRingsEverywhere(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		last, mean := map[bool]time.Duration{}, map[bool]time.Duration{}
		for _, urgent := range []bool{false, true} {
			homes, links := homesOffStreets(200)
			net := settled(t, seed, links...)
			began := net.Now()
			net.Do("clinic", func(n *node.Node, now time.Duration) {
				n.StartAlert(now, mail.Alert{ID: "storm", Key: "storm", Urgent: urgent, Deadline: time.Hour, Names: homes}, func(mail.AlertState, error) {})
			})
			for waiting := slices.Clone(homes); len(waiting) > 0; {
				if net.Run(ms); net.Now()-began > time.Minute {
					t.Fatalf("%d homes lack it", len(waiting))
				}
				mean[urgent] += ms * time.Duration(len(waiting)) / time.Duration(len(homes))
				waiting = slices.DeleteFunc(waiting, func(home identity.Name) bool { return len(net.Inbox(home)) > 0 })
			}
			last[urgent] = net.Now() - began
			expectLetters(t, net, homes, 1, time.Second)
			if slices.ContainsFunc(homes, func(home identity.Name) bool { return net.Inbox(home)[0].Urgent != urgent }) {
				t.Error("some home has the wrong urgency")
			}
		}
		if last[true] > last[false]*101/100 || mean[true] > mean[false]*101/100 {
			t.Errorf("the urgent one took %s (mean %s), and the other %s (%s)", last[true], mean[true], last[false], mean[false])
		}
	})
}

// They are still listed, so only their silence shows that they are off.
func TestHomesThatHaveJustGoneOffGetNoLettersUntilTheyAreBack(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		homes, links := homesOffStreets(800)
		net := settled(t, seed, links...)
		for _, home := range homes {
			net.CutPower(home)
		}
		alertFromClinic(t, net, "storm", 20, slices.Concat(numbered("off", crowd), homes, []identity.Name{"n35"}))
		expectLetters(t, net, []identity.Name{"n35"}, 1, 30*time.Second)
		if net.Run(time.Minute); net.Node("clinic").Status().Mail.Pending > crowd {
			t.Errorf("there are %d letters", net.Node("clinic").Status().Mail.Pending)
		}
		for _, home := range homes {
			net.Start(home)
		}
		expectLetters(t, net, homes, 1, 30*time.Second)
	})
}

// BenchmarkAlertToAbsentNames reports the most live heap that the alert adds, in each stage. A process takes about 4 MiB
// and one and a half times its heap, so mostHeap keeps it well under 24 MiB.
func BenchmarkAlertToAbsentNames(b *testing.B) {
	const names, mostHeap = 40_000, 10 << 20
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for b.Loop() {
		net, err := sim.New(append(grid(2), cable("clinic", "n0", ms, 10_000)), sim.Options{Seed: 1})
		if err != nil {
			b.Fatal(err)
		}
		net.Run(time.Minute)
		before := heap()
		measure := func(stage string, state mail.State) {
			most := 0.0
			for range 30 {
				net.Run(time.Second)
				most = max(most, heap()-before)
			}
			if b.ReportMetric(most/(1<<20), "MiB-"+stage); most > mostHeap {
				b.Errorf("%s, it takes %.0f bytes a name", stage, most/names)
			}
			net.Do("clinic", func(n *node.Node, now time.Duration) {
				if a, err := n.Alert(now, "storm"); a.Counts[mail.Delivered] != 1 || a.Counts[state] < names-crowd {
					b.Fatalf("%s, it has %v, %v", stage, a.Counts, err)
				}
			})
		}
		alertFromClinic(b, net, "storm", 20, append(numbered("home-", names), "n3"))
		measure("running", mail.Unsent)
		net.Kill("clinic")
		net.Start("clinic")
		measure("starting", mail.Unsent)
		net.Kill("clinic")
		net.Wipe("clinic")
		net.Start("clinic")
		measure("catching-up", mail.Unsent)
		net.Do("clinic", func(n *node.Node, now time.Duration) { n.CancelAlert(now, "storm", func(mail.AlertState, error) {}) })
		measure("cancelled", mail.Failed)
	}
}

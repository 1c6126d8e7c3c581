package node_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mesh/bulletin"
	"harborline.example/voltmesh/internal/node"
)

func warn(t testing.TB, net *sim.Network, from identity.Name) (id string) {
	net.Do(from, func(n *node.Node, now time.Duration) {
		var err error
		if id, err = n.Bulletins().Send(now, time.Time{}, bulletin.Offer{Body: make([]byte, bulletin.MaxBody), Lifetime: time.Hour}); err != nil {
			t.Fatal(err)
		}
	})
	return id
}

func warnings(net *sim.Network, at identity.Name) []string {
	page, _ := net.Node(at).Bulletins().Read(0, "")
	return page.InForce
}

func TestBulletinsCrossLossyLinksInOrderAndReachThoseWhoWereAway(t *testing.T) {
	for seed := range uint64(4) {
		links := append(grid(4), cable(nth(15), "cut-off", 40*time.Millisecond, 20))
		for i := range links {
			links[i].Loss = 0.2
		}
		net := settled(t, seed, links...)
		net.Kill(nth(5))
		net.Cut(nth(15), "cut-off")
		if err := net.Allow(nth(0)); err != nil {
			t.Fatal(err)
		}
		sent := []string{warn(t, net, nth(0)), warn(t, net, nth(0)), warn(t, net, nth(0))}
		reach := func(want int) {
			if !net.RunUntil(30*time.Second, func() bool {
				whole := 0
				for _, name := range slices.DeleteFunc(net.Names(), func(name identity.Name) bool { return !net.Running(name) }) {
					got := warnings(net, name)
					if !slices.Equal(got, sent[:len(got)]) {
						t.Fatalf("seed %d: %s has %v of %v", seed, name, got, sent)
					}
					whole += len(got) / len(sent)
				}
				return whole == want
			}) {
				t.Fatalf("seed %d: they have not reached %d nodes", seed, want)
			}
		}
		reach(15)
		net.Kill(nth(0))
		net.Start(nth(5))
		net.Restore(nth(15), "cut-off")
		reach(16)
	}
}

func TestANetworksFirstBulletinWaitsForNoHeartbeat(t *testing.T) {
	net := settled(t, 1, grid(4)...)
	net.Allow(nth(0))
	warn(t, net, nth(0))
	if net.Run(time.Second); len(warnings(net, nth(15))) == 0 {
		t.Error("it has not crossed six idle links")
	}
}

func TestABulletinsAgeCountsItsTimeOnLinks(t *testing.T) {
	const held, ms = 3 * time.Second, time.Millisecond
	for name, hold := range map[string]func(net *sim.Network){
		"a paused relay": func(net *sim.Network) { net.Pause("mast"); net.Run(held); net.Resume("mast") },
		"a short cut":    func(net *sim.Network) { net.Cut("mast", "home"); net.Run(held); net.Restore("mast", "home") },
		"a new session on a long link": func(net *sim.Network) {
			net.Kill("home")
			net.Change("mast", "home", func(c *radio.Conditions) { c.Delay = held / 2 })
			net.Start("home")
		},
		"a new session on a lossy link": func(net *sim.Network) {
			net.Kill("home")
			net.Change("mast", "home", func(c *radio.Conditions) { c.Loss = 0.45 })
			net.Start("home")
		},
	} {
		for seed := range uint64(8) {
			net := settled(t, seed, cable("office", "mast", 20*ms, 10_000), cable("mast", "home", 20*ms, 10_000))
			net.Allow("office")
			net.Run(time.Second)
			sentAt := net.Now()
			warn(t, net, "office")
			if hold(net); !net.RunUntil(30*time.Second, func() bool { return net.Running("home") && len(warnings(net, "home")) > 0 }) {
				t.Errorf("%s, seed %d: it has not come", name, seed)
				continue
			}
			net.Do("home", func(n *node.Node, now time.Duration) {
				page, _ := n.Bulletins().Read(now, "")
				if wrong := page.Bulletins[0].Age - (net.Now() - sentAt); wrong < -100*ms || wrong > 10*ms {
					t.Errorf("%s, seed %d: its age is out by %s", name, seed, wrong)
				}
			})
		}
	}
}

var (
	warnedNodes = flag.Int("bulletin.nodes", 200, "the size of BenchmarkBulletin's coast")
	warnedSeed  = flag.Uint64("bulletin.seed", 1, "its seed")
	unwarned    = flag.Bool("bulletin.none", false, "play the same storm with no bulletin")
)

// joinedTo lists the running nodes that links which are up join to one.
func joinedTo(net *sim.Network, to identity.Name) []identity.Name {
	found, seen := []identity.Name{to}, map[identity.Name]bool{to: true}
	for i := 0; i < len(found); i++ {
		for _, f := range net.Node(found[i]).Status().Friends {
			if f.Up && !seen[f.Name] && net.Running(f.Name) {
				found, seen[f.Name] = append(found, f.Name), true
			}
		}
	}
	return found
}

// BenchmarkBulletin sends the longest bulletin in a storm, just as a tenth of all links fail.
func BenchmarkBulletin(b *testing.B) {
	const seconds, watched, step = 40, 6 * time.Second, 20 * time.Millisecond
	for b.Loop() {
		s, err := gen.Coast(gen.Options{Nodes: *warnedNodes, Weather: "storm", Load: 1, Seconds: seconds, Seed: *warnedSeed})
		if err != nil {
			b.Fatal(err)
		}
		net, err := sim.FromScenario(s, sim.Options{Seed: *warnedSeed})
		if err != nil {
			b.Fatal(err)
		}
		office := net.Names()[0]
		if !*unwarned {
			net.Allow(office)
		}
		net.ColdStart()
		net.Play()
		net.Run(seconds * time.Second / 4)
		if !*unwarned {
			before, took, away := joinedTo(net, office), map[identity.Name]time.Duration{}, map[identity.Name]bool{}
			warn(b, net, office)
			for at := step; at <= watched; at += step {
				net.Run(step)
				for _, name := range before {
					if !net.Running(name) {
						away[name] = true
					} else if took[name] == at-step && len(warnings(net, name)) == 0 {
						took[name] = at
					}
				}
			}
			var waits []time.Duration
			slices.Sort(before)
			for _, name := range joinedTo(net, office) {
				if _, was := slices.BinarySearch(before, name); was && !away[name] {
					waits = append(waits, took[name]+step)
				}
			}
			slices.Sort(waits)
			b.ReportMetric(float64(len(waits)), "nodes")
			for unit, share := range map[string]int{"p50-ms": 500, "p99.9-ms": 999, "last-ms": 1000} {
				b.ReportMetric(float64(waits[(len(waits)-1)*share/1000].Milliseconds()), unit)
			}
		}
		report, err := check.Judge(s, net.Finish())
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(*report.P99Ms, "mail-p99-ms")
		b.ReportMetric(*report.Worst10sP99Ms, "mail-worst-10s-ms")
		b.ReportMetric(float64(report.Violations.Total()), "violations")
	}
}

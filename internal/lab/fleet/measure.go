//go:build linux

package fleet

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	traceSample  = 500 // on all machines together
	tracesAtOnce = 128
	traceTime    = 3 * time.Second
)

// measure collects this lab's figures since time 0. Bytes and processor time come first, so that they leave out the
// cost of collecting.
func (r *run) measure(ctx context.Context) history.Measures {
	measures := history.Measures{Settle: r.settled, FalseLinkDeaths: new(int), Channels: r.meters.Periods()}
	measures.Memory, measures.Load = r.samplesSoFar()
	if r.settled != nil {
		measures.Machines = []history.Machine{{Index: r.machine(), Settle: *r.settled}}
	}
	r.counts["lab_cpu_s"] = (labCPU() - r.labCPUAt0).Seconds()
	for i, flow := range r.flows() {
		flow.Control -= r.flowsAt0[i].Control
		flow.Other -= r.flowsAt0[i].Other
		flow.Drops -= r.flowsAt0[i].Drops
		measures.Flows = append(measures.Flows, flow)
	}
	r.countRelay("")
	var mu sync.Mutex
	var commits uint64
	_ = r.each(func(m *member) error {
		m.noticeCrash()
		process := m.process()
		node, deaths := m.account(ctx)
		process.Machine = r.machine()
		process.Commits, process.Committing = m.commits()
		mu.Lock()
		defer mu.Unlock()
		measures.Processes = append(measures.Processes, process)
		commits += process.Commits
		measures.Nodes = append(measures.Nodes, node)
		*measures.FalseLinkDeaths += r.falseDeaths(m.node, deaths)
		return nil
	})
	r.counts[history.CountCommits] = float64(commits)
	r.counts[countCrashes] = float64(r.crashes.Load())
	r.counts[countSurprises] = float64(r.surprises.Load())
	measures.Counts = maps.Clone(r.counts)
	return measures
}

// labCPU is the processor time that the lab itself has used.
func labCPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for other arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// flows is what this machine's nodes have sent since the launch, always in the same order.
func (r *run) flows() (flows []history.Flow) {
	for link, both := range r.relay.Counters() {
		for way, from := range [2]int{r.scenario.Links[link].A, r.scenario.Links[link].B} {
			if c := both[way]; r.byNode[from] != nil {
				flows = append(flows, history.Flow{Link: link, Back: way == 1, Control: c.ControlBytes, Other: c.OtherBytes, Drops: c.Overflow})
			}
		}
	}
	return flows
}

// falseDeaths is a lower bound: each outage of a link excuses one death, whether or not it caused one.
func (r *run) falseDeaths(node int, deaths map[string]int) (count int) {
	for _, edge := range r.edges[node] {
		if r.scenario.Links[edge.Link].Usable() {
			count += max(0, deaths[r.scenario.Nodes[edge.Friend].Name]-len(r.timeline.Links[edge.Link]))
		}
	}
	return count
}

// traceSample traces between the ends of random rows, or between random nodes if there are no rows.
func (r *run) traceSample(ctx context.Context, end time.Duration, into *history.Measures) {
	random, paths := rand.New(rand.NewPCG(r.Seed, 0)), r.scenario.Paths()
	ctx, cancel := context.WithTimeout(ctx, traceTime)
	defer cancel()
	var mu sync.Mutex
	var tracing errgroup.Group
	tracing.SetLimit(tracesAtOnce)
	for range traceSample {
		row := scenario.Row{From: random.IntN(len(r.byNode)), To: random.IntN(len(r.byNode))}
		if traffic := r.scenario.Traffic; len(traffic) > 0 {
			row = traffic[random.IntN(len(traffic))]
		}
		if r.byNode[row.From] == nil || ctx.Err() != nil {
			continue
		}
		b := r.byNode[row.From].running()
		least, joined := paths.LeastDelay(row.From, row.To, end)
		if b == nil || !joined || least == 0 {
			continue
		}
		tracing.Go(func() error {
			route, err := b.client.Trace(ctx, r.scenario.Nodes[row.To].Name)
			delay, whole := r.delayOf(row.From, route)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && whole {
				into.Stretch = append(into.Stretch, history.Stretch{Path: delay, Least: least})
			} else {
				into.Counts["traces_unanswered"]++
			}
			return nil
		})
	}
	_ = tracing.Wait()
}

// delayOf adds up the scenario's delays along a route. It reports false unless every hop is named and is a link.
func (r *run) delayOf(from int, route client.Route) (delay time.Duration, whole bool) {
	for _, name := range route.Path {
		i := slices.IndexFunc(r.edges[from], func(e scenario.Edge) bool { return r.scenario.Nodes[e.Friend].Name == name })
		if i < 0 {
			return 0, false
		}
		edge := r.edges[from][i]
		from, delay = edge.Friend, delay+r.scenario.Links[edge.Link].Delay
	}
	return delay, len(route.Path) == route.Hops
}

// countRelay adds the relay's health since it was last asked.
func (r *run) countRelay(prefix string) {
	h := r.relay.TakeHealth()
	r.counts[prefix+countPackets] += float64(h.Packets)
	r.counts[prefix+countLate] += float64(h.Late)
	r.counts[prefix+countOverflows] += float64(h.Overflows)
	r.counts[prefix+"relay_lateness_ms"] += h.Lateness.Seconds() * 1000
	r.counts[prefix+"relay_strays"] += float64(h.Strays)
	r.log.Printf("The lab's relay passed %d packets, %s late on average and %s at worst, and dropped %d.", h.Packets,
		(h.Lateness / time.Duration(max(h.Packets, 1))).Round(time.Microsecond), h.WorstLateness.Round(time.Microsecond), h.Overflows)
}

//go:build linux

package fleet

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"net/netip"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/fleet/udprelay"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// settleCheck is how long before time 0 a machine looks whether its nodes have settled.
const settleCheck = 2 * time.Second

// A Spread makes a run one machine's share of a larger one. All machines give the same values, but for Index.
type Spread struct {
	Machines []netip.AddrPort // see ReadHosts
	Index    int
	Start    time.Time     // time 0
	Overtime time.Duration // how long the run goes on after the last row
}

// trunk works out who runs what. It returns nil for a run on one machine.
func (p *Spread) trunk(s *scenario.Scenario, seed uint64) (*udprelay.TrunkConfig, error) {
	switch {
	case p == nil:
		return nil, nil
	case p.Index < 0 || p.Index >= len(p.Machines):
		return nil, fmt.Errorf("the index is %d, but the hosts file lists machines 0 to %d", p.Index, len(p.Machines)-1)
	case time.Until(p.Start) <= 0:
		return nil, fmt.Errorf("the start time %s has passed", p.Start.Format(time.RFC3339))
	}
	run := fnv.New64a()
	fmt.Fprint(run, s.Fingerprint(), seed, p.Start.UnixNano(), len(p.Machines))
	return &udprelay.TrunkConfig{Machines: p.Machines, Index: p.Index, MachineOf: shares(s, len(p.Machines)), Run: run.Sum64()}, nil
}

// shares gives each node a machine. It lines the nodes up by town and from west to east, and cuts the line into
// equal parts. A cut moves to the border of a town if that is within an eighth of a part.
func shares(s *scenario.Scenario, machines int) (machineOf []int) {
	line := make([]int, len(s.Nodes))
	for node := range line {
		line[node] = node
	}
	slices.SortStableFunc(line, func(a, b int) int {
		return cmp.Or(cmp.Compare(s.Nodes[a].Town, s.Nodes[b].Town), cmp.Compare(s.Nodes[a].X, s.Nodes[b].X))
	})
	cutNear := func(even int) int {
		for distance := range len(line)/machines/8 + 1 {
			for _, cut := range [2]int{even - distance, even + distance} {
				if cut == 0 || cut == len(line) || s.Nodes[line[cut-1]].Town != s.Nodes[line[cut]].Town {
					return cut
				}
			}
		}
		return even
	}
	machineOf = make([]int, len(line))
	for machine, first := 0, 0; machine < machines; machine++ {
		cut := cutNear((machine + 1) * len(line) / machines)
		for _, node := range line[first:cut] {
			machineOf[node] = machine
		}
		first = cut
	}
	return machineOf
}

// awaitStart waits until just before the agreed time 0. One machine cannot see the whole network settle,
// so it only notes whether its own nodes have.
func (r *run) awaitStart(ctx context.Context) error {
	r.log.Printf("Time 0 is in %.0f s.", time.Until(r.spread.Start).Seconds())
	for time.Until(r.spread.Start) > settleCheck && r.crashes.Load() == 0 && sleep(ctx, settlePoll) {
	}
	if r.crashes.Load() > 0 {
		return errCrashedEarly
	}
	r.counts[countUnsettled] = float64(len(r.unsettled(ctx, r.pieces())))
	return context.Cause(ctx)
}

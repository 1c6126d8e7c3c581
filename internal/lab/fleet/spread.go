//go:build linux

package fleet

import (
	"context"
	"fmt"
	"hash/fnv"
	"net/netip"
	"time"

	"harborline.example/voltmesh/internal/lab/fleet/journal"
	"harborline.example/voltmesh/internal/lab/fleet/udprelay"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A Spread makes a run one machine's share of a larger one. All machines give the same values, but for Index
// and Journal.
type Spread struct {
	Machines []netip.AddrPort // see ReadHosts
	Index    int
	Start    time.Time     // time 0
	Overtime time.Duration // how long the run goes on after the last row
	Journal  string        // the file that lets this machine rejoin, or ""
}

// trunk works out who runs what. It returns nil for a run on one machine.
func (p *Spread) trunk(s *scenario.Scenario, seed uint64) (*udprelay.TrunkConfig, error) {
	if p == nil {
		return nil, nil
	}
	if err := checkIndex(p.Index, len(p.Machines)); err != nil {
		return nil, err
	}
	run := fnv.New64a()
	fmt.Fprint(run, s.Fingerprint(), seed, p.Start.UnixNano(), len(p.Machines))
	return &udprelay.TrunkConfig{Machines: p.Machines, Index: p.Index, MachineOf: shares(s, len(p.Machines)), Run: run.Sum64()}, nil
}

// machine is this machine's index.
func (r *run) machine() int {
	if r.spread == nil {
		return 0
	}
	return r.spread.Index
}

func checkIndex(index, machines int) error {
	if index < 0 || index >= machines {
		return fmt.Errorf("the index is %d, but the hosts file lists machines 0 to %d", index, machines-1)
	}
	return nil
}

// startShare brings this machine to just before time 0, or to where it can carry on a run that is under way.
func (r *run) startShare(ctx context.Context) error {
	now := time.Now()
	r.zero.Store(new(now.Add(r.spread.Start.Sub(now)))) // keeps the monotonic reading
	share := r.shareName()
	if r.spread.Journal != "" {
		if err := r.openJournal(share); err != nil {
			return err
		}
		r.undo = append(r.undo, r.journal.Close)
	}
	first := r.past.relayPort == 0
	switch {
	case r.past.end != nil:
		r.log.Print("The journal says that this machine has finished the run.")
		return nil
	case first && r.now() >= 0:
		return fmt.Errorf("the start time %s has passed", r.spread.Start.Format(time.RFC3339))
	case r.journal == nil:
		if err := r.launch(ctx); err != nil {
			return err
		}
		return r.awaitStart(ctx)
	}
	err := r.makeLastingRoot(share)
	if err == nil {
		err = r.prepare(ctx, r.past.relayPort)
	}
	if err == nil && first { // once a node has run, this would do its syncs for it
		err = syncTree(r.root)
	}
	if err != nil {
		return err
	}
	r.noteDurably(journal.Entry{RelayPort: r.relay.Port()})
	if !first && r.now() > 0 {
		return r.rejoin()
	}
	if err := r.startAll(ctx); err != nil {
		return err
	}
	return r.awaitStart(ctx)
}

// shareName differs for each machine of each run. It covers the faults, because a journal names them by their place.
func (r *run) shareName() string {
	hash := fnv.New64a()
	fmt.Fprintln(hash, r.trunk.Run)
	for _, f := range r.scenario.Faults {
		fmt.Fprintln(hash, int64(f.At), uint8(f.Action), f.Target, f.Link)
	}
	return fmt.Sprintf("%016x-%d", hash.Sum64(), r.spread.Index)
}

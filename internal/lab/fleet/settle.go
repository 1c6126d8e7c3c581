//go:build linux

package fleet

import (
	"context"
	"errors"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
)

const (
	settlePoll    = 100 * time.Millisecond
	progressEvery = 5 * time.Second
)

var errCrashedEarly = errors.New("a node crashed while the network started")

// settle waits until the network has settled, and returns how long that took from the launch.
// If it gives up, it says so and returns the report's word for never.
func (f *fleet) settle(ctx context.Context) (took time.Duration, err error) {
	pieces := f.pieces()
	var laggards []*member
	for said := f.launched; sleep(ctx, settlePoll); {
		if f.crashes.Load() > 0 {
			return 0, errCrashedEarly
		}
		now := time.Now()
		speak, giveUp := now.Sub(said) >= progressEvery, now.Sub(f.launched) >= f.SettleTimeout
		// Asking everyone would slow a cold start down, and is of no use while one node is known to be behind.
		if len(laggards) > 0 && !speak && !giveUp {
			if status, ok := laggards[0].askStatus(ctx); ok && !status.Settled {
				continue
			}
		}
		laggards = f.unsettled(ctx, pieces)
		elapsed := time.Since(f.launched)
		switch {
		case ctx.Err() != nil:
		case len(laggards) == 0:
			f.log.Printf("The network settled in %.1f s.", elapsed.Seconds())
			return elapsed, nil
		case giveUp:
			f.counts[countUnsettled] = float64(len(laggards))
			f.log.Printf("Gave up waiting for the network to settle after %s: %d nodes have not, such as %s. Going on.",
				f.SettleTimeout, len(laggards), laggards[0].name)
			return report.Never * time.Second, nil
		case speak:
			said = now
			f.log.Printf("Settling for %.0f s: %d of %d nodes are ready.", elapsed.Seconds(), len(f.members)-len(laggards), len(f.members))
		}
	}
	return 0, context.Cause(ctx)
}

// unsettled asks every node here, and returns those that have not settled on the same landmarks as most of their piece.
func (f *fleet) unsettled(ctx context.Context, pieces []int) (laggards []*member) {
	type view struct {
		piece     int
		landmarks uint64
	}
	views := make([]*view, len(f.byNode))
	_ = f.each(func(m *member) error {
		if status, ok := m.askStatus(ctx); ok && status.Settled {
			views[m.node] = &view{pieces[m.node], status.LandmarkDigest}
		}
		return nil
	})
	votes, commonest := map[view]int{}, map[int]view{}
	for _, v := range views {
		if v != nil {
			if votes[*v]++; votes[*v] >= votes[commonest[v.piece]] {
				commonest[v.piece] = *v
			}
		}
	}
	for _, m := range f.members {
		if v := views[m.node]; v == nil || *v != commonest[v.piece] {
			laggards = append(laggards, m)
		}
	}
	return laggards
}

// pieces gives the same number to all nodes that usable links join.
func (f *fleet) pieces() []int {
	pieces := make([]int, len(f.edges))
	for first := range pieces {
		for todo := []int{first}; len(todo) > 0; todo = todo[1:] {
			if node := todo[0]; pieces[node] == 0 {
				pieces[node] = first + 1
				for _, edge := range f.edges[node] {
					if f.scenario.Links[edge.Link].Usable() {
						todo = append(todo, edge.Friend)
					}
				}
			}
		}
	}
	return pieces
}

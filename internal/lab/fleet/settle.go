//go:build linux

package fleet

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/settle"
)

const (
	settlePoll    = 100 * time.Millisecond
	progressEvery = 5 * time.Second
	settleCheck   = 2 * time.Second // how long before time 0 each of several machines takes a last look at its nodes
)

var errCrashedEarly = errors.New("a node crashed while the network started")

// A survey follows the nodes on this machine while the network starts.
type survey struct {
	*fleet
	views    []settle.View // by member, as last seen
	laggards []int         // members that held the network up when all were last asked
	asked    time.Time     // when that was
	said     time.Time
}

func (f *fleet) newSurvey() *survey {
	s := &survey{fleet: f, said: f.launched}
	pieces := f.pieces(func(int) bool { return true })
	size := make([]int, len(pieces)+1)
	for _, piece := range pieces {
		size[piece]++
	}
	for _, m := range f.members {
		s.views = append(s.views, settle.View{Piece: pieces[m.node], Alone: size[pieces[m.node]] == 1})
	}
	return s
}

// ask returns a member's view as it is now.
func (s *survey) ask(ctx context.Context, member int) settle.View {
	v := s.views[member]
	status, ok := s.members[member].askStatus(ctx)
	v.Settled, v.CaughtUp, v.Landmarks = ok && status.Settled, ok && status.Mail.CaughtUp, status.LandmarkDigest
	v.Filling = ok && status.Filling
	return v
}

func (s *survey) askAll(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for member := range s.members {
		group.Go(func() error { s.views[member] = s.ask(ctx, member); return nil })
	}
	_ = group.Wait()
	s.laggards, s.asked = settle.Laggards(s.views), time.Now()
}

// pause waits between two looks, and says why there is to be no other.
func (s *survey) pause(ctx context.Context) error {
	if sleep(ctx, settlePoll) && s.crashes.Load() > 0 {
		return errCrashedEarly
	}
	return context.Cause(ctx)
}

// await returns how long the nodes here took to settle, from the launch. If they have not by the given time, it
// says so and returns the report's word for never.
func (s *survey) await(ctx context.Context, until time.Time) (took time.Duration, err error) {
	if took, err = s.awaitSettled(ctx, until); err != nil || len(s.laggards) > 0 {
		return took, err
	}
	// Mail works by now, but a run is not to measure the copying of the directory.
	for member := range s.members {
		for s.views[member].Filling && time.Now().Before(until) {
			if err := s.pause(ctx); err != nil {
				return 0, err
			}
			s.views[member] = s.ask(ctx, member)
		}
	}
	return took, nil
}

func (s *survey) awaitSettled(ctx context.Context, until time.Time) (took time.Duration, err error) {
	for {
		if err := s.pause(ctx); err != nil {
			return 0, err
		}
		now := time.Now()
		speak, giveUp := now.Sub(s.said) >= progressEvery, now.After(until)
		// Asking everyone would slow a cold start down, and is of no use while one node is known to be behind.
		if !speak && !giveUp && (now.Sub(s.asked) < askingGap*time.Duration(len(s.members)) ||
			len(s.laggards) > 0 && !s.ask(ctx, s.laggards[0]).Ready()) {
			continue
		}
		s.askAll(ctx)
		elapsed := time.Since(s.launched)
		switch {
		case ctx.Err() != nil:
		case len(s.laggards) == 0:
			s.log.Printf("The nodes settled in %.1f s.", elapsed.Seconds())
			return elapsed, nil
		case giveUp:
			s.log.Printf("Gave up waiting for the network to settle after %.0f s: %d nodes have not, such as %s. Going on.",
				elapsed.Seconds(), len(s.laggards), s.members[s.laggards[0]].name)
			return report.Never * time.Second, nil
		case speak:
			s.said = now
			s.log.Printf("Settling for %.0f s: %d of %d nodes are ready.", elapsed.Seconds(), len(s.members)-len(s.laggards), len(s.members))
		}
	}
}

// settle waits for a network that is all on this machine.
func (f *fleet) settle(ctx context.Context) (took time.Duration, err error) {
	s := f.newSurvey()
	if took, err = s.await(ctx, f.launched.Add(f.SettleTimeout)); len(s.laggards) > 0 {
		f.counts[countUnsettled] = float64(len(s.laggards))
	}
	return took, err
}

// awaitStart waits until just before the agreed time 0, and notes when the nodes here settled. They may do so before
// they have heard from all other machines, so they have to again if one of them comes to know other landmarks.
func (r *run) awaitStart(ctx context.Context) error {
	r.log.Printf("Time 0 is in %.0f s.", -r.now().Seconds())
	s, until := r.newSurvey(), r.spread.Start.Add(-settleCheck-askingGap*time.Duration(len(r.members)))
	took, err := s.await(ctx, until)
	for turn := 0; err == nil && time.Now().Before(until) && len(r.members) > 0; turn++ {
		member := turn % len(r.members)
		if err = s.pause(ctx); err == nil && s.ask(ctx, member).Landmarks != s.views[member].Landmarks {
			took, err = s.await(ctx, until)
		}
	}
	if err == nil && s.asked.Before(until) {
		s.askAll(ctx) // the tallies start from this
	}
	r.settled, r.counts[countUnsettled] = &took, float64(len(s.laggards))
	return err
}

// pieces gives the same number to all nodes that are joined by links that are usable and up.
func (f *fleet) pieces(up func(link int) bool) []int {
	pieces := make([]int, len(f.edges))
	for first := range pieces {
		for todo := []int{first}; len(todo) > 0; todo = todo[1:] {
			if node := todo[0]; pieces[node] == 0 {
				pieces[node] = first + 1
				for _, edge := range f.edges[node] {
					if f.scenario.Links[edge.Link].Usable() && up(edge.Link) {
						todo = append(todo, edge.Friend)
					}
				}
			}
		}
	}
	return pieces
}

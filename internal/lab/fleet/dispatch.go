//go:build linux

package fleet

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/lab/fleet/journal"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	lastWords = 100 * time.Millisecond // how long before a kill or a pause a node is asked for its counters
	darkLane  = -1                     // among the lanes of the nodes' faults
)

// dispatch sets off each fault and row at its time, and never waits for one: a node's faults keep their order in
// one lane, and the rows from one sender to one destination in another. It passes over what earlier labs have done.
func (r *run) dispatch(ctx context.Context, work *sync.WaitGroup) {
	faults, rows := r.scenario.Faults, r.scenario.Traffic
	faultLanes, rowLanes := lanes[int]{}, lanes[[2]int]{}
	alive := len(r.members)
	for fault, row := 0, 0; fault < len(faults) || row < len(rows); {
		if row == len(rows) || fault < len(faults) && faults[fault].At <= rows[row].At {
			index, f := fault, faults[fault]
			if fault++; !r.concerns(f) {
				continue
			}
			if !r.sleepUntil(ctx, f.At) {
				return
			}
			switch f.Action {
			case scenario.Kill:
				alive--
			case scenario.Start:
				alive++
			}
			switch {
			case f.Action.OnLink() && f.At < r.joined:
				stopOn(r.stop, r.apply(ctx, f)) // a new relay starts with every link whole
			case f.Action.OnLink():
				r.strike(ctx, index)
			case index >= r.past.lit && !r.past.applied[index]:
				work.Go(faultLanes.join(f.Target, func() { r.strike(ctx, index) }))
				if f.Action == scenario.Kill && alive == 0 && r.journal != nil {
					afterFaults := faultLanes.endAll()
					work.Go(faultLanes.join(darkLane, func() { afterFaults(); r.goDark(ctx, index) }))
				}
			}
			continue
		}
		index, from, at := row, rows[row].From, rows[row].At
		if row++; r.byNode[from] == nil || r.past.answered[index] {
			continue
		}
		if !r.sleepUntil(ctx, at) {
			return
		}
		if !r.timeline.Nodes[from].UpAt(at) {
			r.record(history.Offer{Row: index, At: at, Answered: at, Answer: history.Skipped})
			continue
		}
		afterFaults := faultLanes.end(from)
		work.Go(rowLanes.join([2]int{from, rows[index].To}, func() {
			afterFaults()
			r.record(r.offer(ctx, index))
		}))
	}
}

// concerns reports whether a fault touches a node on this machine.
func (r *run) concerns(f scenario.Fault) bool {
	if f.Action.OnLink() {
		link := r.scenario.Links[f.Target]
		return r.byNode[link.A] != nil || r.byNode[link.B] != nil
	}
	return r.byNode[f.Target] != nil
}

// strike carries out one of the scenario's faults.
func (r *run) strike(ctx context.Context, index int) {
	switch err := r.apply(ctx, r.scenario.Faults[index]); {
	case err == nil:
		now := r.now()
		r.note(journal.Entry{At: now, Applied: &history.Applied{Fault: index, At: now}})
	case errors.Is(err, errNotRunning):
		// It has crashed, which fails the run already. The rest of the record is still worth having.
	case errors.Is(err, errRefused):
		r.log.Print(err) // like any fault that changes nothing, it is dropped
	default:
		r.stop(err)
	}
}

// goDark readies the machine for a power cut, once a fault has killed the last of its nodes.
func (r *run) goDark(ctx context.Context, fault int) {
	if measures := r.measure(ctx); ctx.Err() == nil {
		r.noteDurably(journal.Entry{At: r.now(), Dark: &fault, Measures: &measures})
		r.log.Printf("Every node here is killed, and the journal is synced, at %.2f s.", r.now().Seconds())
	}
}

func stopOn(stop context.CancelCauseFunc, err error) {
	if err != nil {
		stop(err)
	}
}

func (r *run) record(o history.Offer) { r.note(journal.Entry{At: o.Answered, Offer: &o}) }

// hearLastWords asks each node for its counters just before it is killed or paused, and earlier where many are at
// once. The fault does not wait for them.
func (r *run) hearLastWords(ctx context.Context) {
	var asks []scenario.Fault
	next := scenario.Forever
	for _, f := range slices.Backward(r.scenario.Faults) {
		if (f.Action == scenario.Kill || f.Action == scenario.Pause) && f.At >= r.joined && r.concerns(f) {
			f.At = min(f.At-lastWords, next-askingGap)
			asks, next = append(asks, f), f.At
		}
	}
	for _, ask := range slices.Backward(asks) {
		if !r.sleepUntil(ctx, ask.At) {
			return
		}
		go r.byNode[ask.Target].askStatus(ctx)
	}
}

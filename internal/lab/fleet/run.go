//go:build linux

package fleet

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	warmUp     = 200 * time.Millisecond // for the long polls to connect before time 0
	lastWords  = 100 * time.Millisecond // how long before a kill or a pause a node is asked for its counters
	endPoll    = 50 * time.Millisecond
	clockSlack = time.Second // how far the clocks of two machines may differ
)

// A run plays a scenario on a fleet.
type run struct {
	*fleet
	spread   *Spread // nil on one machine
	index    map[string]int
	timeline *scenario.Timeline
	recorder *history.Recorder
	zero     atomic.Pointer[time.Time]

	unanswered atomic.Int64 // rows of this machine's senders that are not recorded yet
	surprises  atomic.Int64
	flowsAt0   []history.Flow
}

// Run plays a scenario on real processes, and returns what this machine's clients recorded. spread is nil for a run
// on one machine. Whatever happens, it leaves no process behind, and no folder unless it is told to keep them.
func Run(ctx context.Context, s *scenario.Scenario, o Options, spread *Spread) (_ *history.History, err error) {
	trunk, err := spread.trunk(s, o.Seed)
	if err != nil {
		return nil, err
	}
	f, err := launch(ctx, s, o, trunk)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.close()) }()
	r := &run{
		fleet: f, spread: spread, index: s.Index(), timeline: s.Timeline(),
		recorder: history.NewRecorder(s, history.ModeRun),
	}
	r.zero.Store(&f.launched)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)

	var settle *time.Duration
	if spread == nil {
		settle = new(time.Duration)
		*settle, err = f.settle(ctx)
	} else {
		err = r.awaitStart(ctx)
	}
	if err != nil {
		return nil, err
	}
	finishOutcomes := r.follow(ctx, r.outcomeReader)
	finishInboxes := r.follow(ctx, func(m *member) *reader { return r.inboxReader(ctx, m) })
	r.begin(ctx)
	r.play(ctx, stop)

	// Outcomes stop first, so that a message that was seen to be delivered is also seen in its inbox.
	finishOutcomes()
	if spread != nil {
		sleep(ctx, clockSlack)
	}
	finishInboxes()
	end := r.now()
	measures := r.measure(ctx, end)
	measures.Settle = settle
	if spread != nil {
		r.sleepUntil(ctx, end+traceTime+2*clockSlack) // other machines' traces cross this one
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return r.recorder.Finish(end, measures), nil
}

// now is the time on the scenario's clock.
func (r *run) now() time.Duration { return time.Since(*r.zero.Load()) }

func (r *run) sleepUntil(ctx context.Context, at time.Duration) bool { return sleep(ctx, at-r.now()) }

// begin sets time 0, from which everything is counted.
func (r *run) begin(ctx context.Context) {
	sleep(ctx, warmUp)
	if r.spread != nil {
		sleep(ctx, time.Until(r.spread.Start))
	}
	for _, m := range r.members {
		m.startTally()
	}
	r.flowsAt0 = r.flows()
	r.countRelay("cold_start_")
	zero := time.Now()
	if r.spread != nil {
		zero = zero.Add(r.spread.Start.Sub(zero)) // keeps the monotonic reading
	}
	r.zero.Store(&zero)
}

// play returns when the run is over, or has been stopped by a fault that could not be carried out.
func (r *run) play(ctx context.Context, stop context.CancelCauseFunc) {
	for _, row := range r.scenario.Traffic {
		if r.byNode[row.From] != nil {
			r.unanswered.Add(1)
		}
	}
	playing, over := context.WithCancel(ctx)
	var work sync.WaitGroup
	work.Go(func() { r.hearLastWords(playing) })
	work.Go(func() { r.showProgress(playing) })
	r.dispatch(playing, &work, stop)
	if r.spread != nil {
		// No machine knows whether another still waits for mail, so all use the whole overtime.
		r.sleepUntil(ctx, r.scenario.LastRow()+r.spread.Overtime)
	} else {
		for sleep(ctx, endPoll) && !r.recorder.Done(r.now(), int(r.unanswered.Load())) {
		}
	}
	over()
	work.Wait()
}

// dispatch sets off each fault and row at its time, and never waits for one: a node's faults keep their order in
// one lane, and the rows from one sender to one destination in another.
func (r *run) dispatch(ctx context.Context, work *sync.WaitGroup, stop context.CancelCauseFunc) {
	faults, rows := r.scenario.Faults, r.scenario.Traffic
	faultLanes, rowLanes := lanes[int]{}, lanes[[2]int]{}
	for fault, row := 0, 0; fault < len(faults) || row < len(rows); {
		if row == len(rows) || fault < len(faults) && faults[fault].At <= rows[row].At {
			index, f := fault, faults[fault]
			fault++
			if !r.sleepUntil(ctx, f.At) {
				return
			}
			if f.Action.OnLink() {
				stopOn(stop, r.strike(index))
			} else if r.byNode[f.Target] != nil {
				work.Go(faultLanes.join(f.Target, func() { stopOn(stop, r.strike(index)) }))
			}
			continue
		}
		index, from, at := row, rows[row].From, rows[row].At
		row++
		if r.byNode[from] == nil {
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

// strike carries out one of the scenario's faults.
func (r *run) strike(index int) error {
	fault := r.scenario.Faults[index]
	if fault.Action.OnLink() {
		if link := r.scenario.Links[fault.Target]; r.byNode[link.A] == nil && r.byNode[link.B] == nil {
			return nil
		}
	}
	err := r.apply(fault)
	if errors.Is(err, errNotRunning) {
		return nil // it has crashed, which fails the run already; the rest of the record is still worth having
	}
	r.recorder.Applied(history.Applied{Fault: index, At: r.now()})
	return err
}

func stopOn(stop context.CancelCauseFunc, err error) {
	if err != nil {
		stop(err)
	}
}

func (r *run) record(o history.Offer) {
	r.recorder.Offer(o)
	r.unanswered.Add(-1)
}

// hearLastWords asks each node for its counters just before it is killed or paused. The fault does not wait for them.
func (r *run) hearLastWords(ctx context.Context) {
	for _, f := range r.scenario.Faults {
		if (f.Action == scenario.Kill || f.Action == scenario.Pause) && r.byNode[f.Target] != nil {
			if !r.sleepUntil(ctx, f.At-lastWords) {
				return
			}
			go r.byNode[f.Target].askStatus(ctx)
		}
	}
}

func (r *run) showProgress(ctx context.Context) {
	for at := progressEvery; r.sleepUntil(ctx, at); at += progressEvery {
		p := r.recorder.Progress()
		r.log.Printf("%4.0f s of %.0f: %d accepted, %d refused, %d read, %d waiting; %d nodes and %d links down",
			at.Seconds(), r.scenario.LastRow().Seconds(), p.Accepted, p.Refused, p.Read, p.Open,
			downAt(r.timeline.Nodes, at), downAt(r.timeline.Links, at))
	}
}

func downAt(all []scenario.Outages, at time.Duration) (down int) {
	for _, outages := range all {
		if !outages.UpAt(at) {
			down++
		}
	}
	return down
}

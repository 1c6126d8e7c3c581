//go:build linux

package fleet

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/voltmesh/internal/lab/fleet/journal"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	warmUp     = 200 * time.Millisecond // for the long polls to connect before time 0
	askingGap  = time.Millisecond       // the time that one node's status is allowed, when many are asked
	grain      = time.Duration(1 << 16) // a power of two, so that the history's file packs it away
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
	begun    chan struct{} // closed once zero is final
	stop     context.CancelCauseFunc

	journal *journal.Journal // nil unless the machine may rejoin
	past    past
	joined  time.Duration // when this lab came in, if that was after time 0

	unanswered atomic.Int64 // rows of this machine's senders that are not recorded yet
	surprises  atomic.Int64
	flowsAt0   []history.Flow
	labCPUAt0  time.Duration
	settled    *time.Duration

	samplesMu sync.Mutex
	memory    []history.Memory
	load      []history.CoreTime
}

// Run plays a scenario on real processes, and returns what this machine's clients recorded. spread is nil for a run
// on one machine. Whatever happens, it leaves no process behind. It leaves the nodes' folders only if it is told to
// keep them, or if it has a journal and did not finish.
func Run(ctx context.Context, s *scenario.Scenario, o Options, spread *Spread) (_ *history.History, err error) {
	trunk, err := spread.trunk(s, o.Seed)
	if err != nil {
		return nil, err
	}
	r := &run{
		fleet: newFleet(s, o, trunk), spread: spread, index: s.Index(), timeline: s.Timeline(), begun: make(chan struct{}),
		recorder: history.NewRecorder(s, history.ModeRun, o.Clients),
	}
	defer func() { err = errors.Join(err, r.close()) }()
	ctx, r.stop = context.WithCancelCause(ctx)
	defer r.stop(nil)
	if spread == nil {
		err = r.startAlone(ctx)
	} else {
		err = r.startShare(ctx)
	}
	if err != nil {
		return nil, err
	}
	if r.past.end != nil {
		return r.history(*r.past.end, history.Measures{})
	}
	finishOutcomes := r.follow(ctx, r.outcomeReader)
	finishInboxes := r.follow(ctx, func(m *member) *reader { return r.inboxReader(ctx, m, 0) })
	finishSecondReaders := r.follow(ctx, func(m *member) *reader { return r.inboxReader(ctx, m, 1) })
	r.begin(ctx)
	r.play(ctx)

	// Outcomes stop first, so that a message that was seen to be delivered is also seen in its inbox.
	watch := history.Watch{Outcomes: r.stamp()}
	finishOutcomes()
	if spread != nil {
		sleep(ctx, clockSlack)
	}
	watch.Inboxes = r.stamp()
	finishInboxes()
	finishSecondReaders()
	end := r.stamp()
	measures := r.measure(ctx)
	for _, m := range r.members {
		watch.Nodes = append(watch.Nodes, m.node)
	}
	measures.Watches = []history.Watch{watch}
	r.traceSample(ctx, end, &measures)
	if ctx.Err() == nil {
		r.noteDurably(journal.Entry{At: end, Finished: true, Measures: &measures})
	}
	if spread != nil {
		// Other machines' traces cross this one, once they have asked all their nodes.
		r.sleepUntil(ctx, end+traceTime+2*clockSlack+2*askingGap*time.Duration(len(r.members)))
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	r.needed = false
	return r.history(end, measures)
}

func (r *run) startAlone(ctx context.Context) error {
	if err := r.launch(ctx); err != nil {
		return err
	}
	r.zero.Store(&r.launched)
	took, err := r.settle(ctx)
	r.settled = &took
	return err
}

// now is the time on the scenario's clock.
func (r *run) now() time.Duration { return time.Since(*r.zero.Load()) }

// stamp is now, rounded up for the record. Finer times would be noise, and a sixth of a history's size.
func (r *run) stamp() time.Duration { return (r.now() + grain - 1) &^ (grain - 1) }

func (r *run) sleepUntil(ctx context.Context, at time.Duration) bool { return sleep(ctx, at-r.now()) }

// begin waits for time 0, from which everything is counted. On one machine, it sets it.
func (r *run) begin(ctx context.Context) {
	if r.spread == nil {
		sleep(ctx, warmUp)
	} else {
		r.sleepUntil(ctx, 0)
	}
	for _, m := range r.members {
		m.startTally()
	}
	r.flowsAt0, r.labCPUAt0 = r.flows(), labCPU()
	if r.joined == 0 {
		r.countRelay("cold_start_")
	}
	if r.spread == nil {
		r.zero.Store(new(time.Now()))
	}
	r.meters.Begin(r.relay.Clock(*r.zero.Load()))
	close(r.begun)
}

// play returns when the run is over, or has been stopped by a fault that could not be carried out.
func (r *run) play(ctx context.Context) {
	for _, row := range r.scenario.Traffic {
		if r.byNode[row.From] != nil {
			r.unanswered.Add(1)
		}
	}
	playing, over := context.WithCancel(ctx)
	var work sync.WaitGroup
	work.Go(func() { r.hearLastWords(playing) })
	work.Go(func() { r.showProgress(playing) })
	work.Go(func() { r.watchMemory(playing) })
	work.Go(func() { r.watchLoad(playing) })
	if r.Notes != nil {
		work.Go(func() { r.takeNotes(playing) })
	}
	r.dispatch(playing, &work)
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

func (r *run) showProgress(ctx context.Context) {
	for at := r.joined.Truncate(progressEvery) + progressEvery; r.sleepUntil(ctx, at); at += progressEvery {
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

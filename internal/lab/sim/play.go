package sim

import (
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/wire"
)

const (
	finishStep  = 250 * time.Millisecond
	repeatAfter = 300 * time.Millisecond
	// rowRank puts a row after all else that happens at its time, and keeps rows in their order.
	rowRank = 1 << 63
)

// Run starts a scenario's nodes cold, waits for them to settle, plays the scenario and returns its history.
// If they have not settled within SettleLimit it goes on, and the history's settling time is report.Never seconds.
func Run(s *scenario.Scenario, options Options) (*history.History, error) {
	n, err := FromScenario(s, options)
	if err != nil {
		return nil, err
	}
	took, settled := n.settle(SettleLimit, false)
	if !settled {
		took = report.Never * time.Second
	}
	n.Play()
	h := n.Finish()
	h.Measures.Settle = &took
	return h, nil
}

// FromScenario makes a scenario's network, for a test that wants to take the steps of Run itself and to add
// faults of its own between them. The checker knows only of the faults that are in the scenario.
func FromScenario(s *scenario.Scenario, options Options) (*Network, error) {
	names := make([]identity.Name, len(s.Nodes))
	for i, n := range s.Nodes {
		names[i] = identity.Name(n.Name)
	}
	links := make([]Link, len(s.Links))
	for i, l := range s.Links {
		links[i] = Link{A: names[l.A], B: names[l.B], OnlyADials: l.OnlyADials, UnknownRate: l.UnknownRate}
		links[i].Conditions = radio.Conditions{Delay: l.Delay, KbitPerS: float64(l.KbitPerS), Loss: l.Loss}
	}
	n, err := build(names, links, options)
	if err != nil {
		return nil, err
	}
	n.scenario = s
	return n, nil
}

// A play is a scenario in progress. A nil play has no rows and no faults.
type play struct {
	*scenario.Scenario
	net        *Network
	origin     time.Duration // time 0 of the scenario
	row, fault int           // the next of each
	tagMask    uint64
	recorder   *history.Recorder
	unanswered atomic.Int64 // rows
}

// Play makes this moment time 0 of the scenario. Its traffic and faults then happen as time passes.
func (n *Network) Play() {
	if n.scenario == nil || n.play != nil {
		panic("sim: Play needs a network from FromScenario, and is called once")
	}
	n.zeroCounters()
	n.play = &play{
		Scenario: n.scenario, net: n, origin: n.now,
		tagMask: tagMask(len(n.scenario.Traffic)), recorder: history.NewRecorder(n.scenario, history.ModeSim),
	}
	n.play.unanswered.Store(int64(len(n.scenario.Traffic)))
	n.Run(0)
}

// Finish runs a scenario that is playing to its end, and returns its history.
func (n *Network) Finish() *history.History {
	p := n.play
	n.poll(finishStep, p.LastRow()+scenario.Overtime, func() bool {
		now := n.now - p.origin
		n.report(Progress{Phase: Playing, Now: now, LastRow: p.LastRow(), Progress: p.recorder.Progress()})
		return p.recorder.Done(now, int(p.unanswered.Load()))
	})
	for _, s := range n.stations {
		s.client.disconnect()
	}
	h := p.recorder.Finish(n.now-p.origin, n.measures())
	// Threads record in any order, but each node's entries are in the node's own.
	slices.SortStableFunc(h.Offers, func(a, b history.Offer) int { return a.Row - b.Row })
	slices.SortStableFunc(h.Reads, func(a, b history.Read) int { return a.Node - b.Node })
	slices.SortStableFunc(h.Outcomes, func(a, b history.Outcome) int { return a.Node - b.Node })
	return h
}

func (p *play) nextFault() time.Duration {
	if p == nil || p.fault == len(p.Faults) {
		return wire.Never
	}
	return p.origin + p.Faults[p.fault].At
}

func (p *play) nextRow() time.Duration {
	if p == nil || p.row == len(p.Traffic) {
		return wire.Never
	}
	return p.origin + p.Traffic[p.row].At
}

// scheduleRow hands the next row to its sender's shard. That is done just in time, to keep agendas short.
func (p *play) scheduleRow() {
	row, s := p.row, p.net.stations[p.Traffic[p.row].From]
	s.shard.agenda.push(due{p.nextRow(), rowRank | uint64(row)}, &event{to: s, kind: clientActs, act: func() { p.offer(s, row) }})
	p.row++
}

func (p *play) offer(s *station, index int) {
	if s.state == running {
		p.attempt(s, index, false)
		return
	}
	at := p.Traffic[index].At
	p.recorder.Offer(history.Offer{Row: index, At: at, Answered: at, Answer: history.Skipped})
	p.unanswered.Add(-1)
}

// attempt offers a row to a running node, for the first time or again.
func (p *play) attempt(s *station, index int, again bool) {
	row, at := p.Traffic[index], s.shard.now-p.origin
	offer := mail.Offer{To: p.net.stations[row.To].name, Body: p.Body(index), Deadline: row.Deadline, Urgent: row.Urgent}
	if p.net.options.Repeats {
		offer.IdempotencyKey = strconv.Itoa(index)
	}
	s.client.offer(offer, func(accepted mail.Accepted, err error) {
		answer := answerOf(err)
		p.recorder.Offer(history.Offer{
			Row: index, At: at, Answered: s.shard.now - p.origin,
			Answer: answer, ID: history.IDOf(accepted.ID), Copies: accepted.Copies,
		})
		if p.net.options.Repeats && (answer == history.NoAnswer || again && answer.Refused() && answer != history.Rejected) {
			p.repeat(s, index)
		} else {
			p.unanswered.Add(-1)
		}
	})
}

func (p *play) repeat(s *station, index int) {
	s.schedule(s.shard.now+repeatAfter, &event{kind: clientActs, act: func() {
		if s.state == running {
			p.attempt(s, index, true)
		} else {
			p.repeat(s, index)
		}
	}})
}

func answerOf(err error) history.Answer {
	_, busy := errors.AsType[*mail.Busy](err)
	switch {
	case err == nil:
		return history.Accepted
	case busy:
		return history.Busy
	case errors.Is(err, ErrNoAnswer):
		return history.NoAnswer
	case errors.Is(err, mail.ErrCatchingUp):
		return history.CatchingUp
	case errors.Is(err, mail.ErrDiskFull):
		return history.DiskFull
	}
	return history.Rejected
}

func (p *play) recordRead(s *station, m mail.Message) {
	from := history.Stranger
	if sender := p.net.byName[m.From]; sender != nil {
		from = sender.index
	}
	p.recorder.Read(history.Read{
		Node: s.index, At: s.shard.now - p.origin, ID: history.IDOf(m.ID), From: from,
		Hops: m.Hops, Bytes: len(m.Body), Digest: history.Digest(m.Body),
	})
}

func (p *play) recordOutcome(s *station, o mail.Outcome) {
	p.recorder.Outcome(history.Outcome{
		Node: s.index, At: s.shard.now - p.origin, ID: history.IDOf(o.ID),
		State: history.StateOf(string(o.State), string(o.Reason)),
	})
}

//go:build linux

package fleet

import (
	"errors"
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/lab/fleet/journal"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// ErrAway fails a run in which a machine was away while the scenario had one of its nodes running.
var ErrAway = errors.New("the machine cannot rejoin")

// A past is what earlier labs on this machine have put in the journal. It is empty for the first.
type past struct {
	relayPort uint16
	lastHeard time.Duration
	offering  map[int]time.Duration        // by row
	answered  map[int]bool                 // by row
	applied   map[int]bool                 // by fault
	inbox     map[[2]int]string            // cursors, by node and reader
	states    map[history.ID]history.State // the last that was recorded
	outcomes  map[int]string
	lit       int                // the first fault after the last time that every node was killed, or 0
	measures  []history.Measures // of each lab
	end       *time.Duration     // if the run is over
}

// note records a step of the run. It reports false, and stops the run, if the journal did not take it.
func (r *run) note(e journal.Entry) bool {
	if r.journal != nil {
		if err := r.journal.Append(e); err != nil {
			r.stop(fmt.Errorf("writing the journal: %w", err))
			return false
		}
	}
	r.enter(e)
	return true
}

// noteDurably is note for a step after which the power may go. All earlier steps then survive too.
func (r *run) noteDurably(e journal.Entry) {
	if r.note(e) && r.journal != nil {
		stopOn(r.stop, r.journal.Sync())
	}
}

func (r *run) enter(e journal.Entry) {
	if e.Offer != nil {
		r.recorder.Offer(*e.Offer)
		r.unanswered.Add(-1)
	}
	for _, read := range e.Reads {
		r.recorder.Read(read)
	}
	for _, outcome := range e.Outcomes {
		r.recorder.Outcome(outcome)
	}
	for _, ack := range e.Acks {
		r.recorder.Ack(ack)
	}
	if e.Applied != nil {
		r.recorder.Applied(*e.Applied)
	}
}

// openJournal takes up the record where the last lab left it.
func (r *run) openJournal(share string) (err error) {
	r.past = past{
		offering: map[int]time.Duration{}, answered: map[int]bool{}, applied: map[int]bool{},
		inbox: map[[2]int]string{}, states: map[history.ID]history.State{}, outcomes: map[int]string{},
	}
	r.journal, err = journal.Open(r.spread.Journal, share, func(e journal.Entry) error {
		r.enter(e)
		return r.past.replay(e, len(r.scenario.Faults))
	})
	return err
}

func (p *past) replay(e journal.Entry, faults int) error {
	p.lastHeard = max(p.lastHeard, e.At)
	switch {
	case e.RelayPort != 0:
		p.relayPort, p.measures = e.RelayPort, append(p.measures, history.Measures{})
	case p.relayPort == 0:
		return errors.New("no lab had started")
	case e.Offering != nil:
		p.offering[*e.Offering] = e.At
	case e.Offer != nil:
		p.answered[e.Offer.Row] = true
	case len(e.Reads) > 0:
		p.inbox[[2]int{e.Reads[0].Node, e.Reads[0].Reader}] = e.Cursor
	case len(e.Acks) > 0:
	case len(e.Outcomes) > 0:
		p.outcomes[e.Outcomes[0].Node] = e.Cursor
		for _, o := range e.Outcomes {
			p.states[o.ID] = o.State
		}
	case e.Applied != nil:
		p.applied[e.Applied.Fault] = true
	case e.Measures != nil && e.Finished:
		p.end, p.measures[len(p.measures)-1] = &e.At, *e.Measures
	case e.Measures != nil && e.Dark != nil && *e.Dark >= 0 && *e.Dark < faults:
		p.lit, p.measures[len(p.measures)-1] = *e.Dark+1, *e.Measures
	default:
		return errors.New("it is no step of this run")
	}
	return nil
}

// rejoin carries on after time 0. That takes the last lab's word that it had killed every node, and a scenario that
// has started none since: then no client can have seen or done anything that is not in the journal.
func (r *run) rejoin() error {
	r.joined = r.now()
	killed := r.past.lit > 0 || len(r.members) == 0
	for _, f := range r.scenario.Faults[r.past.lit:] {
		killed = killed && (f.At > r.joined || f.Action != scenario.Start || r.byNode[f.Target] == nil)
	}
	if !killed {
		return fmt.Errorf("%w: its journal ends at %.1f s and it is back at %.1f s, and its nodes were not all killed "+
			"for all of that time; list an outage that covers it before the run", ErrAway, r.past.lastHeard.Seconds(), r.joined.Seconds())
	}
	r.log.Printf("Rejoining at %.1f s. The journal ends at %.1f s.", r.joined.Seconds(), r.past.lastHeard.Seconds())
	for index, row := range r.scenario.Traffic {
		if r.byNode[row.From] == nil || row.At > r.joined || r.past.answered[index] || !r.timeline.Nodes[row.From].UpAt(row.At) {
			continue
		}
		// Its sender was killed while the row was being offered, or while it waited for its turn.
		o := history.Offer{Row: index, At: r.past.lastHeard, Answered: r.past.lastHeard, Answer: history.Rejected}
		if at, offered := r.past.offering[index]; offered {
			o.At, o.Answer = at, history.NoAnswer
		}
		r.past.answered[index] = true
		r.record(o)
	}
	return nil
}

// history is the record of all labs that have run on this machine. The measures of the earlier ones are added.
func (r *run) history(end time.Duration, m history.Measures) (*history.History, error) {
	h := r.recorder.Finish(end, m)
	h.Unasked = r.Unasked
	if len(r.past.measures) == 0 {
		return h, nil
	}
	parts := []*history.History{h}
	for _, earlier := range r.past.measures {
		parts = append(parts, &history.History{Mode: h.Mode, Scenario: h.Scenario, Clients: h.Clients, Measures: earlier})
	}
	return history.Merge(parts...)
}

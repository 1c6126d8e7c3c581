package check

import (
	"errors"
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// validate makes sure that every index and time in a history can be used without further checks.
func validate(s *scenario.Scenario, h *history.History) (err error) {
	if h.Scenario != s.Fingerprint() {
		return errors.New("the history is of another scenario: its nodes, links or traffic differ")
	}
	if h.Mode != history.ModeRun && h.Mode != history.ModeSim {
		return fmt.Errorf("the history has the unknown mode %.40q", h.Mode)
	}
	index := func(what string, i, count int) {
		if err == nil && (i < 0 || i >= count) {
			err = fmt.Errorf("the history names %s %d, but there are only %d", what, i, count)
		}
	}
	when := func(at time.Duration) {
		if err == nil && (at < -scenario.MaxTime || at > 2*scenario.MaxTime) {
			err = fmt.Errorf("the history holds the impossible time %s", at)
		}
	}
	when(h.End)
	index("kind of client", int(h.Clients), int(scenario.Mixed)+1)
	offer := func(o history.Offer) {
		index("row", o.Row, len(s.Traffic))
		index("answer", int(o.Answer), int(history.Rejected)+1)
		when(o.At)
		when(o.Answered)
	}
	for _, o := range h.Offers {
		offer(o)
	}
	for _, f := range h.FollowUps {
		offer(f.Offer)
		index("call", int(f.Call), int(history.Repeat)+1)
	}
	for _, a := range h.Acks {
		index("node", a.Node, len(s.Nodes))
		when(a.At)
		when(a.Answered)
	}
	for _, r := range h.Reads {
		index("node", r.Node, len(s.Nodes))
		index("reader", r.Reader, 2)
		if r.From != history.Stranger {
			index("node", r.From, len(s.Nodes))
		}
		when(r.At)
	}
	for _, o := range h.Outcomes {
		index("node", o.Node, len(s.Nodes))
		index("state", int(o.State), int(history.Forgotten)+1)
		when(o.At)
	}
	for _, a := range h.Applied {
		index("fault", a.Fault, h.Faults)
		when(a.At)
	}
	for _, w := range h.Measures.Watches {
		for _, node := range w.Nodes {
			index("node", node, len(s.Nodes))
		}
		when(w.Outcomes)
		when(w.Inboxes)
	}
	if disks := h.Measures.Disks; disks != nil {
		for _, e := range disks.Erasures {
			index("node", e.Node, len(s.Nodes))
		}
		for _, row := range disks.FalseCopies {
			index("row", row, len(s.Traffic))
		}
	}
	for _, node := range h.Measures.Stalling {
		index("node", node, len(s.Nodes))
	}
	if count := len(h.Measures.Channels); err == nil && count > 0 && count != len(s.Channels()) {
		err = errors.New("the history is of another scenario: its media or thin links differ")
	}
	for _, f := range h.Measures.Flows {
		index("link", f.Link, len(s.Links))
	}
	for _, n := range h.Measures.Nodes {
		index("node", n.Node, len(s.Nodes))
	}
	for _, p := range h.Measures.Processes {
		index("node", p.Node, len(s.Nodes))
	}
	for _, m := range h.Measures.Memory {
		index("node", m.MostNode, len(s.Nodes))
		when(m.At)
	}
	for _, l := range h.Measures.Load {
		when(l.At)
	}
	return err
}

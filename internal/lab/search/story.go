package search

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A story tells of a run.
type story struct {
	*scenario.Scenario
	events []event
}

type event struct {
	at   time.Duration
	text string
}

// Story lists the links that were played, then the faults and rows in order of time.
func (r Result) Story() string { return r.plan().String() }

// Trace plays the run again. It adds to the story all that the clients were told, and what the nodes logged.
func (r Result) Trace() string {
	s := r.plan()
	_, h := r.play(r.Played, func(at time.Duration, node identity.Name, text string) { s.say(at, "    %s logs: %s", node, text) })
	if h != nil {
		s.tell(h)
	}
	return s.String()
}

func (r Result) plan() *story {
	s := &story{Scenario: r.Played}
	for _, f := range s.Faults {
		a, b := s.Names(f)
		s.say(f.At, "%s", strings.TrimSpace(fmt.Sprint(f.Action, " ", a, " ", b))+details(f))
	}
	for i, row := range s.Traffic {
		s.say(row.At, "row %d: %s to %s, %d bytes, deadline %s%s%s%s", i, s.name(row.From), s.name(row.To), row.Bytes, row.Deadline,
			only(row.Alert != 0, fmt.Sprint(", in alert ", row.Alert))+only(row.Urgent, ", urgent")+only(row.Couriers, ", with couriers")+only(row.Insists, ", insisted on"),
			only(row.CancelAfter > 0, ", cancelled after "+row.CancelAfter.String()), only(row.RepeatAfter > 0, ", repeated after "+row.RepeatAfter.String()))
	}
	return s
}

func (s *story) tell(h *history.History) {
	rows := map[history.ID]string{}
	answer := func(call string, o history.Offer) {
		s.say(o.Answered, "    row %d, %s at %.4f s: %s%s", o.Row, call, o.At.Seconds(), o.Answer, only(o.Copies > 0, fmt.Sprintf(", copies %d", o.Copies)))
	}
	for _, o := range h.Offers {
		rows[o.ID] = fmt.Sprint("row ", o.Row)
		answer("offered", o)
	}
	row := func(id history.ID) string { return cmp.Or(rows[id], fmt.Sprintf("id %x", id)) }
	for _, f := range h.FollowUps {
		answer(map[history.Call]string{history.Cancel: "cancelled", history.Repeat: "repeated"}[f.Call], f.Offer)
	}
	for _, read := range h.Reads {
		s.say(read.At, "    %s read at %s (%s)%s", row(read.ID), s.name(read.Node), h.Clients.Of(read.Node), only(read.Reader == 1, " by the second"))
	}
	for _, a := range h.Acks {
		s.say(a.Answered, "    %s acknowledged", row(a.ID))
	}
	for _, o := range h.Outcomes {
		s.say(o.At, "    %s is %s at %s (%s)", row(o.ID), o.State, s.name(o.Node), h.Clients.Of(o.Node))
	}
	s.say(h.End, "the run ends")
}

func (s *story) say(at time.Duration, format string, args ...any) {
	s.events = append(s.events, event{at, fmt.Sprintf(format, args...)})
}

func (s *story) name(node int) string { return s.Nodes[node].Name }

func (s *story) String() string {
	var b strings.Builder
	for _, l := range s.Links {
		fmt.Fprintf(&b, "link %s %s: %s, %d kbit/s, loss %g%s%s\n", s.name(l.A), s.name(l.B), l.Delay, l.KbitPerS, l.Loss,
			only(l.UnknownRate, ", rate not known")+only(l.OnlyAKnowsRate, ", only the first knows the rate"), only(l.OnlyADials, ", only the first dials")+only(l.Later, ", not yet friends"))
	}
	slices.SortStableFunc(s.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for _, l := range s.events {
		fmt.Fprintf(&b, "%9.4f s  %s\n", l.at.Seconds(), l.text)
	}
	return b.String()
}

func details(f scenario.Fault) string {
	return only(f.PowerCut, " by a power cut") + only(f.Backup, ", and restore a backup") + only(f.Hangs, ", which hangs") + only(f.Unseen, ", unseen") + only(f.Step != 0, " by "+f.Step.String()) +
		only(f.Share != 0, fmt.Sprintf(", %g of the records", f.Share)) +
		only(f.Way == scenario.FromA, " forth") + only(f.Way == scenario.FromB, " back") +
		only(f.Action == scenario.Disturb, fmt.Sprintf(" %+v", f.Air))
}

func only(when bool, text string) string {
	if when {
		return text
	}
	return ""
}

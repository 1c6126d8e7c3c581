package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A run is a scenario and a history that a test writes by hand. Times are in seconds.
type run struct {
	s *scenario.Scenario
	h *history.History
}

func sec(s float64) time.Duration { return time.Duration(s*1000+0.5) * time.Millisecond }

// line is a row of nodes in one town. Link i joins nodes i and i+1. The run ends at 200 s.
func line(nodes int) run {
	r := run{&scenario.Scenario{Towns: []string{"west", "east"}}, &history.History{Mode: history.ModeSim, End: sec(200)}}
	for v := range nodes {
		if r.s.Nodes = append(r.s.Nodes, scenario.Node{Name: fmt.Sprint("n", v)}); v > 0 {
			r.link(v-1, v, 250)
		}
	}
	return r
}

func (r run) link(a, b, kbit int) {
	r.s.Links = append(r.s.Links, scenario.Link{A: a, B: b, KbitPerS: kbit})
}

func (r run) fault(at float64, action scenario.Action, target int) {
	r.s.Faults = append(r.s.Faults, scenario.Fault{At: sec(at), Action: action, Target: target})
}

// outage is a cut, kill or pause, and the action that undoes it.
func (r run) outage(action scenario.Action, target int, from, to float64) {
	r.fault(from, action, target)
	r.fault(to, action+1, target)
}

// loseDisk kills a node for two seconds, and meanwhile wipes it or rolls it back.
func (r run) loseDisk(action scenario.Action, node int, at float64) {
	r.outage(scenario.Kill, node, at, at+2)
	r.fault(at+1, action, node)
}

// A letter is one row of a run.
type letter struct {
	run
	row int
}

// offer adds a row of 100 bytes with a deadline of 100 s, which gets an answer at once. Call it in order of time.
func (r run) offer(at float64, from, to int, answer history.Answer) letter {
	l := letter{r, len(r.s.Traffic)}
	r.s.Traffic = append(r.s.Traffic, scenario.Row{At: sec(at), From: from, To: to, Bytes: 100, Deadline: sec(100)})
	o := history.Offer{Row: l.row, At: sec(at), Answered: sec(at), Answer: answer}
	if answer == history.Accepted {
		o.ID, o.Copies = l.id(), 2
	}
	r.h.Offers = append(r.h.Offers, o)
	return l
}

func (r run) send(at float64, from, to int) letter { return r.offer(at, from, to, history.Accepted) }

func (l letter) id() history.ID { return history.ID(l.row + 1) }

func (l letter) deadline(s float64) letter {
	l.s.Traffic[l.row].Deadline = sec(s)
	return l
}

func (l letter) sized(bytes int) letter {
	l.s.Traffic[l.row].Bytes = bytes
	return l
}

func (l letter) read(at float64, changes ...func(*history.Read)) letter {
	row := l.s.Traffic[l.row]
	read := history.Read{Node: row.To, At: sec(at), ID: l.id(), From: row.From, Hops: 2, Bytes: row.Bytes, Digest: history.Digest(l.s.Body(l.row))}
	for _, change := range changes {
		change(&read)
	}
	l.h.Reads = append(l.h.Reads, read)
	return l
}

func (l letter) state(at float64, state history.State) letter {
	l.h.Outcomes = append(l.h.Outcomes, history.Outcome{Node: l.s.Traffic[l.row].From, At: sec(at), ID: l.id(), State: state})
	return l
}

func (l letter) deliver(at float64, changes ...func(*history.Read)) letter {
	return l.read(at, changes...).state(at+0.1, history.Delivered)
}

func (r run) seal() {
	slices.SortStableFunc(r.s.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	r.h.Scenario, r.h.Faults = r.s.Fingerprint(), len(r.s.Faults)
}

func (r run) judge(t testing.TB) *report.Report {
	t.Helper()
	r.seal()
	judged, err := Judge(r.s, r.h)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := judged.JSON(); err != nil {
		t.Fatal(err)
	}
	return judged
}

// expect judges the run, and wants exactly one violation for each key given, with an example.
func (r run) expect(t *testing.T, keys ...string) *report.Report {
	t.Helper()
	judged, want, shown := r.judge(t), map[string]int{}, map[string]int{}
	for _, key := range keys {
		want[key]++
	}
	for _, e := range judged.Examples {
		shown[e.Violation]++
	}
	if !maps.Equal(judged.Violations.ByKey(), want) || !maps.Equal(shown, want) || judged.Passed() != (len(keys) == 0) {
		t.Errorf("want %v, got:\n%s", want, judged.Verdict())
	}
	return judged
}

// perfect writes the history of a network that delivers 50 ms after the ends are joined.
func perfect(s *scenario.Scenario) run {
	r := run{s, &history.History{Mode: history.ModeSim, End: s.LastRow() + scenario.Overtime}}
	timeline := s.Timeline()
	joined := newReach(s, s.Edges(), timeline, 0, scenario.MaxHops)
	for i, row := range s.Traffic {
		l := letter{r, i}
		if !timeline.Nodes[row.From].UpAt(row.At) {
			r.h.Offers = append(r.h.Offers, history.Offer{Row: i, At: row.At, Answered: row.At, Answer: history.Skipped})
			continue
		}
		r.h.Offers = append(r.h.Offers, history.Offer{Row: i, At: row.At, Answered: row.At, ID: l.id(), Copies: 3})
		if at := joined.first(true, row.From, row.To, row.At, r.h.End); at != forever {
			l.read(at.Seconds()+0.05).state(at.Seconds()+0.1, history.Delivered)
			if at > row.At+row.Deadline {
				r.h.Outcomes[len(r.h.Outcomes)-1].At = row.At + row.Deadline
			}
		} else if row.At+row.Deadline < r.h.End {
			l.state((row.At + row.Deadline).Seconds(), history.Unconfirmed)
		}
	}
	r.h.Measures.Nodes = []history.Node{{}}
	return r
}

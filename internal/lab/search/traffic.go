package search

import (
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	ms            = time.Millisecond
	aftermathRows = 8
	// Faults begin, and most traffic is offered, during a trial's storm.
	shortestStorm = 5 * time.Second
	longestStorm  = 100 * time.Second
	// resumeWithin is how long after the last fault every offer must be accepted.
	resumeWithin = 30 * time.Second
)

// traffic is mostly a few conversations, since order and duplicates are kept for each pair of ends.
func (d dice) traffic(s *scenario.Scenario, storm time.Duration) {
	pairs := make([]scenario.Row, d.Count(1, 8))
	for i := range pairs {
		pairs[i] = d.ends(s)
	}
	for range d.Count(4, 60) {
		row := draw.OneOf(d, pairs...)
		if d.Chance(0.2) {
			row = d.ends(s)
		} else if d.Chance(0.25) {
			row.From, row.To = row.To, row.From
		}
		row.At = d.Within(storm)
		gap := draw.OneOf(d, 0, d.Duration(time.Millisecond, time.Second))
		for range draw.OneOf(d, 1, 1, 1, 1, 2, d.Count(2, 20)) {
			row.Bytes, row.Deadline = d.size(), d.deadline()
			s.Traffic = append(s.Traffic, row)
			row.At += gap
		}
	}
	scenario.SortRows(s.Traffic)
}

// aftermath shows that the storm left nothing stuck, between old correspondents or between strangers.
func (d dice) aftermath(s *scenario.Scenario) {
	at, old := s.LastRow()+resumeWithin+time.Millisecond, s.Traffic
	for range aftermathRows {
		row := draw.OneOf(d, d.ends(s), draw.OneOf(d, old...))
		row.At, row.Bytes, row.Deadline = at, d.Count(1, 1000), 45*time.Second
		if row.Alert != 0 {
			row = scenario.Row{At: at, From: row.From, To: row.To, Bytes: row.Bytes, Deadline: row.Deadline}
		}
		s.Traffic = append(s.Traffic, row)
	}
}

func (d dice) ends(s *scenario.Scenario) scenario.Row {
	n := len(s.Nodes)
	from := d.IntN(n)
	if d.Chance(0.02) {
		return scenario.Row{From: from, To: from}
	}
	return scenario.Row{From: from, To: (from + 1 + d.IntN(n-1)) % n}
}

func (d dice) size() int {
	switch roll := d.Float64(); {
	case roll < 0.004:
		return scenario.MaxBody
	case roll < 0.06:
		return d.Count(800, scenario.MaxBody)
	}
	return d.Count(1, 1000)
}

func (d dice) deadline() time.Duration {
	short, middling := d.Duration(time.Second, 10*time.Second), d.Duration(10*time.Second, 2*time.Minute)
	return draw.OneOf(d, scenario.MinDeadline, short, middling, middling, 10*time.Minute, time.Hour, scenario.MaxDeadline).Round(time.Second)
}

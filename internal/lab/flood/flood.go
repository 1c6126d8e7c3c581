// Package flood adds an overload to a scenario, and measures from the history who suffered from it.
package flood

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	start      = 5 * time.Second
	overload   = 10 // times what the bridges carry
	floodBytes = 800
	// The flood's rows are told from others by a deadline that no generator gives.
	floodDeadline = time.Hour + time.Second

	lightGap   = time.Second
	lightBytes = 200
	urgentGap  = 200 * time.Millisecond
)

// A Flood is either a town on two bridges writing to all outside it, or everyone writing to one name.
// Either way one node of that town, the light sender, takes no part and sends one small message a second.
type Flood struct {
	s       *scenario.Scenario
	town    int
	bridges []int
	light   int
	target  int // a node, or -1
}

// New picks the first town that has exactly two links to others. The name may be empty.
func New(s *scenario.Scenario, name string) (*Flood, error) {
	out := make([][]int, len(s.Towns))
	for i, l := range s.Links {
		if a, b := s.Nodes[l.A].Town, s.Nodes[l.B].Town; a != b {
			out[a], out[b] = append(out[a], i), append(out[b], i)
		}
	}
	f := &Flood{s: s, town: slices.IndexFunc(out, func(links []int) bool { return len(links) == 2 }), target: -1}
	if f.town < 0 {
		return nil, errors.New("no town of this scenario hangs on exactly two bridges")
	}
	f.bridges = out[f.town]
	for v, n := range s.Nodes {
		if n.Name == name {
			f.target = v
		} else if f.inside(v) {
			f.light = v
		}
	}
	if name != "" && f.target < 0 {
		return nil, fmt.Errorf("no node is named %q", name)
	}
	return f, nil
}

func (f *Flood) inside(v int) bool { return f.s.Nodes[v].Town == f.town }

func (f *Flood) bytesPerSecond() (rate float64) {
	for _, l := range f.bridges {
		rate += float64(f.s.Links[l].KbitPerS) * 1000 / 8
	}
	return rate
}

// Add adds the flood's rows, from 5 s until the scenario's last row. With urgent, flooders also send small urgent
// messages the same way as the flood, five a second in all.
func (f *Flood) Add(seed uint64, urgent bool) {
	var senders, outside []int
	for v := range f.s.Nodes {
		if !f.inside(v) {
			outside = append(outside, v)
		}
		if v != f.light && v != f.target && (f.target >= 0 || f.inside(v)) {
			senders = append(senders, v)
		}
	}
	d, end := draw.New(seed, 0), f.s.LastRow()
	flooding := func(at time.Duration) scenario.Row {
		row := scenario.Row{At: at, From: draw.OneOf(d, senders...), To: f.target, Bytes: floodBytes, Deadline: floodDeadline}
		if f.target < 0 {
			row.To = draw.OneOf(d, outside...)
		}
		return row
	}
	for range int(overload * f.bytesPerSecond() / floodBytes * (end - start).Seconds()) {
		at := start + time.Duration(d.Int64N(int64(end-start))).Truncate(time.Millisecond)
		f.s.Traffic = append(f.s.Traffic, flooding(at))
	}
	for at := start; at < end; at += lightGap {
		f.s.Traffic = append(f.s.Traffic, scenario.Row{At: at, From: f.light, To: draw.OneOf(d, outside...), Bytes: lightBytes, Deadline: 2 * time.Minute})
	}
	for at := start; urgent && at < end; at += urgentGap {
		row := flooding(at)
		row.Bytes, row.Urgent = lightBytes, true
		f.s.Traffic = append(f.s.Traffic, row)
	}
	scenario.SortRows(f.s.Traffic)
}

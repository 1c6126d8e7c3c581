// Package ramp finds the load that a network holds, from a scenario whose traffic rises.
package ramp

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
)

const (
	// Prompt is the p99 that a load must stay under.
	Prompt = time.Second
	// Never is the wait of a letter that was refused, or has not been read.
	Never = time.Duration(math.MaxInt64)

	timedBytes = 1000
)

// A Window is the letters that were offered in a stretch of time, and what the links carried meanwhile.
type Window struct {
	From    time.Duration
	Rate    float64 // letters a second
	Refused int
	Waits   []time.Duration   // of letters of up to timedBytes, in order
	Control float64           // bytes a second, in the mean direction of a link
	Links   []report.LinkFlow // the fullest first
}

// Wait is the least that so many hundredths of the letters don't exceed.
func (w *Window) Wait(hundredths int) time.Duration {
	if len(w.Waits) == 0 {
		return 0
	}
	return w.Waits[(len(w.Waits)*hundredths+99)/100-1]
}

func (w *Window) missed() bool { return w.Refused > 0 || w.Wait(99) >= Prompt }

// Options say how a scenario is divided, and when it is given up.
type Options struct {
	Window time.Duration // at least Prompt
	Misses int           // windows in a row, after which no more is offered
	Links  int           // to keep of each window
}

// A Result is as much of a scenario as was played.
type Result struct {
	Scenario *scenario.Scenario
	History  *history.History
	Windows  []Window
}

// Held returns the busiest window that was not missed, among those that end a run with no refusal and a prompt p99.
// It returns nil if there is none.
func (r *Result) Held() (held *Window) {
	letters, late := 0, 0
	for i := range r.Windows {
		w := &r.Windows[i]
		if w.Refused > 0 {
			break
		}
		prompt, _ := slices.BinarySearch(w.Waits, Prompt)
		letters, late = letters+len(w.Waits), late+len(w.Waits)-prompt
		if prompt > 0 && !w.missed() && late <= letters/100 && (held == nil || w.Rate > held.Rate) {
			held = w
		}
	}
	return held
}

// Play starts a scenario's network cold, and offers its traffic until that ends or is clearly too much.
func Play(n *sim.Network, s *scenario.Scenario, o Options) *Result {
	r, settling := &Result{}, n.ColdStart()
	n.Play()
	before, missed := n.Flows(), 0
	n.Run(Prompt)
	for from := time.Duration(0); from < s.LastRow() && missed < o.Misses; from += o.Window {
		n.Run(o.Window - Prompt)
		w, after := Window{From: from}, n.Flows()
		w.measureLinks(s, before, after, o)
		n.Run(Prompt) // what is unread after this is late
		w.measureLetters(s, n.SoFar(), o.Window)
		if missed++; !w.missed() {
			missed = 0
		}
		r.Windows, before = append(r.Windows, w), after
	}
	r.Scenario, r.History = n.CutShort()
	r.History.Measures.Settle = &settling
	for i := range r.Windows {
		r.Windows[i].measureLetters(s, r.History, o.Window)
	}
	return r
}

func (w *Window) measureLetters(s *scenario.Scenario, h *history.History, length time.Duration) {
	read := map[history.ID]time.Duration{}
	for _, r := range h.Reads {
		if r.At >= w.From {
			read[r.ID] = r.At
		}
	}
	offered := 0
	w.Refused, w.Waits = 0, nil
	for _, o := range h.Offers {
		row := s.Traffic[o.Row]
		if row.At < w.From || row.At >= w.From+length || o.Answer == history.Skipped {
			continue
		}
		if offered++; o.Answer.Refused() {
			w.Refused++
		}
		switch at, ok := read[o.ID]; {
		case row.Bytes > timedBytes:
		case ok:
			w.Waits = append(w.Waits, at-row.At)
		default:
			w.Waits = append(w.Waits, Never)
		}
	}
	slices.Sort(w.Waits)
	w.Rate = float64(offered) / length.Seconds()
}

func (w *Window) measureLinks(s *scenario.Scenario, before, after []history.Flow, o Options) {
	flows := make([]report.LinkFlow, len(after))
	for i, f := range after {
		l := s.Links[f.Link]
		if f.Back {
			l.A, l.B = l.B, l.A
		}
		flows[i] = report.LinkFlow{From: s.Nodes[l.A].Name, To: s.Nodes[l.B].Name, KbitPerS: l.KbitPerS, Bytes: f.Kinds.Minus(before[i].Kinds)}
		flows[i].Use = float64(flows[i].Total()) * 8 / 1000 / float64(l.KbitPerS) / o.Window.Seconds()
		w.Control += float64(f.Control-before[i].Control) / float64(len(after)) / o.Window.Seconds()
	}
	slices.SortStableFunc(flows, func(a, b report.LinkFlow) int { return cmp.Compare(b.Use, a.Use) })
	w.Links = slices.Clone(flows[:min(len(flows), o.Links)])
}

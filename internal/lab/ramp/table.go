package ramp

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
)

// At a load of 1, each node writes a letter in this many seconds.
const secondsPerLetter = 12

// Table has a line for each window and for each of its fullest links, and then the load that was held.
func (r *Result) Table() string {
	var b strings.Builder
	b.WriteString("from, s  letters/s    load  p50, ms  p99, ms  refused  control, B/s\n")
	for _, w := range r.Windows {
		fmt.Fprintf(&b, "%7.0f %10.0f %7.1f %8s %8s %8d %13.0f\n", w.From.Seconds(), w.Rate, r.load(&w), millis(w.Wait(50)), millis(w.Wait(99)), w.Refused, w.Control)
		for _, l := range w.Links {
			fmt.Fprintf(&b, "        %s to %s, %.0f%% of %d kbit/s: %s\n", l.From, l.To, 100*l.Use, l.KbitPerS, shares(l))
		}
	}
	if w := r.Held(); w != nil {
		fmt.Fprintf(&b, "Held %.0f letters a second (load %.1f), with a p99 of %s ms and %.0f B/s of control traffic a link.\n", w.Rate, r.load(w), millis(w.Wait(99)), w.Control)
	} else {
		b.WriteString("Held none of these loads.\n")
	}
	return b.String()
}

func (r *Result) load(w *Window) float64 {
	return w.Rate * secondsPerLetter / float64(len(r.Scenario.Nodes))
}

func millis(wait time.Duration) string {
	if wait == Never {
		return "never"
	}
	return strconv.FormatInt(wait.Milliseconds(), 10)
}

// shares lists the kinds of bytes that took a hundredth of the link's rate or more.
func shares(l report.LinkFlow) string {
	var kinds []string
	for i, bytes := range l.List() {
		if share := 100 * l.Use * float64(bytes) / float64(l.Total()); share >= 1 {
			kinds = append(kinds, fmt.Sprintf("%s %.0f", report.ByteKinds[i], share))
		}
	}
	return strings.Join(kinds, ", ")
}

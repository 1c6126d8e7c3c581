package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Verdict sums up the report in a few lines. The last one starts with PASS or FAIL.
func (r *Report) Verdict() string {
	var cases strings.Builder
	for _, key := range slices.Sorted(maps.Keys(r.Violations.ByKey())) {
		if i := slices.IndexFunc(r.Examples, func(e Example) bool { return e.Violation == key }); i >= 0 {
			fmt.Fprintf(&cases, "%s, such as %s\n", key, r.Examples[i])
		}
	}
	return r.Summary() + cases.String() + r.Conclusion() + "\n"
}

// Conclusion is the verdict's last line.
func (r *Report) Conclusion() string {
	if r.Passed() {
		return "PASS: no promise was broken."
	}
	counts := r.Violations.ByKey()
	var broken []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		broken = append(broken, some(counts[key], key))
	}
	return fmt.Sprintf("FAIL: %s.", strings.Join(broken, ", "))
}

// Network says what was run.
func (r *Report) Network() string {
	nodes := "real processes"
	if r.Mode == "sim" {
		nodes = "simulated nodes"
	}
	return fmt.Sprintf("%d %s and %d links for %.0f s", r.Nodes, nodes, r.Links, r.Seconds)
}

// Summary is the verdict's figures, with a line for each subject.
func (r *Report) Summary() string {
	var b strings.Builder
	line := func(label string, parts ...string) {
		b.WriteString(summaryLine(label, parts...))
	}
	line("Network", r.Network(), settling(r.SettleS))
	line("Messages", fmt.Sprintf("%d offered, %d accepted, %d delivered", r.Offered, r.Accepted, r.Delivered),
		some(r.Refused, "refused"), some(r.Unanswered, "unanswered"), some(r.Pending, "pending"),
		some(r.Expired, "expired"), some(r.Unconfirmed, "unconfirmed"), some(r.Unknown, "unknown"),
		some(r.Erased, "erased"), some(r.Skipped, "skipped"))
	line("Limits", r.limitCounts()...)
	line("Speed", figure("%.2f%% within 2 s", r.OnTime, 100), wait("median", r.P50Ms, "%.0f ms"),
		wait("p99", r.P99Ms, "%.0f ms"), labelled("slowest resume", resume(r.ResumeMaxTimelyS)), labelled("without waits for a friend", r.owedResume()))
	line("Floor", floor("median", r.FloorP50Ms, r.P50Ms), floor("p99", r.FloorP99Ms, r.P99Ms))
	line("Routes", figure("stretch %.2f", r.Stretch, 1), figure("%.1f hops", r.HopsMean, 1),
		figure("%.0f fields a node", r.FieldsMean, 1), figure("%.2f copies a message", r.CopiesPerMessage, 1))
	line("Links", figure("the busiest %.1f%% used", r.BusiestLink, 100),
		figure("%.0f control bytes a second", r.ControlBytesPerLinkS, 1))
	b.WriteString(r.ThinSummary())
	line("Disks", figure("%.1f commits a message", r.CommitsPerMessage, 1), figure("%.1f syncs", r.SyncsPerMessage, 1),
		labelled("between those that never stall:", r.BetweenSteadyDisks.delays()))
	line("Process", figure("%.1f MiB private", r.PrivateMiBMean, 1), figure("%.1f at most", r.PrivateMiBPeak, 1),
		figure("the largest changing by %+.1f a minute", r.PrivateMiBMaxPerMin, 1), figure("%.2f ms of CPU a second", r.CPUMsPerNodeS, 1))
	line("Cores", figure("%.0f%% busy at first", r.LoadFirst20s, 100), figure("%.0f%% in the worst 20 s", r.LoadWorst20s, 100),
		figure("%.0f%% 30 s after the last fault", r.LoadAfterFaults, 100))
	return b.String()
}

// summaryLine is empty if all its parts are.
func summaryLine(label string, parts ...string) string {
	if parts = slices.DeleteFunc(parts, func(p string) bool { return p == "" }); len(parts) == 0 {
		return ""
	}
	return fmt.Sprintf("%-9s %s\n", label, strings.Join(parts, ", "))
}

// A Figure is a measured value in words.
type Figure struct{ Label, Value string }

// KeyFigures are those to look at first, if they were measured.
func (r *Report) KeyFigures() []Figure {
	delay := func(value *float64, format string) string { return strings.TrimSpace(wait("", value, format)) }
	return slices.DeleteFunc([]Figure{
		{"p99, offer to inbox", delay(r.P99Ms, "%.0f ms")},
		{"Median", delay(r.P50Ms, "%.0f ms")},
		{"Within 2 s", figure("%.2f%%", r.OnTime, 100)},
		{fmt.Sprintf("Delivered, of %d", r.Offered), fmt.Sprint(r.Delivered)},
		{"Slowest resume", resume(r.ResumeMaxTimelyS)},
		{"The same, without waits for a friend", r.owedResume()},
		{"Busiest link", figure("%.1f%%", r.BusiestLink, 100)},
	}, func(f Figure) bool { return f.Value == "" })
}

// resume does not say never: the run ended or the message expired first, and that may be within the promise.
func resume(seconds *float64) string {
	if seconds != nil && *seconds >= Never {
		return "unfinished"
	}
	return figure("%.1f s", seconds, 1)
}

// owedResume is empty unless the slowest resume waited for a friend.
func (r *Report) owedResume() string {
	if owed := resume(r.ResumeMaxOwedS); owed != resume(r.ResumeMaxTimelyS) {
		return owed
	}
	return ""
}

// delays is empty if there are none.
func (g *Group) delays() string {
	if g == nil || g.Eligible == 0 {
		return ""
	}
	return wait("median", g.P50Ms, "%.0f ms") + ", " + g.p99()
}

// p99 says more than never, since a few refusals are enough for that.
func (g *Group) p99() string {
	text := wait("p99", g.P99Ms, "%.0f ms")
	if g.P99Ms != nil && *g.P99Ms >= Never {
		text += figure(" (%.0f ms for those that arrived)", g.ArrivedP99Ms, 1)
	}
	return text
}

func labelled(label, value string) string {
	if value == "" {
		return ""
	}
	return label + " " + value
}

func (e Example) String() string {
	if e.Row < 0 {
		return fmt.Sprintf("%s: %s", e.To, e.What)
	}
	return fmt.Sprintf("row %d (%s to %s at %.3f s): %s", e.Row, e.From, e.To, float64(e.AtMs)/1000, e.What)
}

func some(count int, label string) string {
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("%d %s", count, label)
}

func figure(format string, value *float64, scale float64) string {
	if value == nil {
		return ""
	}
	return fmt.Sprintf(format, *value*scale)
}

func floor(label string, least, took *float64) string {
	if least == nil || took == nil || *took >= Never {
		return figure(label+" %.0f ms", least, 1)
	}
	return fmt.Sprintf("%s %.0f ms (this run took %.2f times that)", label, *least, *took / *least)
}

func settling(seconds *float64) string {
	if seconds != nil && *seconds >= Never {
		return "never settled"
	}
	return figure("settled in %.1f s", seconds, 1)
}

func wait(label string, value *float64, format string) string {
	if value != nil && *value >= Never {
		return label + " never"
	}
	return figure(label+" "+format, value, 1)
}

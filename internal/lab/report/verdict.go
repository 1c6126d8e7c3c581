package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Verdict sums up the report in a few lines. The last one starts with PASS or FAIL.
func (r *Report) Verdict() string {
	var b strings.Builder
	line := func(label string, parts ...string) {
		if parts = slices.DeleteFunc(parts, func(p string) bool { return p == "" }); len(parts) > 0 {
			fmt.Fprintf(&b, "%-9s %s\n", label, strings.Join(parts, ", "))
		}
	}
	nodes := "real processes"
	if r.Mode == "sim" {
		nodes = "simulated nodes"
	}
	line("Network", fmt.Sprintf("%d %s and %d links for %.0f s", r.Nodes, nodes, r.Links, r.Seconds),
		settling(r.SettleS))
	line("Messages", fmt.Sprintf("%d offered, %d accepted, %d delivered", r.Offered, r.Accepted, r.Delivered),
		some(r.Refused, "refused"), some(r.Unanswered, "unanswered"), some(r.Pending, "pending"),
		some(r.Expired, "expired"), some(r.Unconfirmed, "unconfirmed"), some(r.Unknown, "unknown"),
		some(r.Erased, "erased"), some(r.Skipped, "skipped"))
	line("Speed", figure("%.2f%% within 2 s", r.OnTime, 100), wait("median", r.P50Ms, "%.0f ms"),
		wait("p99", r.P99Ms, "%.0f ms"), wait("slowest resume", r.ResumeMaxS, "%.1f s"))
	line("Routes", figure("stretch %.2f", r.Stretch, 1), figure("%.1f hops", r.HopsMean, 1),
		figure("%.0f fields a node", r.FieldsMean, 1), figure("%.2f copies a message", r.CopiesPerMessage, 1))
	line("Links", figure("the busiest %.1f%% used", r.BusiestLink, 100),
		figure("%.0f control bytes a second", r.ControlBytesPerLinkS, 1))
	line("Process", figure("%.1f MiB private", r.PrivateMiBMean, 1), figure("%.1f at most", r.PrivateMiBPeak, 1),
		figure("the largest changing by %+.1f a minute", r.PrivateMiBMaxPerMin, 1), figure("%.2f ms of CPU a second", r.CPUMsPerNodeS, 1))
	if r.Passed() {
		b.WriteString("PASS: no promise was broken.\n")
		return b.String()
	}
	counts := r.Violations.ByKey()
	var broken []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		broken = append(broken, some(counts[key], key))
		if i := slices.IndexFunc(r.Examples, func(e Example) bool { return e.Violation == key }); i >= 0 {
			fmt.Fprintf(&b, "%s, such as %s\n", key, r.Examples[i])
		}
	}
	fmt.Fprintf(&b, "FAIL: %s.\n", strings.Join(broken, ", "))
	return b.String()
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

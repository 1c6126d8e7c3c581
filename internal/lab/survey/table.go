package survey

import (
	"fmt"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/lab/report"
)

const rowFormat = "%6v %5v  %7v %7v  %7v %7v  %5v %5v  %7v %7v %6v %5v %5v %5v  %-7v %v\n"

// Heading is the first lines of the table.
var Heading = fmt.Sprintf(rowFormat, "", "", "p99,", "", "within", "", "viola-", "", "control", "routing", "settle", "tail", "drain", "loud", "", "") +
	fmt.Sprintf(rowFormat, "seed", "nodes", "ms", "rival", "2 s, %", "rival", "tions", "rival", "B/s", "bridge%", "s", "", "s", "links", "", "network")

func figure(format string, value *float64, scale float64) string {
	switch {
	case value == nil:
		return "-"
	case *value >= report.Never:
		return "never"
	}
	return fmt.Sprintf(format, *value*scale)
}

// Row is the seed's line of the table, and a line for each of its problems.
func (r *Result) Row() string {
	verdict := "FAIL"
	switch {
	case r.Passed() && r.Apart():
		verdict = "apart"
	case r.Passed():
		verdict = "ok"
	}
	row := fmt.Sprintf("%6d %5d  %s %s\n", r.Seed, r.Nodes, verdict, r.Name())
	if own, rival := r.Report, r.Rival; own != nil {
		row = fmt.Sprintf(rowFormat, r.Seed, r.Nodes, figure("%.0f", own.P99Ms, 1), figure("%.0f", rival.P99Ms, 1),
			figure("%.2f", own.OnTime, 100), figure("%.2f", rival.OnTime, 100), own.Violations.Total(), rival.Violations.LateResume,
			figure("%.0f", own.ControlBytesPerLinkS, 1), figure("%.0f", own.LinkBytes.BridgeRoutingShare, 100), figure("%.1f", own.SettleS, 1),
			fmt.Sprintf("%.2f", r.Tail), int(r.Drain.Seconds()), r.Loud, verdict, r.Name())
	}
	for _, p := range r.Problems {
		row += fmt.Sprintf("%14s%s: %s\n", "", p.Kind, p.What)
	}
	return row
}

// Bytes is a table of what the links carried, in kB by kind: in all, on bridges, and on the busiest and the thinnest links.
func (r *Result) Bytes() string {
	if r.Report == nil {
		return ""
	}
	var b strings.Builder
	line := func(label string, cell func(kind int) any) {
		fmt.Fprintf(&b, "%14s%-46s", "", label)
		for kind, name := range report.ByteKinds {
			fmt.Fprintf(&b, " %*v", max(8, len(name)), cell(kind))
		}
		b.WriteByte('\n')
	}
	kB := func(label string, bytes report.Bytes) {
		line(label, func(kind int) any { return bytes.List()[kind] / 1000 })
	}
	line("kB after time 0", func(kind int) any { return report.ByteKinds[kind] })
	all := r.Report.LinkBytes
	kB("all links", all.All)
	kB("bridges", all.Bridges)
	for _, f := range slices.Concat(all.Busiest[:3], all.Thinnest[:3]) {
		kB(fmt.Sprintf("%s to %s, %d kbit/s, %.0f%% used", f.From, f.To, f.KbitPerS, 100*f.Use), f.Bytes)
	}
	return b.String()
}

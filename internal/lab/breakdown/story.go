package breakdown

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/mesh/relay"
)

var kindNames = map[relay.Kind]string{relay.Body: "body", relay.Signal: "signal", relay.Keeping: "keeping", relay.Directory: "directory"}

// Stories lists the packets of that many of the slowest messages, with the ms at each node since the offer, or since the ends
// were joined again. A star marks those that the message waited for.
func (r *Run) Stories(waits []report.Wait, count int) string {
	var b strings.Builder
	for _, w := range slices.Backward(waits[len(waits)-min(max(0, count), len(waits)):]) {
		c, row := r.explain(w), r.s.Traffic[w.Row]
		until := row.At + w.Took
		fmt.Fprintf(&b, "Row %d, %d bytes from %s to %s at %.3f s, ", w.Row, row.Bytes, r.name(row.From), r.name(row.To), row.At.Seconds())
		if w.Parted > 0 {
			fmt.Fprintf(&b, "joined again at %.3f s, ", c.row.At.Seconds())
		}
		fmt.Fprintf(&b, "took %.0f ms:\n", milliseconds(w.Took-w.Parted))
		for _, t := range c.related(until) {
			b.WriteString(c.tell(t))
		}
	}
	return b.String()
}

// related adds to a chain's trips those between its ends, and the directory's from and to its sender.
func (c *chain) related(until time.Duration) []*Trip {
	trips := slices.Clone(c.trips)
	for _, t := range slices.Concat(between(c.sent[c.row.From], (*Trip).first, c.row.At, until-1),
		between(c.sent[c.row.To], (*Trip).first, c.row.At, until-1), between(c.arrived[c.row.From], (*Trip).last, c.row.At, until)) {
		from := t.first().Node
		ours := c.isEnd(from) && c.isEnd(t.To) || t.Kind == relay.Directory && from != c.row.To
		if ours && !slices.Contains(trips, t) {
			trips = append(trips, t)
		}
	}
	slices.SortStableFunc(trips, func(a, b *Trip) int { return cmp.Compare(a.first().At, b.first().At) })
	return trips
}

func (c *chain) tell(t *Trip) string {
	line := "   "
	if slices.Contains(c.trips, t) {
		line = " * "
	}
	line += fmt.Sprintf("%s of %d:", cmp.Or(kindNames[t.Kind], "other"), t.Bytes)
	for _, stop := range t.Path {
		line += fmt.Sprintf(" %s %.0f", c.name(stop.Node), milliseconds(stop.At-c.row.At))
	}
	for cause := Queue; cause <= Stranded; cause++ {
		if t.Spent[cause] >= time.Millisecond {
			line += fmt.Sprintf("; %s %.0f", causeNames[cause], milliseconds(t.Spent[cause]))
		}
	}
	if t.Lost {
		line += "; never reached " + c.name(t.To)
	}
	return line + "\n"
}

func (r *Run) name(node int) string {
	if node == Landmark {
		return "a landmark"
	}
	return string(r.s.Nodes[node].Name)
}

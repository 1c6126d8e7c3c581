package flood

import (
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A Group is how some rows fared. One that was refused or never arrived is infinitely late.
type Group struct {
	Offered   int     `json:"offered"`
	Delivered float64 `json:"delivered"`
	P50MS     float64 `json:"p50_ms"`
	P99MS     float64 `json:"p99_ms"`
}

// Figures say who suffered.
type Figures struct {
	Flood      Group `json:"flood"`
	Urgent     Group `json:"urgent"`
	Light      Group `json:"light_sender"`
	Bystanders Group `json:"bystanders"` // rows that neither cross the bridges nor go to the flooded name

	// From the flood's start until its last message arrived:
	BodyKbitPerS float64 `json:"body_kbit_s"`
	BridgesBusy  float64 `json:"bridges_busy"` // outward, with all bytes
	// BridgesUseful leaves out control traffic and the share that senders' repeats had in the rest.
	BridgesUseful float64 `json:"bridges_useful"`
}

// Measure reads a run's history. On a scenario with no flood, it gives the bystanders' usual figures.
func (f *Flood) Measure(h *history.History) (figures Figures) {
	arrived := map[history.ID]time.Duration{}
	for _, r := range h.Reads {
		arrived[r.ID] = r.At
	}
	late := map[*Group][]float64{}
	bytes, end := 0, start
	for _, o := range h.Offers {
		row, ms := f.s.Traffic[o.Row], float64(report.Never)
		group := f.groupOf(row, &figures)
		if at, ok := arrived[o.ID]; ok && o.Answer == history.Accepted {
			if ms = float64(at-row.At) / float64(time.Millisecond); group == &figures.Flood {
				bytes, end = bytes+row.Bytes, max(end, at)
			}
		}
		if group != nil && row.Bytes <= 1000 && o.Answer != history.Skipped {
			late[group] = append(late[group], ms)
		}
	}
	for group, ms := range late {
		slices.Sort(ms)
		delivered, _ := slices.BinarySearch(ms, report.Never)
		*group = Group{len(ms), float64(delivered) / float64(len(ms)), ms[(len(ms)-1)/2], ms[int(math.Ceil(0.99*float64(len(ms))))-1]}
	}
	if seconds := (end - start).Seconds(); seconds > 0 {
		control, other := f.outward(h)
		figures.BodyKbitPerS = float64(bytes) * 8 / 1000 / seconds
		figures.BridgesBusy = (control + other) / f.bytesPerSecond() / seconds
		figures.BridgesUseful = other * f.firstCopies(h) / f.bytesPerSecond() / seconds
	}
	return figures
}

func (f *Flood) groupOf(row scenario.Row, figures *Figures) *Group {
	switch {
	case row.Urgent:
		return &figures.Urgent
	case row.Deadline == floodDeadline:
		return &figures.Flood
	case row.From == f.light:
		return &figures.Light
	case row.To == f.target, f.target < 0 && f.inside(row.From) != f.inside(row.To):
		return nil
	}
	return &figures.Bystanders
}

func (f *Flood) outward(h *history.History) (control, other float64) {
	for _, flow := range h.Measures.Flows {
		if slices.Contains(f.bridges, flow.Link) && f.inside(f.s.Links[flow.Link].A) != flow.Back {
			control, other = control+float64(flow.Control), other+float64(flow.Other)
		}
	}
	return control, other
}

// firstCopies is the share of the town's sendings that were no repeat.
func (f *Flood) firstCopies(h *history.History) float64 {
	var pieces, copies uint64
	for _, n := range h.Measures.Nodes {
		if f.inside(n.Node) {
			pieces, copies = pieces+n.Pieces, copies+n.PieceCopies
		}
	}
	return float64(pieces) / float64(max(1, copies))
}

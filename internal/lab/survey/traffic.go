package survey

import (
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const contactsEach = 6

// traffic is a Poisson stream from senders of uneven zeal: to their contacts, to a few famous names, and to strangers.
func (l *land) traffic(d draw.Dice) (rows []scenario.Row) {
	nodes, strangers, fame := len(l.Nodes), draw.OneOf(d, 0.05, 0.2, 0.5), draw.OneOf(d, 0, 0.1, 0.3)
	zeal := draw.NewOdds(nodes, func(int) float64 { return d.LogNormal(0, 1) })
	famous := make([]int, 1+nodes/100)
	for i := range famous {
		famous[i] = draw.OneOf(d, draw.OneOf(d, l.core...)...)
	}
	ranks := draw.Zipf(len(famous))
	anyone := func(from int) int {
		if d.Chance(l.plan.Local) {
			return draw.OneOf(d, l.people[l.Nodes[from].Town]...)
		}
		return d.IntN(nodes)
	}
	contacts := make([][contactsEach]int, nodes)
	for v := range contacts {
		for i := range contactsEach {
			contacts[v][i] = anyone(v)
		}
	}
	perSecond := l.plan.Load * float64(nodes) * 5 / 60
	for at := range d.Arrivals(perSecond, lastOffer) {
		r := scenario.Row{At: at, From: d.Index(zeal), Bytes: int(d.Scaled(40, 1000)), Deadline: 2 * time.Minute}
		switch {
		case d.Chance(fame):
			r.To = famous[d.Index(ranks)]
		case d.Chance(strangers):
			r.To = anyone(r.From)
		default:
			r.To = draw.OneOf(d, contacts[r.From][:]...)
		}
		if d.Chance(0.002) {
			r.Bytes = int(d.Scaled(2000, 16_000))
		}
		if d.Chance(0.1) {
			r.Deadline = time.Hour
		}
		if r.To != r.From {
			rows = append(rows, r)
		}
	}
	return rows
}

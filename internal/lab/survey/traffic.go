package survey

import (
	"math"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

const contactsEach = 6

// traffic is a Poisson stream from senders of uneven zeal: to their contacts, to a few famous names, and to strangers.
func (l *land) traffic(d dice) (rows []scenario.Row) {
	nodes, strangers, fame := len(l.Nodes), oneOf(d, 0.05, 0.2, 0.5), oneOf(d, 0, 0.1, 0.3)
	sender := d.weighted(nodes, func(int) float64 { return math.Exp(d.NormFloat64()) })
	famous := make([]int, 1+nodes/100)
	for i := range famous {
		famous[i] = oneOf(d, oneOf(d, l.core...)...)
	}
	rank := d.weighted(len(famous), func(i int) float64 { return 1 / float64(i+1) })
	anyone := func(from int) int {
		if d.chance(l.plan.Local) {
			return oneOf(d, l.people[l.Nodes[from].Town]...)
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
	for at := d.ExpFloat64() / perSecond; at < lastOffer.Seconds(); at += d.ExpFloat64() / perSecond {
		r := scenario.Row{At: time.Duration(at*1000) * time.Millisecond, From: sender(), Bytes: int(d.scaled(40, 1000)), Deadline: 2 * time.Minute}
		switch {
		case d.chance(fame):
			r.To = famous[rank()]
		case d.chance(strangers):
			r.To = anyone(r.From)
		default:
			r.To = oneOf(d, contacts[r.From][:]...)
		}
		if d.chance(0.002) {
			r.Bytes = int(d.scaled(2000, 16_000))
		}
		if d.chance(0.1) {
			r.Deadline = time.Hour
		}
		if r.To != r.From {
			rows = append(rows, r)
		}
	}
	return rows
}

package gen

import (
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const contactsEach = 8

// traffic is a Poisson stream from senders of very unequal zeal. Of its messages, 65% go to the sender's contacts,
// 20% to its town's services, 10% to the famous services of the mainland, and 5% to anyone.
func (l *land) traffic(perSecond float64, span time.Duration, d draw.Dice) []scenario.Row {
	nodes := len(l.Nodes)
	zeal := draw.NewOdds(nodes, func(int) float64 { return d.LogNormal(0, 1) })
	var famous []int
	for town, services := range l.services {
		if !l.outlying[town] {
			famous = append(famous, services...)
		}
	}
	famous = d.Shuffled(famous)
	fame, closeness := draw.Zipf(len(famous)), draw.Zipf(contactsEach)
	contacts := make([][contactsEach]int, nodes)
	for v, n := range l.Nodes {
		for i := range contactsEach {
			if contacts[v][i] = d.IntN(nodes); d.Chance(0.6) {
				contacts[v][i] = draw.OneOf(d, l.people[n.Town]...)
			}
		}
	}
	destination := func(from int) int {
		switch share := d.Float64(); {
		case share < 0.65:
			return contacts[from][d.Index(closeness)]
		case share < 0.85:
			return draw.OneOf(d, l.services[l.Nodes[from].Town]...)
		case share < 0.95:
			return famous[d.Index(fame)]
		}
		return d.IntN(nodes)
	}

	var rows []scenario.Row
	for at := range d.Arrivals(perSecond, span) {
		r := scenario.Row{At: at, From: d.Index(zeal), Deadline: 2 * time.Minute,
			Bytes: int(min(1000, max(32, d.LogNormal(5.4, 0.6))))}
		for r.To = destination(r.From); r.To == r.From; {
			r.To = d.IntN(nodes)
		}
		if d.Chance(0.002) {
			r.Bytes = d.Roll(2000, 16_000)
		}
		if len(rows)%10 == 0 {
			r.Deadline = time.Hour
		}
		rows = append(rows, r)
	}
	return rows
}

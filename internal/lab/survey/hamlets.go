package survey

import (
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// hamletTexts is how many each hamlet sends in a minute, and how many it gets.
const hamletTexts = 6

// addHamlets hangs a few hamlets on the land, each by a fibre that fails and by slow radios. Some hang on the hamlet
// before them. A radio, or a node at its end, may fail as well.
func (l *land) addHamlets(d draw.Dice) {
	mainland := len(l.Nodes)
	var before, fibres, radios []int
	for hamlet := range d.Roll(2, 4) {
		homes, town := l.foundHamlet(hamlet, d), draw.OneOf(d, l.core...)
		join := func(to []int, link scenario.Link) int {
			link.A, link.B = homes[len(l.Links)%len(homes)], draw.OneOf(d, to...)
			l.Links = append(l.Links, link)
			return len(l.Links) - 1
		}
		fibres = append(fibres, join(town, l.link(scenario.Fiber, fiberRate, 2*time.Millisecond, 10*time.Millisecond, d)))
		for range draw.OneOf(d, 1, 1, 2) {
			to := town
			if before != nil && d.Chance(0.3) {
				to = before
			}
			radios = append(radios, join(to, l.link(scenario.Radio, draw.OneOf(d, 5, 10), 30*time.Millisecond, 120*time.Millisecond, d)))
		}
		for at := range d.Arrivals(2*hamletTexts/60.0, lastOffer) {
			r := scenario.Row{At: at, From: draw.OneOf(d, homes...), To: d.IntN(mainland), Bytes: d.Roll(20, 200), Deadline: time.Hour}
			if d.Chance(0.5) {
				r.From, r.To = r.To, r.From
			}
			l.Traffic = append(l.Traffic, r)
		}
		before = homes
	}
	s := &sky{land: l, Dice: d, events: l.Faults, linksDown: make([]scenario.Outages, len(l.Links)), nodesDown: make([]scenario.Outages, len(l.Nodes))}
	for _, fibre := range fibres {
		s.cut(fibre, s.spell(time.Minute))
	}
	for _, radio := range radios {
		switch d.IntN(4) {
		case 0:
			s.cut(radio, s.spell(20*time.Second))
		case 1:
			s.outage(l.Links[radio].A, s.spell(20*time.Second), scenario.Kill, scenario.Start)
		}
	}
	l.Faults = s.events
	scenario.SortFaults(l.Faults)
	scenario.SortRows(l.Traffic)
}

// foundHamlet adds a town whose homes each have the two before them as friends.
func (l *land) foundHamlet(number int, d draw.Dice) (homes []int) {
	town := len(l.Towns)
	l.Towns = append(l.Towns, fmt.Sprintf("h%d", number))
	for i := range d.Roll(5, 30) {
		v := len(l.Nodes)
		l.Nodes = append(l.Nodes, scenario.Node{Name: fmt.Sprintf("h%d-%d", number, i), Town: town, X: draw.Thousandths(float64(2*number) + float64(i)/30), Y: -2})
		for _, friend := range homes[max(0, i-2):] {
			link := l.link(scenario.Radio, l.plan.RadioRate, 2*time.Millisecond, 12*time.Millisecond, d)
			link.A, link.B = friend, v
			l.Links = append(l.Links, link)
		}
		homes = append(homes, v)
	}
	return homes
}

package plan

import ()

// turnsCase has a home write to c, and the two take turns to be on. Their courier is restarted with the letters.
func (p *planner) turnsCase(_, b, c, d string) {
	home := "home" + d[1:]
	p.link(home, b, 1000)
	p.kill(c, span{3, 28}, "")
	p.kill(home, span{26, 63}, "")
	p.kill(b, span{26.5, 27}, "")
	p.kill(c, span{61, calm}, "")
	p.steady(home, c)
	p.steady(c, home)
}

// askCouriers has that share of the senders ask for couriers with each letter.
func (p *planner) askCouriers(share float64) {
	asks := map[string]bool{}
	for _, node := range p.nodes {
		asks[node] = p.Chance(share)
	}
	for i, l := range p.Letters {
		p.Letters[i].Couriers = asks[l.From]
	}
}

package plan

import (
	"slices"

	"harborline.example/voltmesh/internal/lab/audit/record"
	"harborline.example/voltmesh/internal/lab/draw"
)

// storm plans a minute of faults, with that many letters a second through it and after it.
func (p *planner) storm(rate float64, flood bool) {
	p.outages[p.Busy] = []span{{0, end}}
	if flood {
		p.flood()
	}
	hub := slices.MaxFunc(p.free(), func(a, b string) int { return len(p.friends[a]) - len(p.friends[b]) })
	p.cutLinks(hub, p.friends[hub][1:], span{20, 58})
	p.kill(hub, span{32, 35}, "")

	lonely := draw.OneOf(p, p.free()...)
	p.kill(lonely, span{40, 43}, "")
	for _, friend := range p.friends[lonely][:len(p.friends[lonely])/2+1] {
		p.kill(friend, span{40, p.Between(50, calm)}, "")
	}
	p.loseDisks()
	flapper := draw.OneOf(p, p.free()...)
	for at := 5.0; at < calm-2; at += 12 {
		p.kill(flapper, span{at, at + 0.5}, "")
	}
	for range len(p.nodes) / 7 {
		p.kill(draw.OneOf(p, p.nodes...), span{27, 37}, "")
	}
	for range 8 + len(p.nodes)/10 {
		p.kill(draw.OneOf(p, p.nodes...), p.spell(), "")
		p.pause(draw.OneOf(p, p.nodes...), p.spell())
	}
	for range len(p.Links) / 10 {
		link := p.IntN(len(p.Links))
		p.cuts[link] = append(p.cuts[link], p.spell())
	}
	p.cutOffAThird(span{14, 58})
	p.load(rate)
	for _, node := range p.nodes {
		if node != p.Busy && node != p.Flood.To && !slices.Contains(p.Flood.From, node) {
			p.Clients[node] = draw.OneOf(p, clients...)
		}
	}
}

// loseDisks takes the disks of up to 11 nodes that are no friends of each other. Half of them acknowledge nothing.
func (p *planner) loseDisks() {
	var near []string
	apart := func(node string) bool { return len(p.outages[node]) == 0 && !slices.Contains(near, node) }
	for i, loss := range []string{"wipe", "rollback", "wipe", record.Image, "wipe", "rollback", record.Image, "wipe", "rollback", "wipe", "rollback"} {
		free := slices.DeleteFunc(p.free(), func(node string) bool { return !apart(node) })
		if len(free) == 0 {
			return
		}
		node, from := draw.OneOf(p, free...), p.Between(10, calm-8)
		off, friend := span{from, from + p.Between(0.5, 6)}, draw.OneOf(p, p.friends[node]...)
		switch i {
		case 0, 3: // it hears no friend for 26 s
			off = span{33, 35}
			p.cutLinks(node, p.friends[node], span{32, 61})
		case 1: // a friend's disk goes too
			p.kill(friend, off, "wipe")
			near = append(near, p.friends[friend]...)
		case 2: // a dead friend is given up, and comes back after that
			if k := slices.IndexFunc(p.friends[node], apart); k >= 0 {
				off = span{from / 2, from/2 + 2}
				p.giveUp(node, p.friends[node][k], off)
			}
		case 4: // it is killed as it catches up, and later loses its disk again
			off = span{from / 2, from/2 + 1}
			p.fault(off.to+0.3, "kill", node)
			p.fault(off.to+0.6, "start", node)
			p.kill(node, span{off.to + 30, off.to + 31}, "wipe")
		}
		near = append(near, p.friends[node]...)
		if i%4 < 2 {
			p.Hoarders = append(p.Hoarders, node)
		}
		p.kill(node, off, loss)
		if i == 2 || i == 4 {
			p.outages[node] = []span{{0, end}}
		}
	}
}

// giveUp kills a friend with a node that loses its disk, and has the node give it up 15 s after its start.
func (p *planner) giveUp(node, friend string, off span) {
	p.kill(friend, span{off.from, calm}, "")
	p.Faults = append(p.Faults, record.Fault{At: seconds(off.to + 15), Action: "give-up", A: node, B: friend})
}

// free lists the nodes for which nothing is planned yet.
func (p *planner) free() []string {
	return slices.DeleteFunc(slices.Clone(p.nodes), func(node string) bool { return len(p.outages[node]) > 0 })
}

func (p *planner) spell() span {
	from := p.Between(3, calm-2)
	return span{from, min(calm, from+draw.OneOf(p, 0.3, 2, 5, 12, 25))}
}

// reserve reports whether a node is free for an outage, and if so notes it.
func (p *planner) reserve(node string, s span) bool {
	if slices.ContainsFunc(p.outages[node], func(o span) bool { return s.from < o.to+1 && o.from < s.to+1 }) {
		return false
	}
	p.outages[node] = append(p.outages[node], s)
	return true
}

func (p *planner) fault(at float64, action, node string) {
	p.Faults = append(p.Faults, record.Fault{At: seconds(at), Action: action, A: node})
}

// kill stops a node, unless that would meet another of its outages. The loss is a fault of its disk, or none.
func (p *planner) kill(node string, off span, loss string) {
	held, old := off, loss == "rollback" || loss == record.Image
	if old {
		held.from -= p.Between(2, 9)
	}
	if !p.reserve(node, held) {
		return
	}
	if old {
		p.fault(held.from, "snapshot", node)
	}
	p.fault(off.from, "kill", node)
	if loss != "" {
		p.fault(off.from, loss, node)
	}
	p.fault(off.to, "start", node)
	p.lettersAround(node, off)
}

func (p *planner) pause(node string, off span) {
	if p.reserve(node, off) {
		p.fault(off.from, "pause", node)
		p.fault(off.to, "resume", node)
		p.lettersAround(node, off)
	}
}

func (p *planner) cutLinks(node string, friends []string, s span) {
	for i, l := range p.Links {
		if l.A == node && slices.Contains(friends, l.B) || l.B == node && slices.Contains(friends, l.A) {
			p.cuts[i] = append(p.cuts[i], s)
		}
	}
}

// cutOffAThird parts the nodes that are nearest to a random one from the rest.
func (p *planner) cutOffAThird(s span) {
	piece := []string{draw.OneOf(p, p.nodes...)}
	for i := 0; i < len(piece); i++ {
		for _, friend := range p.friends[piece[i]] {
			if len(piece) < len(p.nodes)/3 && !slices.Contains(piece, friend) {
				piece = append(piece, friend)
			}
		}
	}
	for i, l := range p.Links {
		if slices.Contains(piece, l.A) != slices.Contains(piece, l.B) {
			p.cuts[i] = append(p.cuts[i], s)
		}
	}
}

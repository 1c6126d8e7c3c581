package plan

import (
	"fmt"

	"harborline.example/voltmesh/internal/lab/audit/record"
	"harborline.example/voltmesh/internal/lab/draw"
)

// The cases are tiny networks with one trouble each, so that a failure there needs no further cutting down.

func (p *planner) line(nodes ...string) {
	for i := range nodes[1:] {
		p.link(nodes[i], nodes[i+1], 1000)
	}
}

// steady sends a small letter every two seconds, in turn with a long deadline and a short one.
func (p *planner) steady(from, to string) {
	for i := range calm / 2 {
		l := p.letter(float64(2*i), from, to)
		l.Size, l.Deadline = 100, seconds([]float64{week, 10}[i%2])
	}
}

// eachClient plays a case once for each kind of client, on a line a-b-c-d. The lines are joined at their first nodes.
func (p *planner) eachClient(draw func(a, b, c, d string)) {
	for i, client := range clients {
		a, b, c, d := fmt.Sprint("a", i), fmt.Sprint("b", i), fmt.Sprint("c", i), fmt.Sprint("d", i)
		p.line("a0", a, b, c, d)
		p.Clients[c] = client
		draw(a, b, c, d)
	}
}

// restartCase restarts a node while all its friends but one are dead. No disk is lost.
func (p *planner) restartCase(a, _, c, d string) {
	e := "e" + d[1:]
	p.link(c, e, 1000)
	p.kill(c, span{10, 13}, "")
	p.kill(d, span{10, 60}, "")
	p.kill(e, span{10, 60}, "")
	p.steady(a, c)
	p.steady(c, a)
}

// hubCase restarts a hub with 14 of its 15 links cut. No disk is lost.
func (p *planner) hubCase() {
	for i := range 15 {
		p.link("hub", name(i), 1000)
	}
	p.cutLinks("hub", p.friends["hub"][1:], span{10, 55})
	p.kill("hub", span{15, 18}, "")
	p.steady(name(0), "hub")
	p.steady(name(1), "hub")
}

// wipedCase wipes a node whose two friends keep their disks. One is out of its reach for 30 s, and the other for 40.
func (p *planner) wipedCase(a, b, c, d string) {
	p.cutLinks(c, []string{b}, span{12, 45})
	p.cutLinks(c, []string{d}, span{12, 55})
	p.kill(c, span{13, 15}, "wipe")
	p.steady(a, c)
	l := p.letter(5, c, a)
	l.Keyed, l.Size, l.Deadline, l.Repeats = true, 100, seconds(week), append(l.Repeats, seconds(38), seconds(50), seconds(80))
}

// rolledCase rolls a node back to before its last acknowledgements, out of its friends' reach. It sends on regardless.
func (p *planner) rolledCase(loss string) func(a, b, c, d string) {
	return func(a, _, c, _ string) {
		p.cutLinks(c, p.friends[c], span{29, 62})
		p.kill(c, span{30, 32}, loss)
		for at := range 60 {
			p.letter(float64(at)/2, a, c).Size = 100
		}
		p.steady(c, a)
		p.steady(c, c)
	}
}

// forkedCase has a node take and send mail on both sides of an image. Before it, only d and e are in reach. After it
// only b is, which knows nothing newer than the image.
func (p *planner) forkedCase(a, b, c, d string) {
	e := "e" + d[1:]
	p.link(c, e, 1000)
	p.cutLinks(c, []string{b}, span{18, 31})
	p.cutLinks(c, []string{d, e}, span{30, p.Between(50, calm)})
	p.kill(c, span{30, 32}, record.Image)
	for _, other := range []string{a, d, e} {
		p.steady(other, c)
	}
	p.steady(c, a)
	p.steady(c, d)
	l := p.letter(29, c, a)
	l.Keyed, l.Size, l.Deadline, l.Repeats = true, 100, seconds(week), append(l.Repeats, seconds(45))
}

// aloneCase has a node write much to itself with no friend in reach, and go back to an image. So no disk has any of
// the lost branch, and only a cursor knows of it. The node then writes a little more to itself.
func (p *planner) aloneCase(_, _, c, _ string) {
	p.cutLinks(c, p.friends[c], span{2, 34})
	p.kill(c, span{30, 32}, record.Image)
	for at := 20.0; at < 29; at += 0.1 {
		p.letter(at, c, c).Size = 100
	}
	p.steady(c, c)
}

// givenUpCase wipes a node, which gives up the dead one of its two friends. That one may alone hold its latest mail.
func (p *planner) givenUpCase(a, b, c, d string) {
	p.cutLinks(c, []string{b}, span{draw.OneOf(p, 12.0, 20), 24})
	p.kill(c, span{20, 22}, "wipe")
	p.giveUp(c, d, span{20, 22})
	p.steady(a, c)
	p.steady(c, a)
}

// drownedCase wipes a node while one of its two friends is dead, for long enough that it owes mail before that returns.
func (p *planner) drownedCase(a, b, c, d string) {
	p.kill(d, span{9, calm}, "")
	p.kill(c, span{9, 11}, "wipe")
	p.steady(a, c)
	p.steady(c, a)
	for at := 12.0; at < calm; at += 4 {
		l := p.letter(at, b, c)
		l.Size, l.Deadline = 100, seconds(week)
	}
}

// floodCase floods one of nine nodes in a grid, with no fault. The flooded name sends small letters too.
func (p *planner) floodCase() {
	p.grid(3)
	p.Busy = ""
	p.flood()
	for _, node := range p.free() {
		p.steady(p.Flood.To, node)
	}
}

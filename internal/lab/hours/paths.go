package hours

import "slices"

// So many friends get a letter.
const courierFriends = 4

// pieces has, for each tick, a number for each node that is the same for those that a path joins. It is 0 for one that is off.
type pieces [day][]int32

func (o *Outage) pieces() (p pieces) {
	for tick := range day {
		p[tick] = make([]int32, len(o.start))
		for root := range o.start {
			for todo := []int{root}; len(todo) > 0; {
				v := todo[len(todo)-1]
				if todo = todo[:len(todo)-1]; o.on(v, tick) && p[tick][v] == 0 {
					p[tick][v] = int32(root + 1)
					for _, e := range o.edges[v] {
						todo = append(todo, e.Friend)
					}
				}
			}
		}
	}
	return p
}

// meet returns the first tick from one on at which a path joins two nodes, or end.
func (p *pieces) meet(a, b, from, end int) int {
	for ; from < end && (p[from%day][a] == 0 || p[from%day][a] != p[from%day][b]); from++ {
	}
	return from
}

// ByPaths goes by the graph alone: whatever has a path crosses it at once. It also returns the most that any design could
// deliver, which is what arrives if every node keeps every letter and gives it to all that it meets.
func (o *Outage) ByPaths() (shares Shares, most float64) {
	p := o.pieces()
	count := func(share *float64, arrives bool) {
		if arrives {
			*share += 1 / float64(len(o.letters))
		}
	}
	for _, l := range o.letters {
		end := l.at + day
		brings := func(courier int) bool { return p.meet(courier, l.to, p.meet(l.from, courier, l.at, end), end) < end }
		handsOn := func(home int) bool {
			since := p.meet(l.from, home, l.at, end)
			return slices.ContainsFunc(o.named(home), func(courier int) bool { return p.meet(courier, l.to, p.meet(home, courier, since, end), end) < end })
		}
		friends := o.friendsThatGet(l)
		byFriends := brings(l.from) || slices.ContainsFunc(friends, brings)
		count(&shares.Plain, brings(l.from))
		count(&shares.Friends, byFriends)
		count(&shares.Named, byFriends || handsOn(l.from) || slices.ContainsFunc(friends, handsOn))
		count(&most, p.floods(l))
	}
	return shares, most
}

func (o *Outage) friendsThatGet(l letter) (friends []int) {
	for tick := l.at; tick < l.at+day; tick++ {
		for _, e := range o.edges[l.from] {
			if len(friends) < courierFriends && o.on(l.from, tick) && o.on(e.Friend, tick) && !slices.Contains(friends, e.Friend) {
				friends = append(friends, e.Friend)
			}
		}
	}
	return friends
}

func (p *pieces) floods(l letter) bool {
	has, reached := make([]bool, len(p[0])), make([]bool, 1+len(p[0]))
	has[l.from] = true
	for tick := l.at; tick < l.at+day && !has[l.to]; tick++ {
		clear(reached)
		for v, piece := range p[tick%day] {
			reached[piece] = reached[piece] || has[v] && piece != 0
		}
		for v, piece := range p[tick%day] {
			has[v] = has[v] || reached[piece]
		}
	}
	return has[l.to]
}
